package spreadsheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// A control total cannot show that a file is in another currency, so every text that can state one is searched.

const (
	currencyWordPattern = `currenc(?:y|ies)|ccy|w(?:ä|ae)hrung|valuta|valuutta|waluta|devise|divisa|moneda|moeda|валюта|通貨`
	currencyAdvice      = "if it is not that of the amounts, remove it, or pass --currency-column with the right column or " + NoColumn
	// maxStatementBytes bounds the cells of a row that can state a currency.
	maxStatementBytes = 48
)

var (
	wordPattern           = regexp.MustCompile(`[A-Z]*\p{Sc}|[\pL%]+|\d+`)
	camelCasePattern      = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
	currencyColumnPattern = regexp.MustCompile(`(?i)` + currencyWordPattern)
	// statementPattern matches a phrase that announces the unit of the amounts. The submatch is the rest of the sentence.
	statementPattern = regexp.MustCompile(`(?i)(?:\b(?:amounts?|values|sums|figures|betr[aä]ge?|montants?|import(?:es?|[io])|` +
		`bedragen|sume)(?: are| is)? (?:in|en|în) |(?:` + currencyWordPattern + `)(?::\t?|\t) *)(\pL[^\t.;]*)`)
	dollarPattern = regexp.MustCompile(`\bU\.?S\.?[ -](?i:cents?|dollars?)|\bU\.S\.D\b`)
	// unitEndPattern matches the text before a word that ends a cell as its unit.
	unitEndPattern = regexp.MustCompile(`[(\[\t,:–—-] *$`)
	// unitPositionPattern matches the text before a word that is in the position of a unit.
	unitPositionPattern = regexp.MustCompile(`(?i)(?:(?:^|\PL)(?:in|en|w|i|v|em|` + currencyWordPattern + `)\PL+)$`)
	// minorUnitPattern matches a cell that is a minor unit, or ends with one in the position of a unit.
	minorUnitPattern = regexp.MustCompile(`(?i)(?:^|[\t(]|\b[ie]n )(?:(?-i:[A-Z]{3}) )?(?:minor units|` +
		strings.Join(minorUnitWords[1:], "|") + `)(?:$|[\t).])`)
	// pageCodePattern matches the formatting codes of a page header.
	pageCodePattern = regexp.MustCompile(`&(?:"[^"]*"|K[[:xdigit:]+-]{6}|\d+|[A-Z])`)
	// properNamePattern matches the name of a signer or of a firm, which can also be a currency.
	properNamePattern = regexp.MustCompile(`(?i:approved|prepared|checked|signed|reviewed|authori[sz]ed) by:?\s+\pL+|` +
		`\p{Lu}\p{Ll}+,? (?:Ltd|LTD|Limited|LL[CP]|Inc|(?i:plc)|GmbH|AG|Oy|SARL)\b`)
	// absentValuePattern matches a cell that states no currency.
	absentValuePattern = regexp.MustCompile(`(?i)\d|^(\PL*|n/?\.?a\.?|none|no|yes|same)$`)
	nameHeadingPattern = regexp.MustCompile(`(?i)name|initials|payee|employee|beneficiary|recipient|supplier|vendor|` +
		`country|\bland\b|\bpays\b|language|salutation|anrede`)
	// noteHeadingPattern matches the heading of a column in which only some cells state a currency.
	noteHeadingPattern = regexp.MustCompile(`(?i)^$|note|comment|remark|memo|info|unit|einheit|bemerkung|notiz|hinweis`)

	// ambiguousNames are also words or abbreviations, as are the symbols of two ASCII letters.
	ambiguousNames = strings.Fields("all amd ang bam bob cup gel mad mop pen php ron sos top try eth " +
		"lei lev leva lira real rand won din crown sol sole dong taka lari dram som kip riel pula lek leu")
	// capitalCodes are those of ambiguousNames that are currencies if only they are written in capitals.
	capitalCodes = strings.Fields("GEL MAD PEN PHP RON TRY")
	// layoutWords follow "amounts in" without being a unit.
	layoutWords = strings.Fields("full total advance red bold italics brackets parentheses column this the unit units")
	// ambiguousLabels are also the names of teams and people, which label a row or a sheet.
	ambiguousLabels = strings.Fields("cad yuan franc sterling yen pound franken krone")
	// fillerWords can accompany a currency in a cell that only states it.
	fillerWords = strings.Fields("all amount amounts value values figures are is in of us swiss paid pay alle betrag beträge montants en")
	// minorUnitWords name the minor unit of any currency.
	minorUnitWords = strings.Fields("minor cent cents pence eurocent eurocents centime centimes centen centavos céntimos centimos " +
		"centesimi grosze groszy groszach rappen")
)

