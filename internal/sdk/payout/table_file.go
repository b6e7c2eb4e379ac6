package payout

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// lostTextPattern matches what a spreadsheet or a typist leaves instead of a cell's text: an error value, a rounded number,
// or a ditto mark.
var lostTextPattern = regexp.MustCompile(`^(#(\p{Lu}/\p{Lu}|NV|[¡¿]?[\p{Lu}/0_]+[!?]|##+)|(Err|Fehler):\d{3}|` +
	`\d([.,]\d+)?[Ee]\+\d{2,3}|[- ]*("|''|〃|“|”|„|(?i:ditto))[- ]*)$`)

var errNoAmounts = errors.New("no visible column has amounts; to pay a hidden one, pass its heading or letter as --amount-column")

// tableReader reads the rows of a CSV file or a workbook, with the amounts of one column.
type tableReader struct {
	*File
	options   FileOptions
	currency  *spreadsheet.CurrencyChecker
	amounts   *spreadsheet.AmountColumn
	search    *spreadsheet.CurrencySearch // Nil if the user has selected the column with the currency.
	totalRows []totalRow
}

// readTable reads the one column and unit that add up to total. If total is 0, it reads the column that the header names.
func (f *File) readTable(input io.Reader, total uint64, options FileOptions) error {
	table, err := spreadsheet.Open(input, listColumns(options), options.Options)
	if err != nil {
		return err
	}
	if err := f.checkOrigin(table); err != nil {
		return err
	}
	if headings := table.ListIgnoredHeadings(-1); !options.SkipsDisplayChecks && slices.Contains(headings, "status") &&
		slices.Contains(headings, "iso20022") {
		return errors.New("it is the results file of a payout; " +
			"for its unpaid rows, run the original file with --retry-rejected or --withdraw")
	}
	reader := &tableReader{File: f, options: options, currency: &spreadsheet.CurrencyChecker{Network: options.Currency}}
	if total == 0 {
		if table.GetFieldIndex(columnAmount) < 0 {
			return errNoAmounts
		}
		return reader.readRows(table, table.GetFieldIndex(columnAmount), options.AmountFormat)
	}
	readings := table.FindTotalReadings(total, options.listFormats(), options.Currency)
	if len(readings) == 0 {
		return errors.Join(table.VisitRows(func(spreadsheet.Row) error { return nil }), errNoAmounts)
	}
	if err := checkUniqueReading(table, readings, total); err != nil {
		return err
	}
	err = reader.readRows(table, readings[0].FieldIndex, readings[0].Format)
	if err == nil && f.Total != total {
		err = f.explainDifference(total)
	}
	if err == nil || readings[0].AddsUpTo(total) {
		return err
	}
	return errors.Join(fmt.Errorf("no column adds up to the total of %s. The nearest is %s:\n%w", options.Currency.FormatAmount(total),
		table.DescribeField(readings[0].FieldIndex), err), errors.Join(describeOtherReadings(table, readings)...))
}

func (r *tableReader) readRows(table *spreadsheet.Table, amountField int, format spreadsheet.AmountFormat) (err error) {
	r.IgnoredColumns, r.IgnoredSheets = table.ListIgnoredHeadings(amountField), table.IgnoredSheetNames
	r.AmountColumn, r.Format = table.DescribeField(amountField), format
	if r.amounts, err = spreadsheet.NewAmountColumn(table, amountField, format, r.currency); err != nil {
		return err
	}
	if r.options.CurrencyColumn == "" && !r.options.SkipsDisplayChecks {
		r.search, err = r.currency.StartSearch(r.amounts)
	}
	if err = errors.Join(err, table.VisitRows(r.readRow), table.CheckSplitText(amountField)); r.search != nil {
		err = errors.Join(err, r.search.Finish())
	}
	if err != nil {
		return err
	}
	r.RoundedLines = slices.DeleteFunc(r.amounts.RoundedLines, func(line int) bool {
		_, isTotal := slices.BinarySearch(r.TotalLines, line)
		return isTotal
	})
	if err = checkTotalRows(r.totalRows, r.Total); err != nil && len(r.RoundedLines) > 0 {
		return fmt.Errorf("%w\nline %d stores more decimals than it displays, so round the amounts with ROUND", err, r.RoundedLines[0])
	}
	if err == nil && len(r.Rows) == 0 {
		return errors.New("no row has both a recipient and an amount above 0")
	}
	return err
}

func (r *tableReader) readRow(source spreadsheet.Row) error {
	if err := r.currency.CheckName(source.Cells[columnCurrency]); err != nil && source.HasCell(spreadsheet.ResemblesAddress) {
		return err
	}
	if r.search != nil {
		if err := r.search.CheckRow(source); err != nil {
			return err
		}
	}
	recipient, err := protocol.ParseAddress(source.Cells[columnRecipient])
	if err != nil {
		return r.readRowWithoutRecipient(source, err)
	}
	row := Row{Line: source.Line, Payment: Payment{Recipient: recipient, Reference: strings.Clone(source.Cells[columnReference])}}
	switch row.Amount, err = r.amounts.ReadAmount(source); {
	case err != nil:
		return err
	case row.Amount == 0:
		r.ZeroLines = append(r.ZeroLines, row.Line)
		return nil
	case !r.options.SkipsDisplayChecks && lostTextPattern.MatchString(row.Reference):
		return fmt.Errorf("reference %q is a ditto mark, a spreadsheet's error or a rounded number; write out its text", row.Reference)
	}
	return r.addRow(row, r.options.ShardCount)
}

// readRowWithoutRecipient accepts a note or what can be a total, and otherwise explains addressErr.
func (r *tableReader) readRowWithoutRecipient(source spreadsheet.Row, addressErr error) error {
	recipientText := source.Cells[columnRecipient]
	switch {
	case spreadsheet.ResemblesAddress(recipientText):
		return addressErr
	case source.HasCell(spreadsheet.ResemblesAddress):
		return fmt.Errorf("the recipient is %.40q, and an address is in another column; quote any cell that contains the delimiter",
			recipientText)
	case !r.amounts.HasNumber(source):
		r.NoteLines = append(r.NoteLines, source.Line)
		return nil
	}
	switch amount, err := r.amounts.ReadAmount(source); {
	case errors.Is(err, spreadsheet.ErrOtherCurrency) || errors.Is(err, spreadsheet.ErrCalculationTimeout):
		return err
	case err != nil: // It is a date, or a sum that is not rounded or not calculated.
		r.NoteLines = append(r.NoteLines, source.Line)
	case amount == 0: // A template's unused row.
		r.ZeroLines = append(r.ZeroLines, source.Line)
	default:
		r.totalRows = append(r.totalRows, totalRow{source.Line, amount, r.Total, strings.Clone(recipientText)})
		r.TotalLines = append(r.TotalLines, source.Line)
	}
	return nil
}
