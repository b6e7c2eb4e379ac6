package audit

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

const (
	entriesHeader     = "day,time,account,firm,kind,counterparty,counterparty_firm,amount,fee,balance_change,reference,id,in_flight\n"
	exportBufferBytes = 256 << 10
)

// ExportConfig describes an export.
type ExportConfig struct {
	Directory string         // It must be absent or empty, and appears only once the audit has passed.
	Period    client.Period  // Without an End, it ends after the oldest of the shards' tips.
	Location  *time.Location // Of the days.
	Firms     *FirmTable     // Without one, no positions are written.
	// CheckReport, if not nil, can fail the audit before the directory appears.
	CheckReport func(*Report) error
}

// ExportReport summarizes an export.
type ExportReport struct {
	From         time.Time `json:"from,omitzero"`
	Before       time.Time `json:"before"`
	TimeZone     string    `json:"time_zone"`
	EntryCount   uint64    `json:"entry_count"`
	PaymentCount uint64    `json:"payment_count"`
	// InFlightCount is the number of those payments whose credit is above the audited tip of the recipient's shard.
	InFlightCount uint64 `json:"in_flight_count"`
}

// exporter collects the entries of one attempt of an audit.
type exporter struct {
	config           ExportConfig
	stagingDirectory string
	start, end       protocol.Timestamp
	shards           []*shardExporter
}

// ExportChains is VerifyChains for one node of every shard, and also writes the entries and positions of a period.
func ExportChains(
	ctx context.Context, configs []chain.Config, config ExportConfig, reportProgress func(blockCount, totalBlockCount uint64),
	checks ...ShardCheck,
) (*Report, error) {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(directory); len(entries) > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return nil, errors.Join(fmt.Errorf("%s is not an empty directory; move it, or export to another", directory), err)
	}
	export := &exporter{config: config, stagingDirectory: directory + ".partial-" + rand.Text()[:8]}
	if err := os.Mkdir(export.stagingDirectory, 0o700); err != nil {
		return nil, err
	}
	defer os.RemoveAll(export.stagingDirectory)
	defer export.closeParts()
	report, err := verifyChains(ctx, configs, export, reportProgress, checks)
	if err == nil && config.CheckReport != nil {
		err = config.CheckReport(report)
	}
	if err == nil {
		err = export.writeFiles(report)
	}
	if err != nil {
		return nil, err
	}
	_ = os.Remove(directory) // Rename reports a directory that is no longer empty.
	if err := os.Rename(export.stagingDirectory, directory); err != nil {
		return nil, err
	}
	return report, atomicfile.SyncDirectory(filepath.Dir(directory))
}

// startAttempt discards an earlier attempt. It fails unless the data of auditors reaches the end of the period.
func (e *exporter) startAttempt(auditors []*shardAuditor) error {
	e.closeParts()
	if shardCount := len(auditors[0].config.Genesis.Shards); len(auditors) != shardCount {
		return fmt.Errorf("got nodes of %d shards, expected all %d, because each can have debits to any account", len(auditors), shardCount)
	}
	oldest := slices.MinFunc(auditors, func(a, b *shardAuditor) int { return a.tip.Header.Time.Time().Compare(b.tip.Header.Time.Time()) })
	reachedEnd := oldest.tip.Header.Time + 1 // Block times increase strictly.
	if e.start, e.end = 0, reachedEnd; !e.config.Period.Start.IsZero() {
		e.start = protocol.NewTimestamp(e.config.Period.Start)
	}
	if !e.config.Period.End.IsZero() {
		e.end = protocol.NewTimestamp(e.config.Period.End)
	}
	if e.end > reachedEnd || e.start >= e.end {
		return fmt.Errorf("%w: the data of shard %d ends at %s", client.ErrPeriodNotEnded,
			oldest.config.Shard, oldest.tip.Header.Time.Time().In(e.config.Location).Format(time.RFC3339Nano))
	}
	for _, auditor := range auditors {
		part, err := os.Create(filepath.Join(e.stagingDirectory, fmt.Sprintf("shard-%d.part", auditor.config.Shard)))
		if err != nil {
			return err
		}
		auditor.export = &shardExporter{
			exporter: e, part: part, rows: csv.NewWriter(bufio.NewWriterSize(part, exportBufferBytes)), totals: newFirmTotals(),
		}
		for _, destination := range auditors {
			auditor.export.creditedCounts = append(auditor.export.creditedCounts, destination.tip.Channels[auditor.config.Shard].Inbox.Size)
		}
		e.shards = append(e.shards, auditor.export)
	}
	return nil
}

func (e *exporter) closeParts() {
	for _, shard := range e.shards {
		_ = shard.part.Close() // It is deleted or has been copied.
		_ = os.Remove(shard.part.Name())
	}
	e.shards = nil
}

