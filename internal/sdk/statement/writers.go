package statement

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const outputBufferBytes = 64 << 10

// statementWriter writes one statement in one format.
type statementWriter interface {
	writeEntry(receipt *protocol.Receipt) error
	finishStatement(summary *jsonview.Statement) error
	io.Closer
}

func newStatementWriter(output io.Writer, request Request) (statementWriter, error) {
	switch request.Format {
	case FormatCSV:
		return newCSVWriter(output), nil
	case FormatJSON:
		return newJSONWriter(output), nil
	case FormatXLSX:
		return newWorkbookWriter(output, request.Currency)
	case FormatCamt053:
		// The dates are those of the zone in which the user has written the period.
		zone := cmp.Or(request.Period.End, request.Period.Start).Location()
		writer, err := iso20022.NewStatementWriter(request.Accounts, request.Currency, request.Period.Start, zone)
		return &camtWriter{writer, output, request.Period.Start}, err
	}
	return nil, fmt.Errorf("format is %q, expected %q, %q, %q or %q", request.Format, FormatCSV, FormatJSON, FormatXLSX, FormatCamt053)
}

type camtWriter struct {
	*iso20022.StatementWriter
	output io.Writer
	start  time.Time
}

func (w *camtWriter) writeEntry(receipt *protocol.Receipt) error { return w.AddEntry(receipt) }

func (w *camtWriter) finishStatement(summary *jsonview.Statement) error {
	return w.Finish(w.output, iso20022.Statement{
		Address: summary.Address, Start: w.start, End: summary.CompleteUntil,
		OpeningBalance: *summary.OpeningBalance, ClosingBalance: *summary.ClosingBalance,
	}, time.Now())
}

// The indexes of columns in CSVHeader.
const (
	columnSequence      = 0
	columnAmount        = 4
	columnFee           = 5
	columnBalanceChange = 6
	columnReference     = 7
)

// formatCells returns the columns of CSVHeader, with the reference unescaped.
func formatCells(receipt *protocol.Receipt) []string {
	entry := jsonview.NewEntry(receipt)
	var counterparty, id, nonce, paymentKeyHash string
	if entry.Counterparty != (protocol.Address{}) {
		counterparty = entry.Counterparty.String()
	}
	if entry.Nonce != 0 {
		id, nonce = entry.ID.String(), strconv.FormatUint(entry.Nonce, 10)
	} else if entry.AuthorizationID != nil { // The ID of the entry that has opened it.
		id = entry.ID.String()
	}
	if !entry.PaymentKeyHash.IsZero() {
		paymentKeyHash = entry.PaymentKeyHash.String()
	}
	return []string{
		strconv.FormatUint(entry.Sequence, 10), entry.Time.Format(time.RFC3339Nano), entry.Kind, counterparty,
		strconv.FormatUint(entry.Amount, 10), strconv.FormatUint(entry.Fee, 10), strconv.FormatInt(entry.BalanceChange, 10),
		string(receipt.Reference), id, nonce, entry.Reason, paymentKeyHash,
	}
}

// bufferedWriter is the base of the text formats. Its buffer keeps its first error for Flush.
type bufferedWriter struct{ buffer *bufio.Writer }

func (bufferedWriter) Close() error { return nil }

type csvWriter struct {
	bufferedWriter
	records *csv.Writer
}

func newCSVWriter(output io.Writer) *csvWriter {
	buffer := bufio.NewWriterSize(output, outputBufferBytes)
	_, _ = buffer.WriteString(CSVHeader + "\n")
	return &csvWriter{bufferedWriter{buffer}, csv.NewWriter(buffer)} // It adopts the buffer.
}

func (w *csvWriter) writeEntry(receipt *protocol.Receipt) error {
	cells := formatCells(receipt)
	cells[columnReference] = spreadsheet.EscapeText(cells[columnReference])
	return w.records.Write(cells)
}

func (w *csvWriter) finishStatement(*jsonview.Statement) error { return w.buffer.Flush() }

type jsonWriter struct {
	bufferedWriter
	separator string
}

func newJSONWriter(output io.Writer) *jsonWriter {
	buffer := bufio.NewWriterSize(output, outputBufferBytes)
	_, _ = buffer.WriteString(JSONHeader)
	return &jsonWriter{bufferedWriter{buffer}, "\n"}
}

func (w *jsonWriter) writeEntry(receipt *protocol.Receipt) error {
	_, _ = w.buffer.WriteString(w.separator)
	w.separator = ","
	return json.NewEncoder(w.buffer).Encode(new(jsonview.NewEntry(receipt)))
}

func (w *jsonWriter) finishStatement(summary *jsonview.Statement) error {
	encoded, err := json.Marshal(summary)
	_, _ = w.buffer.WriteString(`],"summary":` + string(encoded) + "}\n")
	return errors.Join(err, w.buffer.Flush())
}
