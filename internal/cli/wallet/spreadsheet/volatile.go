package spreadsheet

import (
	"cmp"
	"encoding/xml"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// maxDependencyPasses bounds the passes over a workbook's formulas. If they do not suffice, every formula counts as volatile.
const maxDependencyPasses = 8

var (
	// referencePattern matches a cell, a range, whole columns or whole rows. The submatches are the sheet, if any, and the cells.
	referencePattern = regexp.MustCompile(`(?:('(?:[^']|'')+'|[\pL\pN_.:]+)!)?` +
		`(\$?[A-Z]{1,3}\$?\d+(?::\$?[A-Z]{1,3}\$?\d+)?|\$?[A-Z]{1,3}:\$?[A-Z]{1,3}|\$?\d+:\$?\d+)`)
	namePattern = regexp.MustCompile(`[\pL_\\][\pL\pN_.\\]*`)
	// computedReferencePattern matches the functions that can read any cell.
	computedReferencePattern = regexp.MustCompile(`\b(INDIRECT|OFFSET)\(`)
)

// formula is that of cells, or else the definition of a name or a table.
type formula struct {
	text, name string
	sheetName  string // In lower case, as is name. It is empty for a defined name.
	cells      cellRange
}

// volatileSet has what a spreadsheet program calculates whenever the workbook opens: the formulas with a function such as TODAY, and
// those that depend on one. It can have more.
type volatileSet struct {
	columns  map[string]map[int]cellRange // By sheet name in lower case and by column index: the lines that enclose such cells.
	names    map[string]bool
	hasCells bool
	hasAll   bool
}

func (v *volatileSet) overlapsRange(sheetName string, cells cellRange) bool {
	for index, lines := range v.columns[sheetName] {
		if cells.firstIndex <= index && index <= cells.lastIndex && cells.firstLine <= lines.lastLine && lines.firstLine <= cells.lastLine {
			return true
		}
	}
	return v.hasAll
}

func (v *volatileSet) addFormula(added formula) {
	if v.hasCells = true; added.name != "" {
		v.names[added.name] = true
		return
	}
	if v.columns[added.sheetName] == nil {
		v.columns[added.sheetName] = map[int]cellRange{}
	}
	for index, columns := added.cells.firstIndex, v.columns[added.sheetName]; index <= added.cells.lastIndex; index++ {
		lines, isListed := columns[index]
		if !isListed {
			lines = added.cells
		}
		lines.firstLine, lines.lastLine = min(lines.firstLine, added.cells.firstLine), max(lines.lastLine, added.cells.lastLine)
		columns[index] = lines
	}
}

// isVolatile reports whether candidate has a volatile function, or can read a member of v.
func (v *volatileSet) isVolatile(candidate formula) bool {
	if volatilePattern.MatchString(candidate.text) || (v.hasCells && computedReferencePattern.MatchString(candidate.text)) {
		return true
	}
	isVolatileName := func(name string) bool { return v.names[name] }
	if len(v.names) > 0 && slices.ContainsFunc(namePattern.FindAllString(strings.ToLower(candidate.text), -1), isVolatileName) {
		return true
	}
	for _, match := range referencePattern.FindAllStringSubmatch(candidate.text, -1) {
		cells, err := parseRange(strings.ReplaceAll(match[2], "$", ""))
		if err != nil { // It is part of a name or of text.
			continue
		}
		if strings.Count(match[2], "$") < 2*(1+strings.Count(match[2], ":")) { // A shared formula moves it for each of its cells.
			cells.lastLine += candidate.cells.lastLine - candidate.cells.firstLine
			cells.lastIndex += candidate.cells.lastIndex - candidate.cells.firstIndex
		}
		target := cmp.Or(strings.ToLower(strings.ReplaceAll(strings.Trim(match[1], "'"), "''", "'")), candidate.sheetName)
		for sheetName := range v.columns {
			if (sheetName == target || target == "" || strings.Contains(target, ":")) && v.overlapsRange(sheetName, cells) {
				return true
			}
		}
	}
	return false
}

func newVolatileSet(formulas []formula) volatileSet {
	v := volatileSet{columns: map[string]map[int]cellRange{}, names: map[string]bool{}}
	for range maxDependencyPasses {
		formulaCount := len(formulas)
		formulas = slices.DeleteFunc(formulas, func(candidate formula) bool {
			isVolatile := v.isVolatile(candidate)
			if isVolatile {
				v.addFormula(candidate)
			}
			return isVolatile
		})
		if len(formulas) == formulaCount {
			return v
		}
	}
	return volatileSet{hasAll: true}
}

// findVolatileCells returns the empty set unless one of sheets, which are decoded, has a formula.
func (w *workbook) findVolatileCells(sheets []*sheet) volatileSet {
	if !slices.ContainsFunc(sheets, func(s *sheet) bool { return len(s.formulas) > 0 }) {
		return volatileSet{}
	}
	var formulas []formula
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
			return volatileSet{hasAll: true}
		}
		formulas = append(formulas, scanner.formulas...)
	}
	if !slices.ContainsFunc(formulas, func(candidate formula) bool { return volatilePattern.MatchString(candidate.text) }) {
		return volatileSet{}
	}
	return newVolatileSet(formulas)
}

// listTables returns the tables of a sheet as names for their ranges.
func (w *workbook) listTables(sheetName, partName string) (tables []formula) {
	links, _ := w.parts.readRelationships(partName) // Most parts have none.
	for _, link := range links {
		var table struct {
			Name  string `xml:"displayName,attr"`
			Cells string `xml:"ref,attr"`
		}
		if link.Type == "table" && w.parts.unmarshalPart(link.Target, &table) == nil && table.Name != "" {
			tables = append(tables, formula{text: table.Cells, name: strings.ToLower(table.Name), sheetName: sheetName})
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
	return formula{text: text, sheetName: sheetName, cells: cells}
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
