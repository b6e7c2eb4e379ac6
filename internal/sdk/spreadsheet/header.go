package spreadsheet

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// NoColumn is the Column.Selection that leaves an optional column absent.
const NoColumn = "none"

// numberLikePattern matches a number with its sign or currency, an uncalculated formula, and a spreadsheet's error.
var numberLikePattern = regexp.MustCompile(`^[=#]|^\D{0,4}\d[\d.,'’\pZ]*\D{0,4}$`)

// Column describes a column that a header can name.
type Column struct {
	Names      []string // In the form of NormalizeName. Errors use the first.
	IsRequired bool
	// IsAmount states that an AmountColumn reads the column. In a workbook, Row.Cells then has the cell's unchecked value.
	IsAmount bool
	// IsChosenByTotal states that Table.FindTotalReadings selects the field of the amounts. The heading only helps to find the header.
	IsChosenByTotal bool
	// CanBeHidden states that the column is only checked, so that it need not be displayed.
	CanBeHidden bool
	// IsSynonym, if not nil, accepts other headings.
	IsSynonym func(heading string) bool
	// IsRival, if not nil, accepts further headings that never select the column, but whose values a person could take for its.
	IsRival func(heading string) bool
	// IsValue, if not nil, recognizes text that only this column's cells resemble. It excludes headings with other content, and
	// reveals rows that are above the header, on another sheet or inside a quoted cell.
	IsValue func(cell string) bool
	// Selection, if not empty, overrides the headings above. It is a heading, a column's letters, or NoColumn.
	Selection string
	// FlagName is the flag that sets Selection, if there is one.
	FlagName string
}

// NormalizeName returns the letters and digits of name in lower case.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func (c Column) isName(heading string) bool { return slices.Contains(c.Names, NormalizeName(heading)) }

func (c Column) matchesHeading(heading string) bool {
	return c.isName(heading) || (c.IsSynonym != nil && c.IsSynonym(heading))
}

// hasValue reports whether the cell of row at fieldIndex could be a value of c.
func (c Column) hasValue(row record, fieldIndex int) bool {
	switch {
	case c.IsValue != nil:
		return c.IsValue(getCell(row.cells, fieldIndex))
	case c.IsAmount:
		return row.hasNumber(fieldIndex)
	}
	return getCell(row.cells, fieldIndex) != ""
}

func (c Column) isOmitted() bool { return c.Selection == NoColumn && !c.IsRequired && !c.IsAmount }

func (c Column) getAdvice() string {
	if c.FlagName == "" {
		return "rename the columns, and delete those that are not needed"
	}
	return "pass the heading or the letter of the right column as " + c.FlagName
}

// findSelectedFields returns the indexes of the headings that equal c.Selection, or else of the column with those letters,
// unless its cell is empty or a number.
func (c Column) findSelectedFields(header record) (indexes []int) {
	if c.isOmitted() {
		return nil
	}
	for index, heading := range header.cells {
		if strings.EqualFold(strings.Join(strings.Fields(trimCell(heading)), " "), strings.Join(strings.Fields(c.Selection), " ")) {
			indexes = append(indexes, index)
		}
	}
	for index, heading := range header.cells {
		if len(indexes) == 0 && formatColumnName(index) == c.Selection && isFilled(heading) && !header.hasNumber(index) {
			return []int{index}
		}
	}
	return indexes
}

// findFields returns the indexes of the cells of the sample's line lineIndex that name c. The first is read, and the others
// are its rivals. So their order never decides between two different values.
func (c Column) findFields(from source, lineIndex int) (indexes []int) {
	header := from.sample[lineIndex]
	if c.Selection != "" {
		return c.findSelectedFields(header)
	}
	const rankVisible, rankName, rankHasValues = 1, 2, 4
	ranks := map[int]int{}
	for index, heading := range header.cells {
		if !c.matchesHeading(heading) {
			continue
		}
		indexes = append(indexes, index)
		if !from.sheet.isColumnHidden(index) {
			ranks[index] += rankVisible
		}
		if c.isName(heading) {
			ranks[index] += rankName
		}
		if c.IsValue != nil && slices.ContainsFunc(from.sample[lineIndex+1:], func(row record) bool { return c.hasValue(row, index) }) {
			ranks[index] += rankHasValues
		}
	}
	if len(indexes) == 0 && c.IsValue != nil && c.IsRival != nil {
		return c.findFieldsByValue(from, lineIndex)
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return ranks[b] - ranks[a] })
	return indexes
}

