package spreadsheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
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
	statementPattern = regexp.MustCompile(`(?i)(?:(?:amounts|figures|beträge|montants|import(?:es|i)|bedragen)(?: are)? (?:in|en) |` +
		`(?:` + currencyWordPattern + `)(?::\t?|\t) *)(\pL[^\t.;]*)`)
	// unitPositionPattern matches the text before a word that is in the position of a unit.
	unitPositionPattern = regexp.MustCompile(`(?i)(?:(?:^|\PL)(?:in|en|w|i|v|em|` + currencyWordPattern + `)\PL+)$`)
	// pageCodePattern matches the formatting codes of a page header.
	pageCodePattern = regexp.MustCompile(`&(?:"[^"]*"|K[[:xdigit:]+-]{6}|\d+|[A-Z])`)
	// signerPattern matches a given name that can also be a currency.
	signerPattern = regexp.MustCompile(`(?i:approved|prepared|checked|signed|reviewed|authori[sz]ed) by:?\s+\pL+`)
	// absentValuePattern matches a cell that states no currency.
	absentValuePattern = regexp.MustCompile(`(?i)\d|^(\PL*|n/?\.?a\.?|none|no|yes|same)$`)
	codePattern        = regexp.MustCompile(`^[A-Z]{3,5}$`)
	// noteHeadingPattern matches the heading of a column without personal names.
	noteHeadingPattern = regexp.MustCompile(`(?i)^$|note|comment|remark|memo|info|unit|asset|denomination|einheit|bemerkung|notiz|hinweis`)

	// ambiguousNames are also words or abbreviations, as are the symbols of two ASCII letters.
	ambiguousNames = strings.Fields("all amd ang bam bob cup gel mad mop pen php ron sos top try eth lei lev leva lira real rand won din")
	// ambiguousLabels are also the names of teams and people, which label a row or a sheet.
	ambiguousLabels = strings.Fields("cad yuan franc sterling yen pound franken krone")
	// fillerWords can accompany a currency in a cell that only states it.
	fillerWords = strings.Fields("all amount amounts value values figures are is in of us swiss paid pay alle betrag beträge montants en")
	// minorUnitWords name the minor unit of any currency.
	minorUnitWords = strings.Fields("minor cent cents pence eurocent eurocents centime centimes centen centavos céntimos centimos " +
		"centesimi grosze groszy groszach rappen")
)

func isAmbiguousName(word string) bool {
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
// of a unit: after "in", alone in parentheses, or as a whole cell.
func (c *CurrencyChecker) checkText(text string) error {
	text = "\t" + signerPattern.ReplaceAllString(text, "") + "\t"
	for _, bounds := range wordPattern.FindAllStringIndex(text, -1) {
		before, word, after := text[max(0, bounds[0]-maxStatementBytes):bounds[0]], text[bounds[0]:bounds[1]], text[bounds[1]:]
		if !c.isKnownName(word) {
			continue
		}
		endsPhrase := !strings.HasPrefix(after, " ") || word == strings.ToUpper(word)
		isEnclosed := strings.ContainsAny(before[len(before)-1:], "([\t") && strings.ContainsAny(strings.TrimPrefix(after, ".")[:1], ")]\t")
		isUnitPosition := (endsPhrase && unitPositionPattern.MatchString(before)) || (isEnclosed && !isCapitalized(word) && word != "all")
		if isAmbiguousName(word) && !isUnitPosition {
			continue
		}
		if err := c.CheckName(word); err != nil {
			return fmt.Errorf("%w; %s", err, currencyAdvice)
		}
	}
	isOwnUnit := func(word string) bool { return isMinorUnitWord(word) || c.CheckName(word) == nil }
	for _, match := range statementPattern.FindAllStringSubmatch(text, -1) { // It also covers the names that no list has.
		if c.Network.Code != "" && !slices.ContainsFunc(wordPattern.FindAllString(match[1], -1), isOwnUnit) {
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
	lastCell   string
	hasText    bool  // A cell is neither a currency nor a code.
	hasOwnCode bool  // A cell is the currency of the amounts.
	nameErr    error // Of the first ambiguous name of another currency.
	codeErr    error // Of the first unknown code.
}

// CurrencySearch finds another currency in the parts of a table that are not read.
type CurrencySearch struct {
	checker *CurrencyChecker
	table   *Table
	columns []*otherColumn
}

// StartSearch checks the name of the sheet, its page header and the titles of table. amountField is the field with the amounts.
func (c *CurrencyChecker) StartSearch(table *Table, amountField int) (*CurrencySearch, error) {
	search := &CurrencySearch{checker: c, table: table}
	for _, index := range table.listUnreadFields() {
		if heading := getCell(table.header.cells, index); index != amountField {
			search.columns = append(search.columns, &otherColumn{
				fieldIndex: index, isNamed: currencyColumnPattern.MatchString(heading), isNotes: noteHeadingPattern.MatchString(heading),
			})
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
		if err := c.checkText(getRecordText(title)); err != nil {
			return search, fmt.Errorf("line %d: %w", title.line, err)
		}
	}
	return search, nil
}

// CheckMinorUnits fails if a title names a currency but no minor unit. It is for a table of minor units without a control total.
func (s *CurrencySearch) CheckMinorUnits() error {
	for _, title := range s.table.source.sample {
		words := wordPattern.FindAllString(getRecordText(title), -1)
		index := slices.IndexFunc(words, func(word string) bool { return s.checker.isKnownName(word) && !isAmbiguousName(word) })
		if title.line < s.table.header.line && index >= 0 && !slices.ContainsFunc(words, isMinorUnitWord) {
			return fmt.Errorf("line %d: %s is a major unit, but %w", title.line, words[index], errMinorUnits)
		}
	}
	return nil
}

// CheckRow checks all the text of a note or a total, and otherwise the cells that only state a currency.
func (s *CurrencySearch) CheckRow(row Row) error {
	if !row.HasCell(s.table.isValue) {
		return s.checker.checkText(getRecordText(row.record))
	}
	for _, column := range s.columns {
		cell := getCell(row.record.cells, column.fieldIndex)
		if cell == "" || cell == column.lastCell {
			continue
		}
		column.lastCell = cell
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
	name := s.checker.parseStatement(cell)
	switch {
	case name == "" && column.isNamed && !absentValuePattern.MatchString(cell):
		return fmt.Errorf("the currency %.20q is unknown", cell)
	case name == "" && column.hasText:
	case name == "" && codePattern.MatchString(cell):
		if column.codeErr == nil {
			column.codeErr = locateError(fmt.Errorf("the currency %.20q is unknown", cell))
		}
	case name == "":
		column.hasText = !absentValuePattern.MatchString(cell)
	case column.isNamed || (column.isNotes && !isAmbiguousName(name)) || (name != cell && !isCapitalized(name)):
		column.hasOwnCode = true
		return s.checker.CheckName(name)
	case isAmbiguousLabel(name) && (isCapitalized(name) || name == "all" || name == "ft"):
		column.hasText = true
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
			if noteErr := s.checker.checkText(heading); noteErr != nil {
				err = cmp.Or(err, fmt.Errorf("line %d: %w", s.table.header.line, noteErr))
			}
		case column.hasOwnCode:
			err = cmp.Or(err, column.nameErr, column.codeErr)
		case !column.hasText:
			err = cmp.Or(err, column.nameErr)
		}
	}
	return err
}
