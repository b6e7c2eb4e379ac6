package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nalora/nalora/internal/scenario"
)

// maxPreambleBytes bounds the title rows, comments and blank lines before a trace's header.
const maxPreambleBytes = 1 << 16

const (
	columnOffset = iota
	columnSender
	columnRecipient
	columnAmount
	columnKind
)

var traceColumns = []string{"offset_us", "sender", "recipient", "amount", "kind"}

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

// ReadTrace parses a trace, sorts it by time and assigns nonces. It accepts what spreadsheets save: a
// byte order mark, UTF-16, semicolons or tabs, title and blank rows, and extra or reordered columns.
func ReadTrace(input io.Reader, accountCount int) ([]Row, error) {
	buffered := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxPreambleBytes)
	preamble, _ := buffered.Peek(maxPreambleBytes) // A read error recurs in the CSV reader.
	header, err := findHeader(preamble)
	if err != nil {
		return nil, err
	}
	if _, err := buffered.Discard(header.byteCount); err != nil {
		return nil, err
	}
	reader := csv.NewReader(buffered)
	reader.Comma, reader.Comment, reader.FieldsPerRecord, reader.ReuseRecord = header.delimiter, '#', -1, true
	reader.TrimLeadingSpace = header.delimiter != '\t'
	var rows []traceRow
	for len(rows) <= scenario.MaxRows {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return assignNonces(rows)
		} else if malformed, isMalformed := errors.AsType[*csv.ParseError](err); isMalformed {
			return nil, fmt.Errorf("line %d: %w", header.line+malformed.Line, malformed.Err)
		} else if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			continue
		}
		line, _ := reader.FieldPos(0)
		row, err := header.parseRow(fields, accountCount)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", header.line+line, err)
		}
		rows = append(rows, traceRow{row, header.line + line})
	}
	return nil, fmt.Errorf("more than %d rows", scenario.MaxRows)
}

type traceHeader struct {
	delimiter       rune
	positions       []int // By column constant.
	fieldCount      int
	line, byteCount int // Of the input up to the end of the header.
}

func findHeader(preamble []byte) (*traceHeader, error) {
	header := &traceHeader{}
	for line := range bytes.Lines(preamble) {
		header.line++
		header.byteCount += len(line)
		for _, header.delimiter = range ",;\t" {
			names := strings.Split(strings.ToLower(string(line)), string(header.delimiter))
			for index := range names {
				names[index] = strings.Trim(names[index], "\" \r\n")
			}
			header.positions, header.fieldCount = nil, len(names)
			for _, column := range traceColumns {
				header.positions = append(header.positions, slices.Index(names, column))
			}
			if !slices.Contains(header.positions, -1) {
				return header, nil
			}
		}
	}
	return nil, fmt.Errorf("no header with the columns %s", strings.Join(traceColumns, ","))
}

func (h *traceHeader) parseRow(fields []string, accountCount int) (row Row, err error) {
	if len(fields) <= slices.Max(h.positions) || strings.Join(fields[min(len(fields), h.fieldCount):], "") != "" {
		return row, fmt.Errorf("%d fields, the header has %d", len(fields), h.fieldCount)
	}
	getField := func(column int) string { return strings.TrimSpace(fields[h.positions[column]]) }
	parseField := func(column int, maximum uint64) uint64 {
		value, parseErr := strconv.ParseUint(getField(column), 10, 64)
		if err == nil && (parseErr != nil || value > maximum) {
			err = fmt.Errorf("%s: expected an integer from 0 to %d, got %.40q", traceColumns[column], maximum, getField(column))
		}
		return value
	}
	kind := slices.Index(kindNames, strings.ToLower(getField(columnKind)))
	if kind < 0 {
		return row, fmt.Errorf("kind: expected one of %v, got %.40q", kindNames, getField(columnKind))
	}
	row.Kind = Kind(kind)
	row.OffsetMicros = int64(parseField(columnOffset, uint64(scenario.MaxDuration.Microseconds())))
	row.Sender = uint32(parseField(columnSender, uint64(accountCount-1)))
	if row.Kind != KindRetry { // A retry repeats the recipient and amount of an earlier row.
		row.Recipient = uint32(parseField(columnRecipient, uint64(accountCount-1)))
		row.Amount = parseField(columnAmount, math.MaxUint64)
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
			return nil, fmt.Errorf("line %d: kind %s, but sender %d has no earlier signed transfer", parsed[index].line, row.Kind, row.Sender)
		case row.Kind == KindRetry:
			row.Recipient, row.Amount, row.Nonce, row.Variant = previous.Recipient, previous.Amount, previous.Nonce, previous.Variant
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
	return rows, nil
}