func isAmbiguousName(word string) bool {
	if word == "kr" || word == "lei" {
		return false
	}
	return (len(word) == 2 && utf8.RuneCountInString(word) == 2 && word[1] != '$') || slices.Contains(ambiguousNames, strings.ToLower(word))
}

func isAmbiguousLabel(word string) bool {
	return isAmbiguousName(word) || slices.Contains(ambiguousLabels, strings.ToLower(word))
}

// isCapitalized reports whether word is written as a person's name: Bob is one, and BOB is a currency.
func isCapitalized(word string) bool {
	return len(word) > 2 && word != strings.ToUpper(word) && word != strings.ToLower(word)
}

// isKnownName excludes the symbols of one letter, which are also initials and the names of columns.
func (c *CurrencyChecker) isKnownName(word string) bool {
	return (len(word) > 1 || word == "$") && resolveCurrency(word, c.Network.Code) != nil
}

func isMinorUnitWord(word string) bool { return slices.Contains(minorUnitWords, strings.ToLower(word)) }

// splitHeading returns the words of a heading, also of one such as amountInCents.
func splitHeading(heading string) []string {
	return wordPattern.FindAllString(camelCasePattern.ReplaceAllString(heading, "$1$3 $2$4"), -1)
}

// checkText fails if text, whose cells are separated by tabs, names another currency. An ambiguous name counts only in the position
// of a unit: after "in", alone in parentheses, or at the end of a cell after punctuation.
func (c *CurrencyChecker) checkText(text string) error {
	text = dollarPattern.ReplaceAllString(properNamePattern.ReplaceAllString(norm.NFKC.String(text), ""), "USD")
	if err := c.checkNames(text); err != nil {
		return fmt.Errorf("%w; %s", err, currencyAdvice)
	}
	text = "\t" + camelCasePattern.ReplaceAllString(text, "$1$3 $2$4") + "\t"
	for _, bounds := range wordPattern.FindAllStringIndex(text, -1) {
		before, word, after := text[max(0, bounds[0]-maxStatementBytes):bounds[0]], text[bounds[0]:bounds[1]], text[bounds[1]:]
		isOnlyNoun := !c.isKnownName(word) // It then counts as an ambiguous name.
		codes := getCurrencyNames().nouns[word]
		if isOnlyNoun && (codes == nil || utf8.RuneCountInString(word) < minNounRunes) {
			continue
		}
		endsPhrase := !strings.HasPrefix(after, " ") || word == strings.ToUpper(word)
		isEnclosed := unitEndPattern.MatchString(before) && strings.ContainsAny(strings.TrimPrefix(after, ".")[:1], ")]\t")
		isUnitPosition := (endsPhrase && unitPositionPattern.MatchString(before)) || (isEnclosed && !isCapitalized(word) && word != "all")
		isCode := slices.Contains(capitalCodes, word) && text != strings.ToUpper(text)
		if (isOnlyNoun || isAmbiguousName(word)) && !isUnitPosition && !isCode {
			continue
		}
		if !isOnlyNoun {
			codes = resolveCurrency(word, c.Network.Code)
		}
		if err := c.checkCodes(word, codes); err != nil {
			return fmt.Errorf("%w; %s", err, currencyAdvice)
		}
	}
	isOwnUnit := func(word string) bool { return isMinorUnitWord(word) || c.CheckName(word) == nil }
	for _, match := range statementPattern.FindAllStringSubmatch(text, -1) { // It also covers the names that no list has.
		words := wordPattern.FindAllString(match[1], -1)
		first := strings.ToLower(words[0])
		isLayout := slices.Contains(layoutWords, first) || getDateWords()[first] != 0
		if c.Network.Code != "" && !isLayout && !slices.ContainsFunc(words, isOwnUnit) {
			return fmt.Errorf("the currency is %.40q, but the network's is %s; %s", match[1], c.Network.Code, currencyAdvice)
		}
	}
	return nil
}

