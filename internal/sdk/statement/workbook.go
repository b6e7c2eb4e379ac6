package statement

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"

	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxExactAmount is the largest integer that a spreadsheet keeps unchanged.
	maxExactAmount = 1e15 - 1
	columnWidth    = 24
)

// workbookWriter writes typed cells, which a spreadsheet opens unchanged in every locale.
type workbookWriter struct {
	*excelize.File
	output      io.Writer
	sheet       *excelize.StreamWriter
	currency    protocol.Currency
	amountStyle int
	rowCount    int
}

func newWorkbookWriter(output io.Writer, currency protocol.Currency) (_ *workbookWriter, err error) {
	w := &workbookWriter{File: spreadsheet.NewWorkbook(), output: output, currency: currency}
	numberFormat := strings.TrimSuffix("#,##0."+strings.Repeat("0", int(currency.Decimals)), ".")
	if !currency.IsZero() {
		numberFormat += ` "` + currency.Code + `"`
	}
	if w.amountStyle, err = w.NewStyle(&excelize.Style{CustomNumFmt: &numberFormat}); err != nil {
		return nil, err
	}
	if w.sheet, err = w.NewStreamWriter(w.GetSheetName(0)); err != nil {
		return nil, err
	}
	header := convertToValues(strings.Split(CSVHeader, ","))
	return w, errors.Join(w.sheet.SetColWidth(1, len(header), columnWidth), w.writeRow(header))
}

func convertToValues(cells []string) []any {
	values := make([]any, len(cells))
	for index, cell := range cells {
		values[index] = cell
	}
	return values
}

func (w *workbookWriter) writeRow(values []any) error {
	if w.rowCount++; w.rowCount > excelize.TotalRows {
		return fmt.Errorf("a workbook holds at most %d entries; shorten the period, or write CSV", excelize.TotalRows-1)
	}
	return w.sheet.SetRow("A"+strconv.Itoa(w.rowCount), values)
}

// convertAmount returns a number of major units, or text if a spreadsheet would round that number.
func (w *workbookWriter) convertAmount(minorUnits int64) any {
	switch {
	case minorUnits > maxExactAmount:
		return w.currency.FormatAmount(uint64(minorUnits))
	case minorUnits < -maxExactAmount:
		return "-" + w.currency.FormatAmount(uint64(-minorUnits))
	}
	return excelize.Cell{StyleID: w.amountStyle, Value: float64(minorUnits) / math.Pow10(int(w.currency.Decimals))}
}

func (w *workbookWriter) writeEntry(receipt *protocol.Receipt) error {
	values := convertToValues(formatCells(receipt))
	values[columnSequence] = receipt.Sequence
	values[columnReference] = spreadsheet.EscapeWorkbookText(string(receipt.Reference))
	values[columnAmount] = w.convertAmount(int64(receipt.Amount))
	values[columnFee] = w.convertAmount(int64(receipt.Fee))
	values[columnBalanceChange] = w.convertAmount(receipt.ComputeBalanceChange())
	return w.writeRow(values)
}

func (w *workbookWriter) finishStatement(*jsonview.Statement) error {
	if err := w.sheet.Flush(); err != nil {
		return err
	}
	return w.Write(w.output)
}
