package spreadsheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A table of minor units without a control total, such as the allocations, must have nothing that only a total could decide.

var (
	totalWords = strings.Fields(`totals totale totaal totalt totaux subtotals subtotale subtotaal sum summe summa somme somma suma soma
		zwischensumme teilsumme endsumme gesamt gesamtsumme gesamtbetrag insgesamt ergebnis teilergebnis gesamtergebnis result
		übertrag razem celkem yhteensä итог итого всего 合計 小計 合计 小计`)
	scalePattern = regexp.MustCompile(`(?i)\b(000s?|thousands?|tsd|tausend|[kt]eur|millions?|mio)\b|(\(|\bin )k\b`)
	// splitNumberPattern matches two cells that can be one number with unquoted separators of thousands.
	splitNumberPattern = regexp.MustCompile(`^\d{1,3},\d{3}$`)
)

// CheckTitlesWithoutTotal fails if a title or the heading of the amounts scales them, or a title names a currency but no minor unit.
func (s *CurrencySearch) CheckTitlesWithoutTotal(amountField int) error {
	for _, title := range s.table.source.sample {
		text := getRecordText(title)
		if title.line == s.table.header.line {
			text = getDisplayedHeading(title, amountField)
		} else if title.line > s.table.header.line {
			break
		}
		if scale := scalePattern.FindString(text); scale != "" {
			return fmt.Errorf("line %d: %q can scale the amounts", title.line, scale)
		}
		words := wordPattern.FindAllString(text, -1)
		index := slices.IndexFunc(words, func(word string) bool { return s.checker.isKnownName(word) && !isAmbiguousName(word) })
		if title.line < s.table.header.line && index >= 0 && !slices.ContainsFunc(words, isMinorUnitWord) {
			return fmt.Errorf("line %d: %s is a major unit, but %w", title.line, words[index], errMinorUnits)
		}
	}
	return nil
}

// CheckRowWithoutTotal fails if row can be a subtotal, or its amount can continue in the next cell. It compares no sums, so it
// needs no other row.
func (c *AmountColumn) CheckRowWithoutTotal(row Row) error {
	cells := row.record.cells
	if row.record.getStoredCell(c.FieldIndex).isFormula {
		return errors.New("the amount is a formula, which can add up other rows; paste its value")
	}
	if next := getCell(cells, c.FieldIndex+1); c.table.source.sheet == nil && len(next) == len("000") {
		if number := getCell(cells, c.FieldIndex) + "," + next; splitNumberPattern.MatchString(number) {
			return fmt.Errorf("%s is either one amount or two cells; remove the separator of thousands, or the second column", number)
		}
	}
	for index, cell := range cells {
		if index != c.FieldIndex && !c.table.isValue(cell) && hasTotalWord(cell) {
			return fmt.Errorf("the row is labelled as a total by %.40q; remove the row, or else column %s, which is not read",
				cell, formatColumnName(index))
		}
	}
	return nil
}

func hasTotalWord(cell string) bool {
	for word := range strings.FieldsFuncSeq(strings.ToLower(cell), func(character rune) bool { return !unicode.IsLetter(character) }) {
		if strings.HasSuffix(word, "total") || slices.Contains(totalWords, word) {
			return true
		}
	}
	return false
}