// getRecordText returns the cells of line, with the text that their number formats add, for checkText.
func getRecordText(line record) string {
	var text strings.Builder
	for index := range line.cells {
		text.WriteString(getDisplayedHeading(line, index) + "\t")
	}
	return text.String()
}

func getDisplayedHeading(line record, index int) string {
	if cell := line.getStoredCell(index); cell.kind == kindText && cell.value != "" && cell.style.changesText {
		return cell.style.layouts[len(cell.style.layouts)-1].encloseText(getCell(line.cells, index))
	}
	return getCell(line.cells, index)
}

// otherColumn is what the rows so far show about the currencies in a column that is not read.
type otherColumn struct {
	fieldIndex int
	isNamed    bool // Its heading has a word for currency.
	isNotes    bool
	hasNames   bool // Those of people, firms, countries or languages.
	lastCell   string
	hasOwnCode bool  // A cell is the currency of the amounts.
	nameErr    error // Of the first ambiguous name of another currency.
	textErr    error // Of the first cell with other text.
}

// CurrencySearch finds another currency in the parts of a table that are not read.
type CurrencySearch struct {
	checker *CurrencyChecker
	table   *Table
	columns []*otherColumn
	// isMajorUnit states that the amounts are read in major units, so that a text with a minor unit contradicts them.
	isMajorUnit bool
}

// StartSearch checks the name of the sheet, its page header, the titles of table and the heading of amounts.
func (c *CurrencyChecker) StartSearch(amounts *AmountColumn) (*CurrencySearch, error) {
	table, amountField := amounts.table, amounts.FieldIndex
	search := &CurrencySearch{checker: c, table: table, isMajorUnit: amounts.Format.Decimals > 0}
	for _, index := range table.listUnreadFields() {
		heading := getCell(table.header.cells, index)
		column := &otherColumn{
			fieldIndex: index, isNamed: currencyColumnPattern.MatchString(heading), isNotes: noteHeadingPattern.MatchString(heading),
			hasNames: nameHeadingPattern.MatchString(heading),
		}
		if index != amountField {
			search.columns = append(search.columns, column)
		}
	}
	if sheet := table.source.sheet; sheet != nil {
		name := sheet.name
		if isAmbiguousName(name) || (isAmbiguousLabel(name) && isCapitalized(name)) {
			name = ""
		}
		if err := c.checkText(name + "\t" + pageCodePattern.ReplaceAllString(sheet.pageText, "\t")); err != nil {
			return search, fmt.Errorf("the name or the page header of the sheet: %w", err)
		}
	}
	for _, title := range table.source.sample {
		if title.line >= table.header.line {
			break
		}
		if err := search.checkNote(getRecordText(title)); err != nil {
			return search, fmt.Errorf("line %d: %w", title.line, err)
		}
	}
	if err := c.checkText(getDisplayedHeading(table.header, amountField)); err != nil {
		return search, fmt.Errorf("line %d: %w", table.header.line, err)
	}
	return search, nil
}

func (s *CurrencySearch) checkNote(text string) error {
	return cmp.Or(s.checker.checkText(text), s.checkMinorUnit(text))
}

// checkMinorUnit finds a total that is the sum of a column of cents, written as major units.
func (s *CurrencySearch) checkMinorUnit(text string) error {
	if s.isMajorUnit && minorUnitPattern.MatchString(text) {
		return errMajorUnits
	}
	return nil
}

