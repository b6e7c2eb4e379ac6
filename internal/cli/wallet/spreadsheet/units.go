package spreadsheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"
)

// A file can state the unit of its amounts in their heading, in a title or a note, or in any other column.

const (
	currencyWordPattern = `(?i:currenc|ccy|w(?:ä|ae)hrung|valuta|valuutta|waluta|devise|divisa|moneda|moeda|валюта|通貨)`
	currencyAdvice      = "if it is not that of the amounts, remove it, or pass --currency-column with the right column or " + NoColumn
	// maxCurrencyBytes is the length of the longest name that parseCurrency accepts.
	maxCurrencyBytes = 12
	// maxStatementBytes bounds the cells that normalizeUnitStatement reads.
	maxStatementBytes = 48
)

var (
	currencyColumnPattern = regexp.MustCompile(currencyWordPattern)
	// titleCurrencyPattern has the code in one of its submatches.
	titleCurrencyPattern = regexp.MustCompile(`(?:` + currencyWordPattern + `\pL*\PL+|\b(?:in|en) )([A-Z]{3})\b|\(([A-Z]{3})\)`)
	camelCasePattern     = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
	scaleWords           = strings.Fields("k 000 000s thousand thousands tsd tausend teur keur million millions mio")
	// noteScaleWords are those of scaleWords that mean nothing else in a sentence.
	noteScaleWords = strings.Fields("000s thousands tsd tausend teur keur millions mio")
	currencyNames  = map[string]string{
		"euro": "EUR", "dollar": "$", "pound": "£", "sterling": "£", "yen": "JPY", "franken": "CHF", "franc": "CHF", "rupee": "₹",
		"yuan": "CNY", "renminbi": "CNY", "zloty": "PLN", "złoty": "PLN", "forint": "HUF", "ruble": "RUB", "rouble": "RUB",
	}
	// letterSymbols name a currency only in the heading of the amounts and as a whole cell, because they are also abbreviations.
	letterSymbols = map[string]string{
		"zł": "PLN", "Zł": "PLN", "kr": "kr", "Kr": "kr", "Kč": "CZK", "Ft": "HUF", "lei": "lei", "руб": "RUB", "грн": "UAH", "лв": "BGN",
	}
	// ambiguousCodes are also words, names or abbreviations. In a note they count only as a whole cell, or by titleCurrencyPattern.
	ambiguousCodes = strings.Fields("ALL AMD ANG BAM BOB CUP GEL MAD MOP PEN PHP RON SOS TOP TRY")
	// noteHeadingPattern matches the heading of a column in which a single cell can state a unit.
	noteHeadingPattern = regexp.MustCompile(`(?i)^$|note|comment|remark|memo|info|unit|scale|denomination|paid in|` +
		`einheit|bemerkung|notiz|hinweis`)
	// personalNamePattern matches capitalized words that are no plural of a unit, such as Yuan or Franc Sterling.
	personalNamePattern = regexp.MustCompile(`^(\p{Lu}\p{Ll}*[^\P{Ll}s] ?)+$`)
	// signerPattern matches a given name that is also a unit, within one cell.
	signerPattern      = regexp.MustCompile(`(?i:approved|prepared|checked|signed|reviewed|authori[sz]ed) by:? (Yuan|Franc|Sterling|Mio)\b`)
	titlePhrasePattern = regexp.MustCompile(`(?i)\b(in|en|amounts)\b`)
	// amountsPhrasePattern distinguishes "Amounts in EUR" from "Paid in EUR", which also fits cents.
	amountsPhrasePattern = regexp.MustCompile(`(?i)amount|value|figure|betr[aä]g|montant`)
	// fillerWords can accompany a unit in a text that only states it.
	fillerWords = strings.Fields("all amount amounts value values figures are is in of us paid pay alle betrag beträge montant montants en")
	// absentValuePattern matches a cell that states no currency.
	absentValuePattern = regexp.MustCompile(`(?i)\d|^(\PL*|n/?\.?a\.?|none|no|yes|same)$`)
)

