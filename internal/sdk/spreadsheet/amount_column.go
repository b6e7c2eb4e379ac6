package spreadsheet

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/nalora/nalora/protocol"
)

// zeroDashes are what accounting formats display for 0.
var zeroDashes = []string{"-", "–", "—"}

var errMajorUnits = errors.New("it names minor units, but the amounts are read as major units; correct that text or the total")

// AmountColumn reads one field of a Table as amounts in one format.
type AmountColumn struct {
	FieldIndex int
	Format     AmountFormat
	// RoundedLines has the lines whose amount is a workbook's displayed number, and not its more precise value.
	RoundedLines []int

	table    *Table
	currency *CurrencyChecker
	isTrial  bool // The column is only added up, so neither its currency nor the display of its cells is checked.
}

// NewAmountColumn returns the reader of the field at fieldIndex. It fails if the field's heading contradicts format or currency.
func NewAmountColumn(table *Table, fieldIndex int, format AmountFormat, currency *CurrencyChecker) (*AmountColumn, error) {
	column := &AmountColumn{FieldIndex: fieldIndex, Format: format.WithCurrency(currency.Network), table: table, currency: currency}
	if !table.checksDisplay {
		return column, nil
	}
	heading := getDisplayedHeading(table.header, fieldIndex)
	if err := column.checkHeading(heading); err != nil {
		return nil, fmt.Errorf("line %d: heading %.40q: %w", table.header.line, heading, err)
	}
	if sheet := table.source.sheet; sheet != nil {
		return column, sheet.checkSheet([]int{fieldIndex})
	}
	return column, nil
}

func (c *AmountColumn) checkHeading(heading string) error {
	words, checkName := splitHeading(heading), c.checkMajorUnit
	if slices.ContainsFunc(words, isMinorUnitWord) {
		if checkName = c.currency.CheckName; c.Format.Decimals > 0 {
			return errMajorUnits
		}
	}
	for index, word := range words {
		isUnitPosition := index == len(words)-1 && (len(word) == 2 || word == strings.ToUpper(word))
		isLetterSymbol := len(word) == 1 && strings.HasSuffix(heading, "("+word+")") && resolveCurrency(word, "") != nil
		if isLetterSymbol || (c.currency.isKnownName(word) && (isUnitPosition || !isAmbiguousName(word))) {
			if err := checkName(word); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkMajorUnit checks a currency that is written with an amount, which therefore is in major units.
func (c *AmountColumn) checkMajorUnit(name string) error {
	if name == "" || (c.isTrial && c.Format.isMajorUnit()) {
		return nil
	}
	if err := c.currency.CheckName(name); err != nil || c.Format.isMajorUnit() {
		return err
	}
	return fmt.Errorf("%s is a major unit, but %w", name, errMinorUnits)
}

// HasNumber reports whether the cell of row may display a number.
func (c *AmountColumn) HasNumber(row Row) bool { return row.record.hasNumber(c.FieldIndex) }

// ReadAmount returns the amount of row in minor units, which can be 0.
func (c *AmountColumn) ReadAmount(row Row) (amount uint64, err error) {
	text := getCell(row.record.cells, c.FieldIndex)
	if sheet := c.table.source.sheet; sheet != nil {
		cell := row.record.getStoredCell(c.FieldIndex)
		switch {
		case c.isTrial && (cell.kind == kindNumber || cell.kind == kindText):
		case cell.kind == kindNumber:
			err = sheet.checkCell(cell, row.Line)
		default:
			text, err = sheet.displayCell(cell, row.Line)
		}
		if err == nil && cell.kind == kindNumber {
			amount, err = c.readNumberCell(cell, row.Line)
		}
		if err != nil {
			return 0, fmt.Errorf("%w in cell %s: %w", protocol.ErrInvalidAmount, formatCellName(c.FieldIndex, row.Line), err)
		}
		if cell.kind == kindNumber {
			return amount, nil
		}
	}
	number, unit := c.currency.CutUnit(text)
	if err = c.checkMajorUnit(unit); err == nil && !slices.Contains(zeroDashes, number) {
		amount, err = c.Format.parseNumber(number)
	}
	if err == nil && amount > 0 && c.table.checksDisplay && !c.Format.isMajorUnit() && strings.ContainsAny(number, "-–") { // As in 12,-.
		err = fmt.Errorf("the dash stands for decimals, but %w", errMinorUnits)
	}
	if err != nil {
		return 0, fmt.Errorf("%w %.40q: %w", protocol.ErrInvalidAmount, text, err)
	}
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
	case plain.minDecimals > 0 && !c.Format.isMajorUnit():
		return 0, fmt.Errorf("%s displays %s with decimals, but %w", cell.style.describeFormat(), value, errMinorUnits)
	}
	if err := c.checkMajorUnit(plain.unit); err != nil {
		return 0, err
	}
	displayedDecimals := plain.maxDecimals
	if plain.isGeneral {
		displayedDecimals = max(generalDecimals, c.Format.Decimals)
	}
	if _, fraction, _ := strings.Cut(value, "."); len(fraction) > displayedDecimals && c.Format.isMajorUnit() {
		exact, _ := new(big.Rat).SetString(value) // parseStoredNumber returns a decimal number.
		displayed := exact.FloatString(displayedDecimals)
		if displayedDecimals < c.Format.Decimals {
			return 0, fmt.Errorf("the cell's value is %s, but it displays %s; display %d decimals, or round the value",
				value, displayed, c.Format.Decimals)
		}
		if value = displayed; !c.isTrial {
			c.RoundedLines = append(c.RoundedLines, line)
		}
	}
	format := c.Format
	format.DecimalSeparator = "."
	return format.parseNumber(value)
}
