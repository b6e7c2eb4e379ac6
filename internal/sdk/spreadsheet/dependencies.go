package spreadsheet

import (
	"cmp"
	"encoding/hex"
	"encoding/xml"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// maxDependencyPasses bounds the passes over a workbook's formulas. If they do not suffice, a formulaSet has every formula.
const maxDependencyPasses = 8

var (
	// referencePattern matches a cell, a range, whole columns or whole rows. The submatches are the sheet, if any, and the cells.
	referencePattern = regexp.MustCompile(`(?:('(?:[^']|'')+'|[\pL\pN_.:]+)!)?` +
		`(\$?[A-Z]{1,3}\$?\d+(?::\$?[A-Z]{1,3}\$?\d+)?|\$?[A-Z]{1,3}:\$?[A-Z]{1,3}|\$?\d+:\$?\d+)`)
	namePattern = regexp.MustCompile(`[\pL_\\][\pL\pN_.\\]*`)
	// tableColumnPattern matches a reference to one column of a table. The submatches are the table and either form of the column.
	tableColumnPattern = regexp.MustCompile(`(` + namePattern.String() + `)\[(?:\[#This Row\],\[([^][']+)\]|([^][#']+))\]`)
	// lookupPattern matches the first three arguments of a lookup. The submatches are the range and the number of the result's column.
	lookupPattern = regexp.MustCompile(`\bVLOOKUP\([^,()"]+,([^,()"]+),(\d+)[,)]`)
	// computedReferencePattern matches the functions that can read any cell.
	computedReferencePattern = regexp.MustCompile(`\b(INDIRECT|OFFSET)\(`)
	// resizingPattern matches the functions that read their last range in the size of their first.
	resizingPattern = regexp.MustCompile(`\b(SUM|AVERAGE)IF\(`)
	// textOrTablePattern matches a text, or a reference that starts with the name of a table.
	textOrTablePattern = regexp.MustCompile(`"[^"]*"|` + namePattern.String() + `\[(?:[^][]|\[[^]]*\])*\]`)
)

// formula is that of cells, or else the definition of a name or a table.
type formula struct {
	text, name string
	sheetName  string // In lower case, as is name. It is empty for a defined name.
	cells      cellRange
	isArray    bool // It is an array formula or a data table.
}

// formulaSet has some formulas of a workbook, and all that depend on them. It can have more.
type formulaSet struct {
	columns  map[string]map[int]cellRange // By sheet name in lower case and by column index: the lines that enclose such cells.
	names    map[string]bool
	hasCells bool
	hasAll   bool
}

func (f *formulaSet) overlapsRange(sheetName string, cells cellRange) bool {
	for index, lines := range f.columns[sheetName] {
		if cells.firstIndex <= index && index <= cells.lastIndex && cells.firstLine <= lines.lastLine && lines.firstLine <= cells.lastLine {
			return true
		}
	}
	return f.hasAll
}

func (f *formulaSet) addFormula(added formula) {
	if f.hasCells = true; added.name != "" {
		f.names[added.name] = true
		return
	}
	if f.columns[added.sheetName] == nil {
		f.columns[added.sheetName] = map[int]cellRange{}
	}
	for index, columns := added.cells.firstIndex, f.columns[added.sheetName]; index <= added.cells.lastIndex; index++ {
		lines, isListed := columns[index]
		if !isListed {
			lines = added.cells
		}
		lines.firstLine, lines.lastLine = min(lines.firstLine, added.cells.firstLine), max(lines.lastLine, added.cells.lastLine)
		columns[index] = lines
	}
}

// canReadAnyCell reports whether text has a reference whose cells neither referencePattern nor a name describes, such as a
// range with a computed end.
func canReadAnyCell(text string) bool {
	hasSheetRange := false
	rest := referencePattern.ReplaceAllStringFunc(textOrTablePattern.ReplaceAllString(text, " "), func(reference string) string {
		sheetName, _, hasSheet := strings.Cut(reference, "!")
		hasSheetRange = hasSheetRange || (hasSheet && strings.Contains(sheetName, ":"))
		return " "
	})
	return hasSheetRange || strings.ContainsAny(rest, ":[") || computedReferencePattern.MatchString(text)
}

// findLargestExtent returns the largest numbers of further lines and columns among the references of text.
func findLargestExtent(text string) (lineCount, columnCount int) {
	for _, match := range referencePattern.FindAllStringSubmatch(text, -1) {
		if cells, err := parseRange(strings.ReplaceAll(match[2], "$", "")); err == nil {
			lineCount, columnCount = max(lineCount, cells.lastLine-cells.firstLine), max(columnCount, cells.lastIndex-cells.firstIndex)
		}
	}
	return lineCount, columnCount
}

// isReadBy reports whether candidate can read a member of f.
func (f *formulaSet) isReadBy(candidate formula) bool {
	if !f.hasCells {
		return f.hasAll
	}
	if canReadAnyCell(candidate.text) {
		return true
	}
	isMember := func(name string) bool { return f.names[name] }
	if len(f.names) > 0 && slices.ContainsFunc(namePattern.FindAllString(strings.ToLower(candidate.text), -1), isMember) {
		return true
	}
	var lineCount, columnCount int
	if resizingPattern.MatchString(candidate.text) {
		lineCount, columnCount = findLargestExtent(candidate.text)
	}
	lookup := lookupPattern.FindStringSubmatch(candidate.text)
	for _, match := range referencePattern.FindAllStringSubmatch(candidate.text, -1) {
		cells, err := parseRange(strings.ReplaceAll(match[2], "$", ""))
		if err != nil { // It is part of a name or of text.
			continue
		}
		cells.lastLine, cells.lastIndex = max(cells.lastLine, cells.firstLine+lineCount), max(cells.lastIndex, cells.firstIndex+columnCount)
		ranges := []cellRange{cells}
		// A lookup reads only its first column and that of its result.
		if lookup != nil && lookup[1] == match[0] && strings.Count(candidate.text, match[0]) == 1 && columnCount == 0 {
			number, _ := strconv.Atoi(lookup[2]) // A number that overflows becomes the largest one.
			resultIndex := cells.firstIndex + min(cells.lastIndex-cells.firstIndex, number-1)
			ranges = []cellRange{
				{cells.firstLine, cells.lastLine, cells.firstIndex, cells.firstIndex},
				{cells.firstLine, cells.lastLine, resultIndex, resultIndex},
			}
		}
		target := cmp.Or(strings.ToLower(strings.ReplaceAll(strings.Trim(match[1], "'"), "''", "'")), candidate.sheetName)
		for _, cells := range ranges {
			if strings.Count(match[2], "$") < 2*(1+strings.Count(match[2], ":")) { // A shared formula moves it for each of its cells.
				cells.lastLine += candidate.cells.lastLine - candidate.cells.firstLine
				cells.lastIndex += candidate.cells.lastIndex - candidate.cells.firstIndex
			}
			for sheetName := range f.columns {
				if (sheetName == target || target == "") && f.overlapsRange(sheetName, cells) {
					return true
				}
			}
		}
	}
	return false
}

// findDependents returns the set of the formulas that isSource accepts.
func findDependents(formulas []formula, isSource func(formula) bool) formulaSet {
	f := formulaSet{columns: map[string]map[int]cellRange{}, names: map[string]bool{}}
	formulas = slices.Clone(formulas)
	for pass := range maxDependencyPasses {
		formulaCount := len(formulas)
		formulas = slices.DeleteFunc(formulas, func(candidate formula) bool {
			isMember := (pass == 0 && isSource(candidate)) || f.isReadBy(candidate)
			if isMember {
				f.addFormula(candidate)
			}
			return isMember
		})
		if len(formulas) == formulaCount {
			return f
		}
	}
	return formulaSet{hasAll: true}
}

// classifyFormulas finds the volatile and the unsupported formulas, if one of sheets, which are decoded, has any formula.
func (w *workbook) classifyFormulas(sheets []*sheet) {
	if !slices.ContainsFunc(sheets, func(s *sheet) bool { return len(s.formulas) > 0 }) {
		return
	}
	formulas, err := w.listFormulas(sheets)
	if err != nil { // A damaged sheet that is not read can have any formula.
		w.volatileCells.hasAll, w.unsupportedCells.hasAll = true, true
		return
	}
	w.volatileCells = findDependents(formulas, func(candidate formula) bool { return volatilePattern.MatchString(candidate.text) })
	if w.isPending || w.volatileCells.hasCells || w.volatileCells.hasAll {
		w.unsupportedCells = findUnsupportedFormulas(formulas)
	}
}

// listFormulas returns those of all sheets, and takes them from sheets.
func (w *workbook) listFormulas(sheets []*sheet) (formulas []formula, _ error) {
	for _, defined := range w.DefinedNames {
		formulas = append(formulas, formula{text: defined.Formula, name: strings.ToLower(defined.Name)})
	}
	for _, entry := range w.Sheets {
		sheetName, partName := strings.ToLower(entry.Name), w.getTarget(entry.RelationshipID)
		formulas = append(formulas, w.listTables(sheetName, partName)...)
		if index := slices.IndexFunc(sheets, func(s *sheet) bool { return s.name == entry.Name }); index >= 0 {
			formulas, sheets[index].formulas = append(formulas, sheets[index].formulas...), nil
			continue
		}
		scanner := formulaScanner{sheetName: sheetName}
		if err := w.parts.decodePart(partName, scanner.visitElement); err != nil {
			return nil, err
		}
		formulas = append(formulas, scanner.formulas...)
	}
	replaceTableColumns(formulas)
	return formulas, nil
}

// buildColumnName returns a name for a table's column that namePattern matches as a whole.
func buildColumnName(tableName, heading string) string {
	return strings.ToLower(tableName) + `\` + hex.EncodeToString([]byte(strings.ToLower(heading)))
}

// replaceTableColumns makes each reference to one column of a table use the name that formulas define for it.
func replaceTableColumns(formulas []formula) {
	isDefined := map[string]bool{}
	for _, defined := range formulas {
		isDefined[defined.name] = true
	}
	for index := range formulas {
		if text := &formulas[index].text; strings.Contains(*text, "[") {
			*text = tableColumnPattern.ReplaceAllStringFunc(*text, func(reference string) string {
				match := tableColumnPattern.FindStringSubmatch(reference)
				if name := buildColumnName(match[1], match[2]+match[3]); isDefined[name] {
					return name
				}
				return reference
			})
		}
	}
}

// listTables returns the tables of a sheet and their columns, as names for their ranges.
func (w *workbook) listTables(sheetName, partName string) (tables []formula) {
	links, _ := w.parts.readRelationships(partName) // Most parts have none.
	for _, link := range links {
		var table struct {
			Name    string `xml:"displayName,attr"`
			Cells   string `xml:"ref,attr"`
			Columns []struct {
				Heading string `xml:"name,attr"`
			} `xml:"tableColumns>tableColumn"`
		}
		if link.Type != "table" || w.parts.unmarshalPart(link.Target, &table) != nil || table.Name == "" {
			continue
		}
		tables = append(tables, formula{text: table.Cells, name: strings.ToLower(table.Name), sheetName: sheetName})
		cells, err := parseRange(table.Cells)
		for offset := 0; err == nil && offset < len(table.Columns); offset++ {
			index := cells.firstIndex + offset
			tables = append(tables, formula{
				text: formatCellName(index, cells.firstLine) + ":" + formatCellName(index, cells.lastLine),
				name: buildColumnName(table.Name, table.Columns[offset].Heading), sheetName: sheetName,
			})
		}
	}
	return tables
}

// newCellFormula returns the formula with text in element, which the cell at index and line holds.
func newCellFormula(sheetName string, element xml.StartElement, text string, index, line int) formula {
	cells := cellRange{firstLine: line, lastLine: line, firstIndex: index, lastIndex: index}
	if name := getAttribute(element, "ref"); name != "" {
		if shared, err := parseRange(name); err == nil {
			cells = shared
		}
	}
	kind := getAttribute(element, "t")
	return formula{text: text, sheetName: sheetName, cells: cells, isArray: kind == "array" || kind == "dataTable"}
}

// formulaScanner lists the formulas of a sheet that is not read.
type formulaScanner struct {
	sheetName    string
	column, line int // Of the current cell, from 1.
	formulas     []formula
}

func (s *formulaScanner) visitElement(decoder *xml.Decoder, element xml.StartElement) (err error) {
	switch name := getAttribute(element, "r"); element.Name.Local {
	case "worksheet", "sheetData":
	case "row":
		if s.column, s.line = 0, s.line+1; name != "" {
			s.line, err = strconv.Atoi(name)
		}
	case "c":
		if s.column++; name != "" {
			s.column, s.line, err = excelize.CellNameToCoordinates(name)
		}
	case "f":
		text, err := readText(decoder)
		s.formulas = append(s.formulas, newCellFormula(s.sheetName, element, text, s.column-1, s.line))
		return err
	default:
		return decoder.Skip()
	}
	if err != nil {
		return err
	}
	return visitChildren(decoder, func(child xml.StartElement) error { return s.visitElement(decoder, child) })
}

// isVolatile reports whether a spreadsheet program may calculate any of cells whenever the workbook opens.
func (s *sheet) isVolatile(cells cellRange) bool {
	return s.book.volatileCells.overlapsRange(strings.ToLower(s.name), cells)
}