// writeFiles sets report.Export.
func (e *exporter) writeFiles(report *Report) error {
	location, totals := e.config.Location, newFirmTotals()
	report.Export = &ExportReport{From: e.config.Period.Start, Before: e.end.Time().In(location), TimeZone: location.String()}
	writeFile := func(name string, writeContent func(io.Writer) error) error {
		return atomicfile.Write(filepath.Join(e.stagingDirectory, name), 0o600, writeContent)
	}
	err := writeFile("entries.csv", func(output io.Writer) error {
		_, err := io.WriteString(output, spreadsheet.ByteOrderMark+entriesHeader)
		for _, shard := range e.shards {
			err = errors.Join(err, shard.copyRows(output))
			totals.addTotals(shard.totals)
			report.Export.EntryCount += shard.counts.EntryCount
			report.Export.PaymentCount += shard.counts.PaymentCount
			report.Export.InFlightCount += shard.counts.InFlightCount
		}
		return err
	})
	if e.closeParts(); err == nil && e.config.Firms != nil {
		err = errors.Join(
			writeFile("positions.csv", func(output io.Writer) error { return totals.writePositions(output, e.config.Firms) }),
			writeFile("bilateral.csv", func(output io.Writer) error { return totals.writeBilateral(output, e.config.Firms) }))
	}
	return errors.Join(err, writeFile("audit.json", func(output io.Writer) error { return json.NewEncoder(output).Encode(report) }))
}

// shardExporter writes the entries of one shard's blocks. Its methods do nothing on a nil one.
type shardExporter struct {
	*exporter
	part           *os.File
	rows           *csv.Writer
	creditedCounts []uint64 // By destination: the entries of this shard's outbox that its tip has credited.
	totals         *firmTotals
	counts         ExportReport
}

// checkStart fails if the blocks that are not executed, which end with header, can be part of the period.
func (s *shardExporter) checkStart(header *protocol.Header) error {
	if s == nil || header.Height == 0 || header.Time < s.start {
		return nil
	}
	return fmt.Errorf("the node can execute only the blocks after %s; start the period later, or give a node with an archive",
		header.Time.Time().In(s.config.Location).Format(time.RFC3339Nano))
}

// addBlock derives each credit from its debit, so that both fall on one day. A credit cannot fail.
func (s *shardExporter) addBlock(result *ledger.Result) error {
	if s == nil {
		return nil
	}
	header := &result.Block.Header
	if header.Time < s.start || header.Time >= s.end {
		return nil
	}
	blockTime := header.Time.Time().In(s.config.Location)
	day, timeText := blockTime.Format(time.DateOnly), blockTime.Format(time.RFC3339Nano)
	var unmatchedAmount uint64 // What the block has credited or sent to other shards, less its payments.
	for _, entries := range result.Outbox {
		for index := range entries {
			unmatchedAmount += entries[index].Amount
		}
	}
	for index := range result.Receipts {
		receipt := &result.Receipts[index]
		if receipt.Kind == protocol.ReceiptCredit {
			if receipt.Counterparty.Shard == header.Shard {
				unmatchedAmount += receipt.Amount
			}
			continue
		}
		if isPayment(receipt) {
			unmatchedAmount -= receipt.Amount
		}
		if err := s.addReceipt(day, timeText, receipt); err != nil {
			return err
		}
	}
	if unmatchedAmount != 0 || uint64(len(result.Receipts)) != header.Receipts.Size {
		return fmt.Errorf("%w: the exported payments of block %d are not all its transfers", ErrViolation, header.Height)
	}
	return nil
}

func isPayment(receipt *protocol.Receipt) bool {
	return receipt.Kind == protocol.ReceiptDebit && receipt.Operation == protocol.KindTransfer
}

func (s *shardExporter) addReceipt(day, timeText string, receipt *protocol.Receipt) error {
	firms := s.config.Firms
	firm, otherFirm := firms.findFirm(receipt.Account), firms.findFirm(receipt.Counterparty)
	account, amount := receipt.Account.String(), strconv.FormatUint(receipt.Amount, 10)
	var counterparty, otherFirmCell, id, reference string
	if receipt.Counterparty != (protocol.Address{}) {
		counterparty, otherFirmCell = receipt.Counterparty.String(), firms.getCell(otherFirm)
	}
	if !receipt.TransactionID.IsZero() {
		id = receipt.TransactionID.String()
	}
	if len(receipt.Reference) > 0 {
		reference = spreadsheet.EscapeText(string(receipt.Reference))
	}
	destination := receipt.Counterparty.Shard
	isInFlight := isPayment(receipt) && destination != receipt.Account.Shard && receipt.OutboxIndex >= s.creditedCounts[destination]
	s.counts.EntryCount++
	s.totals.addFee(day, firm, receipt.Fee)
	err := s.rows.Write([]string{
		day, timeText, account, firms.getCell(firm), receipt.GetEntryKind(), counterparty, otherFirmCell, amount,
		strconv.FormatUint(receipt.Fee, 10), strconv.FormatInt(receipt.ComputeBalanceChange(), 10),
		reference, id, strconv.FormatBool(isInFlight),
	})
	if err != nil || !isPayment(receipt) {
		return err
	}
	s.counts.EntryCount++
	if s.counts.PaymentCount++; isInFlight {
		s.counts.InFlightCount++
	}
	s.totals.addPayment(day, firm, otherFirm, receipt.Amount)
	return s.rows.Write([]string{
		day, timeText, counterparty, otherFirmCell, protocol.ReceiptCredit.String(), account, firms.getCell(firm), amount,
		"0", amount, reference, id, strconv.FormatBool(isInFlight),
	})
}

// copyRows empties the part, so that an export needs little more space than its result.
func (s *shardExporter) copyRows(output io.Writer) error {
	if s.rows.Flush(); s.rows.Error() != nil {
		return s.rows.Error()
	}
	if _, err := s.part.Seek(0, io.SeekStart); err != nil {
		return err
	}
	if _, err := io.Copy(output, s.part); err != nil {
		return err
	}
	return s.part.Truncate(0)
}
