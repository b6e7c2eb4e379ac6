package spreadsheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A file can state the unit of its amounts in their heading, in a title, or in any other column.

const (
	currencyWordPattern = `(?i:currenc|ccy|w(?:ä|ae)hrung|valuta|valuutta|waluta|devise|divisa|moneda|moeda|валюта|通貨)`
	currencyAdvice      = "if it is not that of the amounts, remove it, or pass --currency-column with the right column or " + NoColumn
	// maxCurrencyBytes is the length of the longest name that parseCurrency accepts.
	maxCurrencyBytes = 12
)

var (
	currencyColumnPattern = regexp.MustCompile(currencyWordPattern)
	// titleCurrencyPattern has the code in one of its submatches.
	titleCurrencyPattern = regexp.MustCompile(`(?:` + currencyWordPattern + `\pL*\PL+|\b(?:in|en) )([A-Z]{3})\b|\(([A-Z]{3})\)`)
	camelCasePattern     = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
	scaleWords           = strings.Fields("k 000 000s thousand thousands tsd tausend teur keur million millions mio")
	currencyNames        = map[string]string{"euro": "EUR", "dollar": "$", "pound": "£", "yen": "JPY", "franken": "CHF"}
)

// otherCurrency is an ignored column, as long as each of its filled cells is a currency.
type otherCurrency struct {
	fieldIndex int
	isNamed    bool // Its heading has a word for currency, so other text in it proves nothing.
	checker    *currencyChecker
	err        error // Of the first foreign currency.
}

// parseCurrency returns the code or sign that word stands for, or "".
func (c *currencyChecker) parseCurrency(word string) string {
	if len(word) > maxCurrencyBytes {
		return ""
	}
	if c.isUnit(word) {
		return word
	}
	return currencyNames[strings.TrimSuffix(strings.ToLower(word[strings.LastIndexAny(word, " -")+1:]), "s")]
}

// checkHeading checks every unit that the heading of the amounts names.
func (c *AmountColumn) checkHeading(heading string, checksDisplay bool) error {
	words := headingWordPattern.FindAllString(camelCasePattern.ReplaceAllString(heading, "$1$3 $2$4"), -1)
	if unit, _ := parseAmountHeading(heading, c.currency.network.Code); !checksDisplay {
		words = []string{unit}
	}
	checkCurrency := c.checkMajorUnit
	if slices.ContainsFunc(words, func(word string) bool { return slices.Contains(minorUnitWords, strings.ToLower(word)) }) {
		if checkCurrency = c.CheckCurrency; c.format.Decimals > 0 {
			return fmt.Errorf("it names minor units, but --decimals is %d", c.format.Decimals)
		}
	}
	for _, word := range words {
		if slices.Contains(scaleWords, strings.ToLower(word)) {
			return fmt.Errorf("%q scales the amounts; write them in full, and remove it", word)
		}
		if err := checkCurrency(c.currency.parseCurrency(word)); err != nil {
			return err
		}
	}
	return nil
}

// DetectOtherCurrencies fails if a title of table names a foreign currency, and makes CheckRows fail if an ignored column does.
func (c *AmountColumn) DetectOtherCurrencies(table *Table) error {
	if !table.checksDisplay {
		return nil
	}
	for index := range table.fieldCount {
		if !slices.Contains(table.fieldIndexes, index) && !table.source.sheet.isColumnHidden(index) {
			isNamed := currencyColumnPattern.MatchString(getCell(table.header.cells, index))
			c.otherCurrencies = append(c.otherCurrencies, &otherCurrency{fieldIndex: index, isNamed: isNamed})
		}
	}
	for _, title := range table.source.sample {
		if title.line >= table.header.line {
			break
		}
		for _, match := range titleCurrencyPattern.FindAllStringSubmatch(strings.Join(title.cells, " "), -1) {
			if err := c.CheckCurrency(c.currency.parseCurrency(match[1] + match[2])); err != nil {
				return fmt.Errorf("line %d: %w; %s", title.line, err, currencyAdvice)
			}
		}
	}
	return nil
}

func (c *AmountColumn) recordOtherCurrencies(row Row) {
	if len(c.otherCurrencies) == 0 || !row.HasCell(row.table.isValue) {
		return
	}
	c.otherCurrencies = slices.DeleteFunc(c.otherCurrencies, func(other *otherCurrency) bool {
		cell := getCell(row.record.cells, other.fieldIndex)
		if cell == "" || cell == "-" {
			return false
		}
		name := c.currency.parseCurrency(cell)
		if name == "" || (!other.isNamed && cell != strings.ToUpper(cell)) { // Bob is a name, and BOB a currency.
			return !other.isNamed
		}
		// Until the last row, a column without such a heading can prove to be something else, so it has a checker of its own.
		if other.checker == nil {
			other.checker = &currencyChecker{network: c.currency.network, acceptedNames: slices.Clone(c.currency.acceptedNames)}
		}
		if err := other.checker.checkName(name); err != nil && other.err == nil {
			other.err = fmt.Errorf("line %d: column %s: %w; %s", row.Line, row.table.describeField(other.fieldIndex), err, currencyAdvice)
		}
		return false
	})
}

// CheckRows makes the checks that need all rows.
func (c *AmountColumn) CheckRows() (err error) {
	for _, other := range c.otherCurrencies {
		err = cmp.Or(err, other.err)
	}
	return cmp.Or(c.CheckSplitAmounts(), err)
}
