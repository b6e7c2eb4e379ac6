package payout

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// No message of this file states a sum of the rows or their difference from the total: a total that is copied from it checks nothing.

// maxExplainingLines bounds the lines and the columns that the error about a total lists.
const maxExplainingLines = 20

// ErrNoTotal means that the payout has no control total.
var ErrNoTotal = errors.New("a payout needs a control total")

// DescribeTotal states how a control total is written on a network with currency.
func DescribeTotal(currency protocol.Currency) string {
	if currency.IsZero() {
		return "a number in the unit of the file's amounts"
	}
	return fmt.Sprintf(`an amount with its currency, in the form "AMOUNT %s"`, currency.Code)
}

func describeMissingTotal(currency protocol.Currency) error {
	return fmt.Errorf("%w, and this run paid nothing. Pass the sum of the payments without fees, as the system or the person that "+
		"prepared them reports it, as --total: %s", ErrNoTotal, DescribeTotal(currency))
}

// parseTotal returns the control total in minor units, or 0 if there is none.
func (o FileOptions) parseTotal() (uint64, error) {
	format, currency := o.AmountFormat, o.Currency
	if o.ExpectedTotal != nil {
		if o.Decimals != int(currency.Decimals) && !currency.IsZero() {
			return 0, fmt.Errorf("--expected-total without --decimals %d states no unit, and %w",
				currency.Decimals, describeMissingTotal(currency))
		}
		total, err := format.WithCurrency(currency).ParseAmount(*o.ExpectedTotal)
		if err != nil {
			return 0, fmt.Errorf("--expected-total: %w", err)
		}
		return total, nil
	}
	if o.Total == nil {
		return 0, nil
	}
	checker := spreadsheet.CurrencyChecker{Network: currency}
	number, unit := checker.CutUnit(strings.TrimSpace(*o.Total))
	if (unit == "") != currency.IsZero() {
		if currency.IsZero() {
			return 0, fmt.Errorf("--total is %.40q, but the network has no currency; expected %s", *o.Total, DescribeTotal(currency))
		}
		return 0, fmt.Errorf("--total is %.40q, expected %s", *o.Total, DescribeTotal(currency))
	}
	if err := checker.CheckName(unit); err != nil {
		return 0, fmt.Errorf("--total: %w", err)
	}
	if !currency.IsZero() {
		format.Decimals = int(currency.Decimals)
	}
	// The total need not have the file's decimal separator.
	total, err := spreadsheet.AmountFormat{Decimals: format.Decimals}.WithCurrency(currency).ParseAmount(number)
	if err != nil {
		total, err = format.WithCurrency(currency).ParseAmount(number)
	}
	switch {
	case errors.Is(err, spreadsheet.ErrAmbiguousNumber):
		return 0, fmt.Errorf("--total is %.40q, which is ambiguous; write it without a separator of thousands, or pass --decimal-separator",
			*o.Total)
	case err != nil && format.Decimals == 0 && currency.IsZero():
		return 0, fmt.Errorf("--total: %w; for amounts in major units pass their --decimals", err)
	case err != nil:
		return 0, fmt.Errorf("--total: %w", err)
	}
	return total, nil
}

// listFormats returns the units that the amounts can have: major and minor, unless Decimals selects one.
func (o FileOptions) listFormats() []spreadsheet.AmountFormat {
	if o.Decimals == int(o.Currency.Decimals) || o.Currency.IsZero() {
		return []spreadsheet.AmountFormat{o.AmountFormat}
	}
	major := o.AmountFormat
	major.Decimals = int(o.Currency.Decimals)
	return []spreadsheet.AmountFormat{major, o.AmountFormat}
}

// checkUniqueReading fails if two of readings, which are sorted, add up to total with different amounts.
func checkUniqueReading(table *spreadsheet.Table, readings []*spreadsheet.Reading, total uint64) error {
	for _, other := range readings[1:] {
		switch first := readings[0]; {
		case !other.AddsUpTo(total) || other.HasEqualAmounts(first):
		case other.FieldIndex == first.FieldIndex:
			return fmt.Errorf("column %s adds up to the total with either decimal separator; pass --decimal-separator",
				table.DescribeField(first.FieldIndex))
		default:
			return fmt.Errorf("the columns %s and %s both add up to the total, with different amounts; "+
				"pass the heading or the letter of the right column as --amount-column",
				table.DescribeField(first.FieldIndex), table.DescribeField(other.FieldIndex))
		}
	}
	return nil
}