// findFieldsByValue returns the fields with an unknown heading above a value of c, if the line lineIndex has only text.
func (c Column) findFieldsByValue(from source, lineIndex int) (indexes []int) {
	header, laterLines := from.sample[lineIndex], from.sample[lineIndex+1:]
	rowIndex := slices.IndexFunc(laterLines, func(line record) bool { return slices.ContainsFunc(line.cells, isFilled) })
	if rowIndex < 0 || !laterLines[rowIndex].resemblesRow(c.IsValue) {
		return nil
	}
	for index, heading := range header.cells {
		if header.hasNumber(index) || c.IsValue(heading) {
			return nil
		}
		if isFilled(heading) && c.IsRival(heading) && c.hasValue(laterLines[rowIndex], index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// headerCandidate is a line of a source, matched against the columns.
type headerCandidate struct {
	Table
	lineIndex      int      // In the source's sample.
	matches        [][]int  // By Column: the result of findFields.
	missingColumns []Column // Those that are required or selected, and that the line does not name.
	lacksAmount    bool     // It has no known heading for the column with IsChosenByTotal.
}

// computeRank is 0 for a line that names all columns, and higher for a worse one.
func (c *headerCandidate) computeRank() int {
	rank := 4 * len(c.missingColumns)
	if c.lacksAmount {
		rank++
		if !slices.ContainsFunc(c.source.sample, func(line record) bool { return line.resemblesRow(c.isValue) }) {
			rank++
		}
	}
	return rank
}

func matchHeader(from source, lineIndex int, columns []Column) *headerCandidate {
	header := from.sample[lineIndex]
	candidate := &headerCandidate{Table: Table{source: from, header: header, columns: columns, isValue: isDigits}, lineIndex: lineIndex}
	for _, column := range columns {
		indexes := column.findFields(from, lineIndex)
		if column.IsValue != nil {
			candidate.isValue = column.IsValue
			indexes = slices.DeleteFunc(indexes, func(index int) bool { return column.hasValue(header, index) }) // A row is no header.
		}
		candidate.matches = append(candidate.matches, indexes)
		if len(indexes) == 0 {
			indexes, candidate.lacksAmount = []int{-1}, candidate.lacksAmount || column.IsChosenByTotal
			if column.IsRequired || (column.Selection != "" && !column.isOmitted()) {
				candidate.missingColumns = append(candidate.missingColumns, column)
			}
		}
		candidate.fieldIndexes = append(candidate.fieldIndexes, indexes[0])
	}
	for index, heading := range header.cells {
		if isFilled(heading) || from.sheet != nil { // No delimiter can shift the cells of a sheet.
			candidate.fieldCount = index + 1
		}
	}
	return candidate
}

// findHeader returns the first line of from with the best rank, or nil if from is empty. A title such as "To: Accounts" can have
// the rank of a header without a known heading for the amounts, so among such lines the last above the rows wins.
func findHeader(from source, columns []Column) (best *headerCandidate) {
	isAboveRows := true
	for lineIndex := range min(len(from.sample), maxTitleLines+1) {
		candidate := matchHeader(from, lineIndex, columns)
		isAboveRows = isAboveRows && !candidate.header.resemblesRow(candidate.isValue)
		rank := candidate.computeRank()
		if best == nil || rank < best.computeRank() || (rank == 1 && best.computeRank() == 1 && isAboveRows) {
			best = candidate
		}
	}
	return best
}

func findTable(sources []source, columns []Column) (*Table, error) {
	var candidates []*headerCandidate
	for _, from := range sources {
		if candidate := findHeader(from, columns); candidate != nil {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) == 0 {
		return nil, errors.New("no header: the file is empty")
	}
	slices.SortStableFunc(candidates, func(a, b *headerCandidate) int {
		return cmp.Or(a.computeRank()-b.computeRank(), b.fieldCount-a.fieldCount)
	})
	best := candidates[0]
	if len(best.missingColumns) > 0 {
		if len(candidates) > 1 && best.source.sheet != nil {
			return nil, fmt.Errorf("sheet %.40q: %w; for another sheet pass --sheet",
				best.source.sheet.name, best.describeMissingColumns())
		}
		return nil, best.describeMissingColumns()
	}
	if sheet := best.source.sheet; sheet != nil {
		for _, other := range candidates[1:] {
			if other.computeRank() == 0 || other.hasRows() {
				return nil, fmt.Errorf("the sheets %.40q and %.40q both look like the table to read; select one with --sheet",
					sheet.name, other.source.sheet.name)
			}
		}
		sheet.spreadHeadings(best.header)
	}
	best.rivals, best.amountFields = best.listRivals(), best.listUnreadFields()
	isSelectedAmount := func(column Column) bool { return column.IsChosenByTotal && column.Selection != "" }
	if index := slices.IndexFunc(columns, isSelectedAmount); index >= 0 {
		best.amountFields = best.matches[index]
	}
	return &best.Table, cmp.Or(best.checkFields(), best.checkTitles())
}

// hasRows reports whether any line of the candidate's sheet resembles a row, whatever its headings are.
func (c *headerCandidate) hasRows() bool {
	mayBeValue := func(cell string) bool { return c.isValue(cell) || strings.HasPrefix(cell, "=") } // An uncalculated formula.
	for row := range c.source.sheet.readRecords(0) {
		if row.resemblesRow(mayBeValue) {
			return true
		}
	}
	return false
}

// resemblesRow reports whether r has a cell that isValue accepts, and a number in another.
func (r record) resemblesRow(isValue func(string) bool) bool {
	valueIndex := slices.IndexFunc(r.cells, func(cell string) bool { return isValue(trimCell(cell)) })
	for index := range r.cells {
		if valueIndex >= 0 && index != valueIndex && r.hasNumber(index) {
			return true
		}
	}
	return false
}

func (c *headerCandidate) describeMissingColumns() error {
	column, headings := c.missingColumns[0], c.header.cells[:min(c.fieldCount, maxReportedErrors)]
	switch isHeader := slices.Max(c.fieldIndexes) >= 0 && !c.header.resemblesRow(c.isValue); {
	case isHeader && column.Selection != "":
		return fmt.Errorf("line %d: %s is %.40q, expected a column's letter or one of %.40q",
			c.header.line, column.FlagName, column.Selection, headings)
	case isHeader:
		return fmt.Errorf("line %d: the header has no %s column among %.40q; %s",
			c.header.line, column.Names[0], headings, column.getAdvice())
	}
	var names, flagNames []string
	for _, column := range c.columns {
		if column.IsRequired {
			names, flagNames = append(names, cmp.Or(column.Selection, column.Names[0])), append(flagNames, column.FlagName)
		}
	}
	advice := "add it, or move it above the rows"
	if column.FlagName != "" {
		advice += ", or pass its headings as " + strings.Join(flagNames, " and ")
	}
	return fmt.Errorf("no header with the columns %s in the first %d lines; %s", strings.Join(names, " and "), maxTitleLines+1, advice)
}

// checkFields fails if the header or a column that is read is not displayed, or if two columns are one field.
func (c *headerCandidate) checkFields() error {
	if c.header.err != nil {
		return fmt.Errorf("line %d: %w", c.header.line, c.header.err)
	}
	for index, column := range c.columns {
		fieldIndex := c.fieldIndexes[index]
		if fieldIndex < 0 || (column.IsChosenByTotal && column.Selection == "") {
			continue
		}
		if firstIndex := slices.Index(c.fieldIndexes, fieldIndex); firstIndex < index {
			return fmt.Errorf("%s is both the %s and the %s column; %s",
				c.DescribeField(fieldIndex), c.columns[firstIndex].Names[0], column.Names[0], column.getAdvice())
		}
		// Letters that were meant for another layout can select a column of references, which are often numbers.
		heading := getCell(c.header.cells, fieldIndex)
		if column.IsAmount && column.Selection == formatColumnName(fieldIndex) &&
			slices.ContainsFunc(c.columns, func(other Column) bool { return !other.IsAmount && other.isName(heading) }) {
			return fmt.Errorf("%s selects %s, whose heading names another column; omit the flag, or pass a heading instead of the letter",
				column.FlagName, c.DescribeField(fieldIndex))
		}
		if column.Selection == "" && !column.CanBeHidden && c.source.sheet.isColumnHidden(fieldIndex) {
			return fmt.Errorf("the %s column %s is hidden; unhide it, or %s",
				column.Names[0], c.DescribeField(fieldIndex), column.getAdvice())
		}
	}
	return nil
}

// checkTitles fails if a line above the header resembles a row.
func (c *headerCandidate) checkTitles() error {
	for _, title := range c.source.sample[:c.lineIndex] {
		var cells []string
		for index, column := range c.columns {
			if column.IsRequired || column.IsChosenByTotal {
				cells = append(cells, getCell(title.cells, c.fieldIndexes[index]))
			}
		}
		if title.resemblesRow(c.isValue) || (!slices.Contains(cells, "") && slices.ContainsFunc(cells, c.isValue)) {
			return fmt.Errorf("line %d is a row, but the header is below it on line %d; move the header to the top",
				title.line, c.header.line)
		}
	}
	return nil
}
