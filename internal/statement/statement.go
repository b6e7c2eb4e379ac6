// Package statement writes an account's verified entries as CSV or JSON, in constant memory.
package statement

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/jsonview"
	"github.com/nalora/nalora/internal/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const outputBufferBytes = 64 << 10

// Format is an output format.
type Format string

// Formats.
const (
	FormatCSV  Format = "csv"
	FormatJSON Format = "json"
)

// CSVHeader and JSONHeader start a statement in each format.
const (
	CSVHeader  = "sequence,time,kind,counterparty,amount,fee,balance_change,reference,id,nonce,reason"
	JSONHeader = `{"entries":[`
)

// Request describes a statement.
type Request struct {
	Period client.Period
	Format Format
	// NeedsBalances reads all entries after Period too. Without it, the opening and closing balances are
	// known only if there are none.
	NeedsBalances bool
}

// ParsePeriod parses two bounds, each empty, a date in UTC, or an RFC 3339 time.
func ParsePeriod(from, before string) (period client.Period, err error) {
	parseBound := func(name, text string) time.Time {
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if bound, parseErr := time.Parse(layout, text); parseErr == nil || text == "" {
				return bound
			}
		}
		err = fmt.Errorf("%s is %.40q, expected a date in UTC such as 2027-01-31, or a time such as 2027-01-31T09:00:00+01:00", name, text)
		return time.Time{}
	}
	period = client.Period{Start: parseBound("from", from), End: parseBound("before", before)}
	if err == nil && before != "" && (!period.End.After(period.Start) || period.End.Unix() <= 0) {
		err = fmt.Errorf("before is %s, expected a time after from and after 1970", before)
	}
	return period, err
}

// entryWriter buffers entries in one format. JSON has one entry per line.
type entryWriter struct {
	buffer    *bufio.Writer
	csvWriter *csv.Writer // Nil for JSON.
}

func newEntryWriter(output io.Writer, format Format) (*entryWriter, error) {
	writer := &entryWriter{buffer: bufio.NewWriterSize(output, outputBufferBytes)}
	switch format {
	case FormatJSON:
		return writer, nil
	case FormatCSV:
		writer.csvWriter = csv.NewWriter(writer.buffer) // Adopts the buffer.
		return writer, writer.csvWriter.Write(strings.Split(CSVHeader, ","))
	}
	return nil, fmt.Errorf("format is %q, expected %q or %q", format, FormatCSV, FormatJSON)
}

func (w *entryWriter) writeEntry(receipt *protocol.Receipt) error {
	entry := jsonview.NewEntry(receipt)
	if w.csvWriter == nil {
		return json.NewEncoder(w.buffer).Encode(&entry)
	}
	var counterparty, id, nonce string
	if entry.Counterparty != (protocol.Address{}) {
		counterparty = entry.Counterparty.String()
	}
	if entry.Nonce != 0 {
		id, nonce = entry.ID.String(), strconv.FormatUint(entry.Nonce, 10)
	}
	return w.csvWriter.Write([]string{
		strconv.FormatUint(entry.Sequence, 10), entry.Time.Format(time.RFC3339Nano), entry.Kind, counterparty,
		strconv.FormatUint(entry.Amount, 10), strconv.FormatUint(entry.Fee, 10), strconv.FormatInt(entry.BalanceChange, 10),
		spreadsheet.EscapeText(string(receipt.Reference)), id, nonce, entry.Reason,
	})
}

// Write writes the entries of request.Period, and returns their summary if they are proved complete. JSON is
// the object {"entries", "summary"}, and stays unterminated after an error.
func Write(ctx context.Context, output io.Writer, account *client.Account, request Request) (*jsonview.Statement, error) {
	writer, err := newEntryWriter(output, request.Format)
	if err != nil {
		return nil, err
	}
	// The buffer keeps its first error for Flush.
	writeJSONSyntax := func(text string) {
		if request.Format == FormatJSON {
			_, _ = writer.buffer.WriteString(text)
		}
	}
	writeJSONSyntax(JSONHeader)
	separator := "\n"
	proved, err := account.ReadStatement(ctx, request.Period, func(receipt *protocol.Receipt) error {
		writeJSONSyntax(separator)
		separator = ","
		return writer.writeEntry(receipt)
	})
	if err != nil {
		return nil, fmt.Errorf("the statement is incomplete: %w", err)
	}
	summary := jsonview.NewStatement(proved)
	if request.NeedsBalances && summary.ClosingBalance == nil {
		// Another gateway can answer this read from an older block, so its end is that of the proved balance.
		laterPeriod := client.Period{Start: proved.CompleteUntil, End: (proved.Current.Header.Time + 1).Time()}
		later, err := account.ReadStatement(ctx, laterPeriod, func(*protocol.Receipt) error { return nil })
		if err != nil {
			return nil, fmt.Errorf("read the entries after the period: %w", err)
		}
		summary.SetClosingBalance(proved.Current.Account.Balance - uint64(later.BalanceChange))
	}
	encoded, err := json.Marshal(summary)
	writeJSONSyntax(`],"summary":` + string(encoded) + "}\n")
	return &summary, errors.Join(err, writer.buffer.Flush())
}

// Follow writes each entry after afterSequence as soon as it is verified, until ctx ends or an error occurs.
func Follow(ctx context.Context, output io.Writer, format Format, account *client.Account, afterSequence uint64) error {
	writer, err := newEntryWriter(output, format)
	if err != nil {
		return err
	}
	return account.FollowEntries(ctx, afterSequence, func(receipt *protocol.Receipt) error {
		return errors.Join(writer.writeEntry(receipt), writer.buffer.Flush())
	})
}