// getCurrentCodes returns the codes of the currencies that are legal tender. Historic ones include many abbreviations.
var getCurrentCodes = sync.OnceValue(func() (codes []string) {
	for query := currency.Query(); query.Next(); {
		codes = append(codes, query.Unit().String())
	}
	return codes
})

// otherCurrency is an ignored column, as long as each of its filled cells is a currency.
type otherCurrency struct {
	fieldIndex int
	isNamed    bool // Its heading has a word for currency, so it stays one despite other text.
	isNotes    bool // It stays one too, because a single cell can state a unit.
	isFilled   bool
	checker    *currencyChecker
	err        error // Of the first foreign currency or unit.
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
		if err := checkCurrency(cmp.Or(c.currency.parseCurrency(word), letterSymbols[word])); err != nil {
			return err
		}
	}
	return nil
}

// checkNote fails if cells, which are a title, a note or a total, name a foreign currency or another unit than that of the format.
func (c *AmountColumn) checkNote(cells []string) error {
	text := signerPattern.ReplaceAllString(strings.Join(cells, "\t"), "")
	text = strings.ReplaceAll(text, "\t", " ")
	var names []string
	for _, match := range titleCurrencyPattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1]+match[2])
	}
	previous := ""
	for _, word := range headingWordPattern.FindAllString(text, -1) {
		lower, upper := strings.ToLower(word), strings.ToUpper(word)
		isCode := slices.Contains(getCurrentCodes(), upper) && (word == upper || previous == "in") &&
			(!slices.Contains(ambiguousCodes, upper) || (word == upper && slices.ContainsFunc(cells, func(cell string) bool {
				return trimCell(cell) == word
			})))
		_, codeErr := currency.ParseISO(word)
		switch {
		case slices.Contains(noteScaleWords, lower) ||
			(slices.Contains(scaleWords, lower) && (previous == "in" || c.currency.parseCurrency(previous) != "")):
			return fmt.Errorf("%q can scale the amounts; write them in full, and remove it", word)
		case c.format.Decimals > 0 && slices.Contains(minorUnitWords, lower) && previous != "per" &&
			(lower != minorUnit || previous == "in"):
			return fmt.Errorf("%q names minor units, but --decimals is %d; %s", word, c.format.Decimals, currencyAdvice)
		case isCode || codeErr != nil || currencyNames[lower] != "":
			names = append(names, word)
		}
		previous = lower
	}
	if err := c.checkStatedMajorUnit(text); err != nil {
		return err
	}
	for _, name := range names {
		if err := c.CheckCurrency(c.currency.parseCurrency(name)); err != nil {
			return fmt.Errorf("the word %.20q: %w; %s", name, err, currencyAdvice)
		}
	}
	return nil
}

// checkStatedMajorUnit fails if text only states that the amounts are in a currency, as "All amounts in EUR" does, and they are read
// as minor units.
func (c *AmountColumn) checkStatedMajorUnit(text string) error {
	text = strings.TrimSpace(text)
	statement := c.normalizeUnitStatement(text)
	if symbol, _ := utf8.DecodeLastRuneInString(text); statement == "" && unicode.Is(unicode.Sc, symbol) {
		statement = string(symbol)
	}
	if amountsPhrasePattern.MatchString(text) && !strings.Contains(statement, " ") {
		if err := c.checkMajorUnit(c.currency.parseCurrency(statement)); err != nil {
			return fmt.Errorf("%q: %w; %s", text, err, currencyAdvice)
		}
	}
	return nil
}

// DetectOtherCurrencies fails if the sheet's name or a title of table names another unit. It makes VisitRows fail if a note or a
// total does, and CheckRows if an ignored column does.
func (c *AmountColumn) DetectOtherCurrencies(table *Table) error {
	if !table.checksDisplay {
		return nil
	}
	for index := range table.fieldCount {
		if !slices.Contains(table.fieldIndexes, index) && !table.source.sheet.isColumnHidden(index) {
			heading := getCell(table.header.cells, index)
			c.otherCurrencies = append(c.otherCurrencies, &otherCurrency{
				fieldIndex: index, isNamed: currencyColumnPattern.MatchString(heading), isNotes: noteHeadingPattern.MatchString(heading),
			})
		}
	}
	if sheet := table.source.sheet; sheet != nil && !personalNamePattern.MatchString(sheet.name) {
		if err := c.checkNote([]string{c.normalizeUnitStatement(sheet.name)}); err != nil {
			return fmt.Errorf("the name of the sheet: %w", err)
		}
	}
	for _, title := range table.source.sample {
		if title.line >= table.header.line {
			break
		}
		if err := c.checkNote(title.cells); err != nil {
			return fmt.Errorf("line %d: %w", title.line, err)
		}
	}
	table.checkNote = c.checkNote
	return nil
}

