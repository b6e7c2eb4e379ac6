package spreadsheet

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/nalora/nalora/protocol"
)

// significantDigits is the precision to which spreadsheets round the binary numbers that they store.
const significantDigits = 15

// AmountColumn reads the amounts of one column of a Table, and checks that they are in one currency.
type AmountColumn struct {
	format      AmountFormat
	columnIndex int
	currency    currencyChecker
	splitRows   []splitRow // The first of each shape.
	// hasNumbers has the shapes for which a row shows that the column after the amounts holds numbers of its own.
	hasNumbers map[rowShape]bool
	isRagged   bool // Some row has more or fewer fields than the header.
}

// splitRow is a row whose amount may continue in its next cell.
type splitRow struct {
	shape          rowShape
	line           int
	number, joined string
}

// rowShape classifies a row in which a number follows the amount.
type rowShape struct {
	fieldCount           int
	hasSuccessorFraction bool
}

// NewAmountColumn returns the reader of the column at columnIndex, whose heading IsAmountHeading accepts. currency is zero
// if the network has none.
func NewAmountColumn(table *Table, columnIndex int, format AmountFormat, currency protocol.Currency) (*AmountColumn, error) {
	column := &AmountColumn{
		format: format, columnIndex: columnIndex, currency: currencyChecker{network: currency},
		hasNumbers: map[rowShape]bool{},
	}
	heading := table.GetHeading(columnIndex)
	unit, _ := parseAmountHeading(heading, currency.Code)
	var err error
	if unit == minorUnit && format.Decimals > 0 {
		err = fmt.Errorf("it names minor units, but --decimals is %d", format.Decimals)
	} else if unit != minorUnit {
		err = column.checkMajorUnit(unit)
	}
	if err != nil {
		return nil, fmt.Errorf("line %d: heading %.40q: %w", table.header.line, heading, err)
	}
	return column, nil
}

// CheckCurrency fails unless name, a code or a symbol, is empty or names the currency of the network and of the other rows.
func (c *AmountColumn) CheckCurrency(name string) error { return c.currency.checkName(name) }

// checkMajorUnit checks a currency that is written with an amount, which therefore is in major units.
func (c *AmountColumn) checkMajorUnit(name string) error {
	network := c.currency.network
	switch err := c.CheckCurrency(name); {
	case err != nil || name == "" || c.format.Decimals > 0 || (network.Code != "" && network.Decimals == 0):
		return err
	case network.Code != "":
		return fmt.Errorf("%s is a major unit; pass --decimals %d", name, network.Decimals)
	}
	return fmt.Errorf("%s is a major unit; pass its --decimals", name)
}

// ReadAmount returns the amount of row in minor units, which can be 0. Call CheckSplitAmounts after the last row.
func (c *AmountColumn) ReadAmount(row Row) (uint64, error) {
	text, format := row.Cells[c.columnIndex], c.format
	number, unit := c.currency.cutUnit(text)
	err := c.checkMajorUnit(unit)
	if value, isNumber := formatStoredNumber(getCell(row.record.values, row.table.fieldIndexes[c.columnIndex])); isNumber && err == nil {
		err = checkDisplayedNumber(number, value)
		// A text cell such as 1.234 looks like a stored number. With fewer than 3 decimals it is refused in any case.
		if number = value; format.Decimals < 3 || format.DecimalSeparator != "" {
			format.DecimalSeparator = "."
		}
	}
	var amount uint64
	if err == nil {
		amount, err = format.parseNumber(number)
	}
	if err != nil {
		return 0, fmt.Errorf("%w %.40q: %w", protocol.ErrInvalidAmount, text, err)
	}
	c.recordSuccessor(row, number)
	return amount, nil
}

// formatStoredNumber returns the decimal form of the value of a workbook's cell, unless that is text.
func formatStoredNumber(value string) (text string, isNumber bool) {
	number, err := strconv.ParseFloat(value, 64)
	if err != nil || isDigits(value) {
		return value, err == nil
	}
	// A spreadsheet stores the shortest digits or all 17, so 1.230 is text.
	if len(value) <= significantDigits && strconv.FormatFloat(number, 'f', -1, 64) != value && !strings.Contains(value, "E") {
		return "", false
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'e', significantDigits-1, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64), math.Abs(number) < 1e15 // Larger numbers have lost digits.
}

// checkDisplayedNumber fails if a number format displays value as something else, such as a date, a percentage or thousands.
func checkDisplayedNumber(displayed, value string) error {
	if value == "0" { // Accounting formats display a dash.
		return nil
	}
	displayedNumber, err := strconv.ParseFloat(strings.NewReplacer(",", "", " ", "").Replace(displayed), 64)
	if number, _ := strconv.ParseFloat(value, 64); number > 0 && (err != nil || math.Abs(displayedNumber-number) > 0.5) {
		return fmt.Errorf("the cell's value is %s; give it a number or currency format", value)
	}
	return nil
}

// recordSuccessor notes whether number and the next cell of row could be one amount with an unquoted comma, such as 2,450.50.
func (c *AmountColumn) recordSuccessor(row Row, number string) {
	c.isRagged = c.isRagged || len(row.record.cells) != len(row.table.header.cells)
	next := getCell(row.record.cells, row.table.fieldIndexes[c.columnIndex]+1)
	if row.record.text == nil || next == "" || !isDigits(next[:1]) {
		return
	}
	shape := rowShape{fieldCount: len(row.record.cells), hasSuccessorFraction: strings.Contains(next, ".")}
	if c.hasNumbers[shape] {
		return
	}
	successor, _ := c.currency.cutUnit(row.getUnquotedSuccessor(c.columnIndex))
	joined := number + "," + successor
	_, fraction, err := c.format.splitNumber(joined)
	if errors.Is(err, errNotNumber) || (len(fraction) > c.format.Decimals && fraction == successor) {
		c.hasNumbers[shape] = true
	} else if !slices.ContainsFunc(c.splitRows, func(split splitRow) bool { return split.shape == shape }) {
		c.splitRows = append(c.splitRows, splitRow{shape: shape, line: row.Line, number: number, joined: joined})
	}
}

// CheckSplitAmounts fails if a row's amount may continue in its next cell, and no other row shows that it does not.
func (c *AmountColumn) CheckSplitAmounts() error {
	for _, split := range c.splitRows {
		// Complete rows of whole minor units are what programs write, and there 250,101 is an amount and a reference.
		isGenerated := c.format.Decimals == 0 && !c.isRagged && !split.shape.hasSuccessorFraction
		if !c.hasNumbers[split.shape] && !isGenerated {
			return fmt.Errorf(`line %d: %s is either one amount, or the amount %s and another cell; `+
				`put the amount in quotation marks: "%[2]s" or "%[3]s"`, split.line, split.joined, split.number)
		}
	}
	return nil
}