// CheckRow checks all the text of a note or a total, and otherwise the cells that only state a currency.
func (s *CurrencySearch) CheckRow(row Row) error {
	if !row.HasCell(s.table.isValue) {
		return s.checkNote(getRecordText(row.record))
	}
	for _, column := range s.columns {
		cell := getCell(row.record.cells, column.fieldIndex)
		if cell == "" || cell == column.lastCell {
			continue
		}
		if column.lastCell = cell; isMinorUnitWord(cell[strings.LastIndexByte(cell, ' ')+1:]) && s.checkMinorUnit(cell) != nil {
			return fmt.Errorf("column %s: %w", s.table.DescribeField(column.fieldIndex), errMajorUnits)
		}
		if err := s.checkCell(column, cell, row.Line); err != nil {
			return fmt.Errorf("column %s: %w; %s", s.table.DescribeField(column.fieldIndex), err, currencyAdvice)
		}
	}
	return nil
}

// parseStatement returns the currency that cell states, or "" if it has other content.
func (c *CurrencyChecker) parseStatement(cell string) (name string) {
	if len(cell) > maxStatementBytes || keepDigits(cell) != "" {
		return ""
	}
	isSeparator := func(character rune) bool { return strings.ContainsRune(" .,:()[]", character) }
	for word := range strings.FieldsFuncSeq(cell, isSeparator) {
		switch {
		case word != cell && (slices.Contains(fillerWords, strings.ToLower(word)) || isMinorUnitWord(word)):
		case name == "" && c.isKnownName(word):
			name = word
		case len(name) > 2 && name == strings.ToUpper(name) && !isAmbiguousLabel(name) && strings.HasPrefix(cell, name) &&
			!strings.EqualFold(name, c.Network.Code):
			return name // As in "USD (wire)".
		default:
			return ""
		}
	}
	return name
}

func (s *CurrencySearch) checkCell(column *otherColumn, cell string, line int) error {
	locateError := func(err error) error {
		return fmt.Errorf("line %d: column %s: %w; %s", line, s.table.DescribeField(column.fieldIndex), err, currencyAdvice)
	}
	if codes := getCurrencyNames().resolveCell(cell); codes != nil && !s.checker.isKnownName(cell) {
		column.hasOwnCode = true
		return s.checker.checkCodes(cell, codes)
	}
	name := s.checker.parseStatement(cell)
	isText := name == "" || name == "all" || name == "ft" || (isCapitalized(name) && (column.hasNames || isAmbiguousName(name))) ||
		(column.hasNames && isAmbiguousLabel(name))
	switch {
	case name != "" && (column.isNamed || (column.isNotes && !isAmbiguousName(name)) || (name != cell && !isCapitalized(name) && !isText)):
		column.hasOwnCode = true
		return s.checker.CheckName(name)
	case isText && (column.textErr != nil || absentValuePattern.MatchString(cell)):
	case isText && column.isNamed:
		return fmt.Errorf("the currency %.20q is unknown", cell)
	case isText:
		column.textErr = locateError(fmt.Errorf("the currency %.20q is unknown", cell))
	case isAmbiguousLabel(name):
		checker := *s.checker // The column can still prove to have other content.
		if err := checker.CheckName(name); err != nil && column.nameErr == nil {
			column.nameErr = locateError(err)
		}
	default:
		column.hasOwnCode = true
		return s.checker.CheckName(name)
	}
	return nil
}

// Finish makes the checks that need all rows.
func (s *CurrencySearch) Finish() (err error) {
	for _, column := range s.columns {
		switch {
		case column.lastCell == "": // The heading is a note beside the table.
			heading := getDisplayedHeading(s.table.header, column.fieldIndex)
			if s.checker.parseStatement(heading) == "" && !statementPattern.MatchString(heading) {
				continue
			}
			if noteErr := s.checkNote(heading); noteErr != nil {
				err = cmp.Or(err, fmt.Errorf("line %d: %w", s.table.header.line, noteErr))
			}
		case column.hasOwnCode && !column.isNotes:
			err = cmp.Or(err, column.nameErr, column.textErr)
		case column.hasOwnCode || column.textErr == nil:
			err = cmp.Or(err, column.nameErr)
		}
	}
	return err
}