// normalizeUnitStatement returns text in the form of a note if it only states a unit, as "usd" and "All amounts in cents" do.
// Otherwise it returns "".
func (c *AmountColumn) normalizeUnitStatement(text string) string {
	if len(text) > maxStatementBytes {
		return ""
	}
	var units []string
	for _, word := range headingWordPattern.FindAllString(text, -1) {
		switch lower, upper := strings.ToLower(word), strings.ToUpper(word); {
		case slices.Contains(fillerWords, lower):
		case slices.Contains(getCurrentCodes(), upper) && !slices.Contains(ambiguousCodes, upper):
			units = append(units, upper)
		case slices.Contains(noteScaleWords, lower), slices.Contains(scaleWords, lower) && word != text,
			slices.Contains(minorUnitWords, lower), currencyNames[strings.TrimSuffix(lower, "s")] != "":
			units = append(units, word)
		default:
			return ""
		}
	}
	return strings.Join(units, " ")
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
		other.isFilled = true
		isUnit, err := c.checkOtherCell(other, cell)
		if err != nil && other.err == nil {
			other.err = fmt.Errorf("line %d: column %s: %w", row.Line, row.table.describeField(other.fieldIndex), err)
		}
		// Neither n/a nor Euro shows that the column has something else than units.
		isNeutral := (absentValuePattern.MatchString(cell) && keepDigits(cell) == "") || c.normalizeUnitStatement(cell) != ""
		return !isUnit && !isNeutral && !other.isNamed && !other.isNotes
	})
}

// checkOtherCell reports whether cell states a unit, and fails if that is not the unit of the amounts.
func (c *AmountColumn) checkOtherCell(other *otherCurrency, cell string) (isUnit bool, err error) {
	// Until the last row, a column can prove to be something else, so it has a checker of its own.
	if other.checker == nil {
		other.checker = &currencyChecker{network: c.currency.network, acceptedNames: slices.Clone(c.currency.acceptedNames)}
	}
	// Bob is a name, and BOB a currency.
	name := letterSymbols[cell]
	if name == "" && (other.isNamed || cell == strings.ToUpper(cell)) {
		name = c.currency.parseCurrency(cell)
	}
	if name != "" {
		if err := other.checker.checkName(name); err != nil {
			return true, fmt.Errorf("%w; %s", err, currencyAdvice)
		}
		return true, nil
	}
	if other.isNamed && !absentValuePattern.MatchString(cell) {
		return false, fmt.Errorf("the currency %.20q is unknown; %s", cell, currencyAdvice)
	}
	statement := c.normalizeUnitStatement(cell)
	if statement == "" || (!other.isNotes && personalNamePattern.MatchString(cell)) {
		return false, nil
	}
	column := AmountColumn{format: c.format, currency: *other.checker}
	return true, column.checkNote([]string{statement})
}

// CheckRows makes the checks that need all rows.
func (c *AmountColumn) CheckRows() (err error) {
	for _, other := range c.otherCurrencies {
		heading := getCell(c.table.header.cells, other.fieldIndex)
		if !other.isFilled && titlePhrasePattern.MatchString(heading) { // A note beside the headings.
			if noteErr := c.checkNote([]string{heading}); noteErr != nil {
				other.err = fmt.Errorf("line %d: %w", c.table.header.line, noteErr)
			}
		}
		err = cmp.Or(err, other.err)
	}
	return cmp.Or(c.CheckSplitAmounts(), err, c.checkOtherAmounts())
}
