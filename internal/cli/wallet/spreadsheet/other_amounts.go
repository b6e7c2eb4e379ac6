package spreadsheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Any visible column of numbers that is not read can be the amount, unless its values or its whole heading exclude that.
// So a heading that the patterns below lack causes a refusal, and never a wrong amount.

const (
	// A whole number of minIdentifierDigits, and of identifierExcessDigits more than the amount, is a date or an identifier.
	minIdentifierDigits    = 8
	identifierExcessDigits = 3
)

// ErrOtherAmountColumn means that a column which is not read can be the amount.
var ErrOtherAmountColumn = errors.New("has numbers that can be the amounts too")

// percentageFormatIDs are the built-in number formats 0% and 0.00%.
var percentageFormatIDs = []int{9, 10}

// These match the result of normalizeHeading.
var (
	// identifierHeadingPattern excludes a column of whole numbers.
	identifierHeadingPattern = regexp.MustCompile(`^(\pL+ ){0,2}(id|no|nr|number|code|ref|reference|#|\pL*nummer|\pL+nr)$|` +
		`^(employee|staff|invoice|order|po|customer|vendor|supplier|account|department|dept|cost cent(er|re)|kostenstelle|project|` +
		`zip|postcode|plz|phone|memo|(note|comment|remark)s?|description|` +
		`(pay |tax )?(year|month|week|grade)|(\pL+ )?terms)$`)
	// quantityHeadingPattern excludes a count, a percentage, a tax, a gross salary or a date.
	quantityHeadingPattern = regexp.MustCompile(`^((total|paid|unpaid|regular|overtime|sick|vacation|rest|working) )?` +
		`(hours|hrs|days|leave|holidays)( paid| worked| overdue)?$|^(qty|quantity|stunden|heures|horas|anzahl|menge|(prior )?ytd)$|` +
		`^gross (pay|salary|wages?)$|^((pay|payment|payroll|due|value|invoice|start|end) )?(date|datum|period|on|by)$|` +
		`^(\pL+ )?(%|percent)$|^(hourly|tax|vat|exchange) rate$|^(total )?(tax|vat|mwst|ust|tva|iva|btw|discount|deduction)s?( amount)?$`)
	// termHeadingPattern excludes a column that precedes the amounts. After them it can be their result, as the gross of an invoice is.
	termHeadingPattern = regexp.MustCompile(`^(total )?(gross|brutto|brut|bruto|base|basic|salary|bonus|overtime|allowance|expense|` +
		`fee|pension|steuer|subtotal|(unit )?price|(pay )?rate)s?( amount| pay| salary)?$`)
	// payableHeadingPattern only adds refusals: under such a heading, a code, a counter or an error value counts as a number too.
	payableHeadingPattern = regexp.MustCompile(`\b(amount|amt|betrag|montant|import[eo]|bedrag|valor|kwota|total|sum|net|pay|payable|` +
		`payout|due|owed|owing|outstanding|remaining|balance|final|corrected|adjusted|revised|approved)\b`)

	// compactDatePattern matches a date such as 20270105.
	compactDatePattern = regexp.MustCompile(`^(19|20)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])$`)
	headingPartPattern = regexp.MustCompile(`[\pL\d]+|[#%]`)
	// numberCellPattern has the text before a number, the number, and the text after it.
	numberCellPattern = regexp.MustCompile(`^(\D{0,12}?)(\d(?:[\d.,'’\pZ]*\d)?)(\D{0,12})$`)
)

// cellNumber is a number without its sign, its unit, and the zeros that end its fraction.
type cellNumber struct {
	whole, fraction string
	hasDecimals     bool
	hasText         bool // It is beside letters that are no currency.
	isPadded        bool // It is whole, and has leading zeros.
}

// otherAmount is what the rows so far show about a column that is not read.
type otherAmount struct {
	fieldIndex           int
	hasIdentifierHeading bool
	hasPayableHeading    bool
	numberCount          int
	hasDecimals          bool
	differentLine        int // The first on which it differs from the amount.
	// isCounter states that each row has the previous row's whole number plus 1, which is lastValue.
	isCounter bool
	lastValue int
}

func normalizeHeading(heading string) string {
	words := headingPartPattern.FindAllString(camelCasePattern.ReplaceAllString(heading, "$1$3 $2$4"), -1)
	return strings.ToLower(strings.Join(words, " "))
}

// listOtherAmounts returns the candidates, which are none if the user has selected the column at columnIndex.
func listOtherAmounts(table *Table, columnIndex int) (candidates []*otherAmount) {
	if !table.checksOtherAmounts || table.columns[columnIndex].Selection != "" {
		return nil
	}
	for index := range table.fieldCount {
		heading := normalizeHeading(getCell(table.header.cells, index))
		isTerm := index < table.fieldIndexes[columnIndex] && termHeadingPattern.MatchString(heading)
		if isTerm || quantityHeadingPattern.MatchString(heading) || slices.Contains(table.fieldIndexes, index) ||
			table.source.sheet.isColumnHidden(index) {
			continue
		}
		isIdentifier := identifierHeadingPattern.MatchString(heading)
		isPayable := !isIdentifier && payableHeadingPattern.MatchString(heading)
		candidates = append(candidates,
			&otherAmount{fieldIndex: index, hasIdentifierHeading: isIdentifier, hasPayableHeading: isPayable, isCounter: !isPayable})
	}
	return candidates
}

