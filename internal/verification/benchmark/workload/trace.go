package workload

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/internal/verification/benchmark"
)

const (
	columnOffset = iota
	columnSender
	columnRecipient
	columnAmount
	columnKind
)

var traceColumns = []spreadsheet.Column{
	columnOffset:    {Names: []string{"offset_us", "offsetus"}, IsRequired: true},
	columnSender:    {Names: []string{"sender"}, IsRequired: true},
	columnRecipient: {Names: []string{"recipient"}, IsRequired: true},
	columnAmount:    {Names: []string{"amount"}, IsRequired: true},
	columnKind:      {Names: []string{"kind"}, IsRequired: true},
}

type traceRow struct {
	Row
	line int
}

func readTraceFile(path string, accountCount int) ([]Row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load.trace: %w", err)
	}
	defer func() { _ = file.Close() }()
	rows, err := ReadTrace(file, accountCount)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", path, err)
	}
	return rows, nil
}

// ReadTrace parses a trace as a spreadsheet saves it, sorts it by time and assigns nonces.
func ReadTrace(input io.Reader, accountCount int) ([]Row, error) {
	var rows []traceRow
	err := spreadsheet.Read(input, traceColumns, func(source spreadsheet.Row) error {
		row, err := parseRow(source.Cells, accountCount)
		rows = append(rows, traceRow{row, source.Line})
		return err
	})
	if err != nil {
		return nil, err
	}
	return assignNonces(rows)
}

func parseRow(cells []string, accountCount int) (row Row, err error) {
	parseCell := func(column int, maximum uint64) uint64 {
		value, parseErr := strconv.ParseUint(cells[column], 10, 64)
		if err == nil && (parseErr != nil || value > maximum) {
			err = fmt.Errorf("%s: expected an integer from 0 to %d, got %.40q", traceColumns[column].Names[0], maximum, cells[column])
		}
		return value
	}
	maxAccount := uint64(accountCount + benchmark.MaxRows - 1) // The indexes from accountCount on are new accounts.
	kind := slices.Index(kindNames, strings.ToLower(cells[columnKind]))
	if kind < 0 {
		return row, fmt.Errorf("kind: expected one of %v, got %.40q", kindNames, cells[columnKind])
	}
	row.Kind = Kind(kind)
	row.OffsetMicros = int64(parseCell(columnOffset, uint64(benchmark.MaxDuration.Microseconds())))
	row.Sender = uint32(parseCell(columnSender, maxAccount))
	if row.Kind != KindRetry { // A retry repeats the recipient and amount of an earlier row.
		row.Recipient = uint32(parseCell(columnRecipient, maxAccount))
		row.Amount = parseCell(columnAmount, math.MaxUint64)
	}
	return row, err
}

func assignNonces(parsed []traceRow) ([]Row, error) {
	slices.SortStableFunc(parsed, func(a, b traceRow) int { return cmp.Compare(a.OffsetMicros, b.OffsetMicros) })
	type senderState struct {
		highestNonce uint32
		previous     Row // The newest validly signed transfer; its nonce is 0 if there is none.
	}
	senders := map[uint32]senderState{}
	rows := make([]Row, len(parsed))
	for index := range parsed {
		row := parsed[index].Row
		sender := senders[row.Sender]
		switch previous := sender.previous; {
		case row.Kind != KindRetry && row.Kind != KindConflict:
			sender.highestNonce++
			row.Nonce = sender.highestNonce
		case previous.Nonce == 0:
			return nil, fmt.Errorf("line %d: kind %s, but sender %d has no earlier signed transfer",
				parsed[index].line, row.Kind, row.Sender)
		case row.Kind == KindRetry:
			row.Recipient = previous.Recipient
			row.Amount = previous.Amount
			row.Nonce = previous.Nonce
			row.Variant = previous.Variant
		case previous.Variant == math.MaxUint16:
			return nil, fmt.Errorf("line %d: more than %d conflicts for one nonce", parsed[index].line, math.MaxUint16)
		default:
			row.Nonce, row.Variant = previous.Nonce, previous.Variant+1
		}
		if row.Kind != KindBadSignature {
			sender.previous = row
		}
		senders[row.Sender], rows[index] = sender, row
	}
	fundingRows := FindFundingRows(rows)
	for index := range rows {
		if fundingRows[index] < 0 {
			return nil, fmt.Errorf(
				"line %d: kind %s, but no earlier transfer pays sender %d",
				parsed[index].line,
				KindForward,
				rows[index].Sender,
			)
		}
	}
	return rows, nil
}
