package spreadsheet

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/nalora/nalora/protocol"
)

// AmountColumn reads the amounts of one column of a Table, and checks that they are in one currency.
type AmountColumn struct {
	// RoundedLines has the lines whose amount is a workbook's displayed number, and not its more precise value.
	RoundedLines []int

	table       *Table
	format      AmountFormat
	columnIndex int
	currency    currencyChecker
	splitRows   []splitRow // The first of each shape.
	// hasNumbers has the shapes for which a row shows that the column after the amounts holds numbers of its own.
	hasNumbers      map[rowShape]bool
	isRagged        bool // Some row has more or fewer fields than the header.
	otherCurrencies []*otherCurrency
	otherAmounts    []*otherAmount
	checksDisplay   bool
	hasZeroGroup    bool // Some amount is followed by 000.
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

// NewAmountColumn returns the reader of the column at columnIndex, which has Column.IsAmount. currency is zero if the network
// has none.
func NewAmountColumn(table *Table, columnIndex int, format AmountFormat, currency protocol.Currency) (*AmountColumn, error) {
	format.hasNoMinorUnit = currency.Code != "" && currency.Decimals == 0
	column := &AmountColumn{
		table: table, format: format, columnIndex: columnIndex, currency: currencyChecker{network: currency},
		hasNumbers: map[rowShape]bool{}, checksDisplay: table.checksDisplay, otherAmounts: listOtherAmounts(table, columnIndex),
	}
	heading := table.GetHeading(columnIndex)
	if err := column.checkHeading(heading, table.checksDisplay); err != nil {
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
	case err != nil || name == "" || c.format.isMajorUnit():
		return err
	case network.Code != "":
		return fmt.Errorf("%s is a major unit; pass --decimals %d", name, network.Decimals)
	}
	return fmt.Errorf("%s is a major unit; pass its --decimals", name)
}

// ReadAmount returns the amount of row in minor units, which can be 0. Call CheckRows after the last row.
func (c *AmountColumn) ReadAmount(row Row) (amount uint64, err error) {
	c.recordOtherCurrencies(row)
	c.recordOtherAmounts(row)
	text, sheet := row.Cells[c.columnIndex], row.table.source.sheet
	if sheet != nil {
		fieldIndex := row.table.fieldIndexes[c.columnIndex]
		cell := row.record.getStoredCell(fieldIndex)
		if cell.kind != kindNumber {
			text, err = sheet.displayCell(cell, row.Line)
		} else if err = sheet.checkCell(cell, row.Line); err == nil {
			amount, err = c.readNumberCell(cell, row.Line)
		}
		if err != nil {
			return 0, fmt.Errorf("%w in cell %s: %w", protocol.ErrInvalidAmount, formatCellName(fieldIndex, row.Line), err)
		}
		if cell.kind == kindNumber {
			return amount, nil
		}
	}
	number, unit := c.currency.cutUnit(text)
	if err = c.checkMajorUnit(unit); err == nil {
		amount, err = c.format.parseNumber(number)
	}
	if err == nil && c.checksDisplay && !c.format.isMajorUnit() && strings.ContainsAny(number, "-–") { // As in 12,-.
		err = errors.New("the dash stands for decimals, but amounts are whole minor units; for major units pass --decimals")
	}
	if err != nil {
		return 0, fmt.Errorf("%w %.40q: %w", protocol.ErrInvalidAmount, text, err)
	}
	c.recordSuccessor(row, number)
	return amount, nil
}

// readNumberCell returns the amount that cell displays. It fails if the cell's value is another amount.
func (c *AmountColumn) readNumberCell(cell sheetCell, line int) (uint64, error) {
	value, err := parseStoredNumber(cell.value)
	plain := cell.style.plain
	switch {
	case err != nil || value == "0" || value == "-0": // Accounting formats display 0 as a dash.
		return 0, err
	case value[0] == '-':
		return 0, fmt.Errorf("it is %s, expected a positive number", value)
	case plain == nil || (plain.unit != "" && !c.currency.isUnit(plain.unit)):
		return 0, fmt.Errorf("the cell's value is %s, but %s displays something else, such as a date, a percentage or thousands; "+
			"give it a plain number or currency format", value, cell.style.describeFormat())
	case plain.minDecimals > 0 && !c.format.isMajorUnit():
		return 0, fmt.Errorf("%s displays %s with decimals, but amounts are whole minor units; for major units pass --decimals",
			cell.style.describeFormat(), value)
	}
	if err := c.checkMajorUnit(plain.unit); err != nil {
		return 0, err
	}
	displayedDecimals := plain.maxDecimals
	if plain.isGeneral {
		displayedDecimals = max(generalDecimals, c.format.Decimals)
	}
	if _, fraction, _ := strings.Cut(value, "."); len(fraction) > displayedDecimals && c.format.isMajorUnit() {
		exact, _ := new(big.Rat).SetString(value) // parseStoredNumber returns a decimal number.
		displayed := exact.FloatString(displayedDecimals)
		if displayedDecimals < c.format.Decimals {
			return 0, fmt.Errorf("the cell's value is %s, but it displays %s; display %d decimals, or round the value",
				value, displayed, c.format.Decimals)
		}
		value, c.RoundedLines = displayed, append(c.RoundedLines, line)
	}
	format := c.format
	format.DecimalSeparator = "."
	return format.parseNumber(value)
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
	c.hasZeroGroup = c.hasZeroGroup || successor == "000"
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
		isTyped := c.checksDisplay && (c.format.isMajorUnit() || c.format.DecimalSeparator != "" || c.hasZeroGroup)
		if !c.hasNumbers[split.shape] && (!isGenerated || isTyped) {
			return fmt.Errorf(`line %d: %s is either one amount, or the amount %s and another cell; `+
				`put the amount in quotation marks: "%[2]s" or "%[3]s"`, split.line, split.joined, split.number)
		}
	}
	return nil
}