// parseCellNumber reports false for text, a date, a percentage, and a code such as INV-1001 or 05.2027.
func (c *AmountColumn) parseCellNumber(row record, fieldIndex int) (number cellNumber, isNumber bool) {
	text := getCell(row.cells, fieldIndex)
	if cell := row.getStoredCell(fieldIndex); cell.kind == kindNumber {
		value, _ := parseStoredNumber(cell.value) // An invalid number differs from every amount.
		whole, fraction, _ := strings.Cut(strings.TrimPrefix(value, "-"), ".")
		hasDecimals := fraction != "" || (cell.style.plain != nil && cell.style.plain.minDecimals > 0)
		isPercentage := strings.Contains(cell.style.customCode, "%") ||
			(cell.style.customCode == "" && slices.Contains(percentageFormatIDs, cell.style.formatID))
		return cellNumber{whole: whole, fraction: fraction, hasDecimals: hasDecimals}, !cell.style.isDate && !isPercentage
	}
	if strings.HasPrefix(text, "=") { // An uncalculated formula can have any result.
		return cellNumber{whole: text, hasDecimals: true}, true
	}
	if isDigits(text) {
		return cellNumber{whole: text, isPadded: len(text) > 1 && text[0] == '0'}, true
	}
	if !strings.ContainsAny(text, "0123456789") {
		return number, false
	}
	match := numberCellPattern.FindStringSubmatch(text)
	if match == nil || strings.Contains(text, "%") || match[3] == "." { // As in the date 05.01.
		return number, false
	}
	whole, fraction, err := c.format.splitNumber(match[2])
	if err != nil { // The column can have another decimal separator than the amounts.
		whole, fraction, err = AmountFormat{}.splitNumber(match[2])
	}
	if errors.Is(err, errAmbiguousNumber) {
		return cellNumber{whole: match[2], hasDecimals: true}, true
	}
	unit := strings.TrimFunc(match[1]+match[3], func(character rune) bool { return !unicode.IsLetter(character) })
	number = cellNumber{
		whole: whole, fraction: strings.TrimRight(fraction, "0"), hasText: unit != "" && c.currency.parseCurrency(unit) == "",
		hasDecimals: fraction != "" && fraction != "0", // Programs export a whole number as 17.0.
		isPadded:    fraction == "" && len(whole) > 1 && whole[0] == '0',
	}
	return number, err == nil && !yearPattern.MatchString(fraction) && (!number.hasText || len(fraction) == 2)
}

func (c *AmountColumn) recordOtherAmounts(row Row) {
	if len(c.otherAmounts) == 0 || !row.HasCell(row.table.isValue) {
		return
	}
	amount, _ := c.parseCellNumber(row.record, row.table.fieldIndexes[c.columnIndex])
	for _, other := range c.otherAmounts {
		number, isNumber := c.parseCellNumber(row.record, other.fieldIndex)
		isNumber = isNumber && !number.isCodeBeside(amount) && (!number.hasText || !other.hasIdentifierHeading)
		if other.differentLine == 0 && (number.whole != amount.whole || number.fraction != amount.fraction) {
			other.differentLine = row.Line
		}
		if isNumber || (other.hasPayableHeading && row.record.hasNumber(other.fieldIndex)) {
			other.addNumber(number)
		} else {
			other.isCounter = false
		}
	}
}

// isCodeBeside reports whether n is a date or an identifier in a row with amount.
func (n cellNumber) isCodeBeside(amount cellNumber) bool {
	isLong := len(n.whole) >= max(minIdentifierDigits, len(amount.whole)+identifierExcessDigits)
	return !n.hasDecimals && (isLong || (n.isPadded && !amount.isPadded) || compactDatePattern.MatchString(n.whole))
}

func (o *otherAmount) addNumber(number cellNumber) {
	value, err := strconv.Atoi(number.whole)
	o.isCounter = o.isCounter && err == nil && (o.numberCount == 0 || value == o.lastValue+1)
	o.lastValue, o.hasDecimals = value, o.hasDecimals || number.hasDecimals
	o.numberCount++
}

func (o *otherAmount) canBeAmount() bool {
	isCounter := o.isCounter && (o.numberCount > 1 || (o.fieldIndex == 0 && o.lastValue <= 1))
	hasWholeAmounts := o.numberCount > 0 && !o.hasIdentifierHeading && !isCounter
	return o.differentLine > 0 && (o.hasDecimals || hasWholeAmounts)
}

// checkOtherAmounts names the last column that can be the amount, since a calculation ends with its result.
func (c *AmountColumn) checkOtherAmounts() error {
	for _, other := range slices.Backward(c.otherAmounts) {
		if column := c.table.columns[c.columnIndex]; other.canBeAmount() {
			return fmt.Errorf("the file has two %s columns, %s and %s, which differ on line %d; %s, because the latter %w",
				column.Names[0], c.table.describeField(c.table.fieldIndexes[c.columnIndex]), c.table.describeField(other.fieldIndex),
				other.differentLine, column.getAdvice(), ErrOtherAmountColumn)
		}
	}
	return nil
}