// describeOtherReadings returns the first invalid cell of each column of numbers that has one in every format, except the first.
func describeOtherReadings(table *spreadsheet.Table, readings []*spreadsheet.Reading) (failures []error) {
	isDescribed := map[int]bool{readings[0].FieldIndex: true}
	for _, reading := range readings {
		isDescribed[reading.FieldIndex] = isDescribed[reading.FieldIndex] || reading.Err == nil
	}
	for _, reading := range readings {
		if !isDescribed[reading.FieldIndex] && len(failures) < maxExplainingLines {
			isDescribed[reading.FieldIndex] = true
			failures = append(failures,
				fmt.Errorf("column %s cannot be added up: %w", table.DescribeField(reading.FieldIndex), reading.Err))
		}
	}
	return failures
}

// explainDifference names the lines that may explain why the rows do not add up to total.
func (f *File) explainDifference(total uint64) error {
	var causes []string
	addCause := func(lines []int, description string) {
		if len(lines) > maxExplainingLines {
			causes = append(causes,
				fmt.Sprintf("lines %d and %d more: %s", lines[:maxExplainingLines], len(lines)-maxExplainingLines, description))
		} else if len(lines) > 0 {
			causes = append(causes, fmt.Sprintf("lines %d: %s", lines, description))
		}
	}
	comparison, advice := "less", "Check the total, and that no row is missing or has been changed"
	if f.Total > total {
		comparison, advice = "more", "Check the total, and that no row has been added or changed"
		subtotalLines, repeatedLines, equalLines := f.findExcessRows(f.Total - total)
		addCause(subtotalLines, "the amount is the sum of the rows above, so the row can be a subtotal; remove its recipient")
		addCause(repeatedLines, "the row repeats an earlier one")
		addCause(equalLines, "the amount equals the difference")
	} else {
		addCause(f.ZeroLines, "the amount is 0")
		addCause(f.TotalLines, "the row has an amount but no recipient, and is read as a total")
	}
	addCause(f.RoundedLines, "the cell stores more decimals than it displays; round the amounts with ROUND")
	return fmt.Errorf("its rows add up to %s than the total. %s", comparison, strings.Join(append([]string{advice}, causes...), "\n"))
}

// findExcessRows returns the lines that resemble a subtotal, that repeat a row, and the others whose amount is excess.
func (f *File) findExcessRows(excess uint64) (subtotalLines, repeatedLines, equalLines []int) {
	var sectionSum, paymentSum uint64
	isListed := map[Payment]bool{}
	for index, row := range f.Rows {
		switch {
		case isListed[row.Payment]:
			repeatedLines = append(repeatedLines, row.Line)
		case index > 0 && (row.Amount == sectionSum || row.Amount == paymentSum):
			subtotalLines, sectionSum = append(subtotalLines, row.Line), 0
			continue
		case row.Amount == excess:
			equalLines = append(equalLines, row.Line)
		}
		isListed[row.Payment], sectionSum, paymentSum = true, sectionSum+row.Amount, paymentSum+row.Amount
	}
	if f.Total-paymentSum > excess { // Equal amounts are running sums by coincidence.
		subtotalLines = nil
	}
	return subtotalLines, repeatedLines, equalLines
}

// totalRow is a row with an amount and without an address.
type totalRow struct {
	line             int
	amount, sumAbove uint64
	recipientText    string
}

// checkTotalRows requires that each of totalRows has the sum of the file, or of the rows since any earlier such row or up to the next.
// Any other is a payment that lacks its recipient, or a total that shows a missing row.
func checkTotalRows(totalRows []totalRow, fileSum uint64) error {
	var failures []error
	isBoundary := map[uint64]bool{0: true}
	for index, row := range totalRows {
		nextSum := fileSum
		if index+1 < len(totalRows) {
			nextSum = totalRows[index+1].sumAbove
		}
		isSum := slices.Contains([]uint64{fileSum, nextSum - row.sumAbove}, row.amount) ||
			(row.amount <= row.sumAbove && isBoundary[row.sumAbove-row.amount])
		if isBoundary[row.sumAbove] = true; !isSum && len(failures) < maxExplainingLines {
			failures = append(failures, fmt.Errorf("line %d: the recipient is %.60q, expected an address that starts with nal1, "+
				"because the row has an amount that is not a sum of the other rows", row.line, row.recipientText))
		}
	}
	return errors.Join(failures...)
}
