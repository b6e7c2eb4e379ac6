package spreadsheet

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	// A row below minRowPoints or a column below minColumnCharacters displays nothing legible, and counts as hidden.
	minRowPoints        = 2
	minColumnCharacters = 0.5
)

func (s *sheet) decodeRoot(decoder *xml.Decoder, _ xml.StartElement) error {
	decodeList := func(itemName string, decodeItem func(*xml.Decoder, xml.StartElement) error) error {
		return visitChildren(decoder, func(item xml.StartElement) error {
			if item.Name.Local != itemName {
				return fmt.Errorf("element <%.40s>, expected <%s>", item.Name.Local, itemName)
			}
			return decodeItem(decoder, item)
		})
	}
	return visitChildren(decoder, func(child xml.StartElement) error {
		switch child.Name.Local {
		case "cols":
			return decodeList("col", s.decodeColumn)
		case "sheetData":
			return decodeList("row", s.decodeRow)
		case "mergeCells":
			return decodeList("mergeCell", s.decodeMergedRange)
		case "row":
			return fmt.Errorf("element <%s> outside <sheetData>", child.Name.Local)
		}
		return s.decodeFeature(decoder, child)
	})
}

// isHidden reports whether a row or column element is hidden, or its attribute sizeName is below minSize.
func isHidden(element xml.StartElement, sizeName string, minSize float64) (bool, error) {
	isMarked, err := strconv.ParseBool(cmp.Or(getAttribute(element, "hidden"), "0"))
	sizeText := getAttribute(element, sizeName)
	if err != nil || isMarked || sizeText == "" {
		return isMarked, err
	}
	size, err := strconv.ParseFloat(sizeText, 64)
	return size < minSize, err
}

func (s *sheet) decodeColumn(decoder *xml.Decoder, element xml.StartElement) error {
	var columns columnRange
	isRangeHidden, err := isHidden(element, "width", minColumnCharacters)
	if isRangeHidden && err == nil {
		s.hiddenColumns = append(s.hiddenColumns, &columns)
	}
	return cmp.Or(err, decoder.DecodeElement(&columns, &element))
}

// parseRange parses a range such as B2, B2:C9, B:C or 2:9.
func parseRange(text string) (cellRange, error) {
	parseCorner := func(name, defaultLetters string, defaultLine int) (column, line int, err error) {
		if isDigits(name) {
			name = defaultLetters + name
		} else if keepDigits(name) == "" {
			name += strconv.Itoa(defaultLine)
		}
		return excelize.CellNameToCoordinates(name)
	}
	firstName, lastName, _ := strings.Cut(text, ":")
	firstColumn, firstLine, firstErr := parseCorner(firstName, "A", 1)
	lastColumn, lastLine, lastErr := parseCorner(cmp.Or(lastName, firstName), "XFD", excelize.TotalRows)
	return cellRange{
		firstLine: min(firstLine, lastLine), lastLine: max(firstLine, lastLine),
		firstIndex: min(firstColumn, lastColumn) - 1, lastIndex: max(firstColumn, lastColumn) - 1,
	}, cmp.Or(firstErr, lastErr)
}

func (s *sheet) decodeMergedRange(decoder *xml.Decoder, element xml.StartElement) error {
	merged, err := parseRange(getAttribute(element, "ref"))
	s.mergedRanges = append(s.mergedRanges, merged)
	return cmp.Or(err, decoder.Skip())
}

func (s *sheet) decodeRow(decoder *xml.Decoder, element xml.StartElement) (err error) {
	row := sheetRow{line: s.lastLine + 1}
	if lineText := getAttribute(element, "r"); lineText != "" {
		if row.line, err = strconv.Atoi(lineText); err != nil || row.line <= s.lastLine {
			return fmt.Errorf("row %.20q follows row %d", lineText, s.lastLine)
		}
	}
	if row.line > excelize.TotalRows {
		return fmt.Errorf("row %d exceeds the limit of %d rows", row.line, excelize.TotalRows)
	}
	if row.isHidden, err = isHidden(element, "ht", minRowPoints); err != nil {
		return err
	}
	s.lastLine = row.line
	lastIndex := -1
	err = visitChildren(decoder, func(child xml.StartElement) error {
		if child.Name.Local == "extLst" {
			return decoder.Skip()
		}
		cell, err := s.decodeCell(decoder, child, lastIndex)
		if lastIndex = cell.index; cell.value != "" {
			row.cells = append(row.cells, cell)
			s.columnCount = max(s.columnCount, cell.index+1)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("line %d: %w", row.line, err)
	}
	if len(row.cells) > 0 {
		s.rows = append(s.rows, row)
	}
	return nil
}

// parseCellAttributes returns the cell of element without its content. lastIndex is the index of the row's previous cell.
func (s *sheet) parseCellAttributes(element xml.StartElement, lastIndex int) (sheetCell, error) {
	if element.Name.Local != "c" {
		return sheetCell{}, fmt.Errorf("element <%.40s>, expected <c>", element.Name.Local)
	}
	column, line, name := lastIndex+2, s.lastLine, getAttribute(element, "r")
	var err error
	if name != "" {
		column, line, err = excelize.CellNameToCoordinates(name)
	}
	if err != nil || line != s.lastLine || column-1 <= lastIndex || column > excelize.MaxColumns {
		return sheetCell{}, fmt.Errorf("cell %.20q is out of order or out of range", name)
	}
	styleText := cmp.Or(getAttribute(element, "s"), "0")
	styleIndex, err := strconv.Atoi(styleText)
	if err != nil || styleIndex < 0 || styleIndex >= len(s.book.styles) {
		return sheetCell{}, fmt.Errorf("style %.20q does not exist", styleText)
	}
	return sheetCell{index: column - 1, style: s.book.styles[styleIndex]}, nil
}

func (s *sheet) decodeCell(decoder *xml.Decoder, element xml.StartElement, lastIndex int) (sheetCell, error) {
	cell, err := s.parseCellAttributes(element, lastIndex)
	if err != nil {
		return cell, err
	}
	var formulaElement xml.StartElement
	typeName, formula, hasValue := getAttribute(element, "t"), "", false
	err = visitChildren(decoder, func(child xml.StartElement) (err error) {
		switch name := child.Name.Local; {
		case name == "f":
			formulaElement = child
			formula, err = readText(decoder)
			s.recordFormula(&cell, child, formula)
		case name == "v" && !hasValue:
			hasValue = true
			cell.value, err = readText(decoder)
		case name == "is" && typeName == "inlineStr":
			hasValue = true
			cell.value, cell.runFonts, err = readRichText(decoder)
		case name == "extLst":
			err = decoder.Skip()
		default:
			err = fmt.Errorf("unexpected element <%.40s> in a cell", name)
		}
		return err
	})
	err = cmp.Or(err, s.recordFormulaRange(formulaElement, cell.value != "" || (hasValue && typeName == "str")))
	var isKnownType bool
	switch cell.kind, isKnownType = cellKinds[typeName]; {
	case err != nil:
		return cell, err
	case !isKnownType:
		return cell, fmt.Errorf("unknown cell type %.20q", typeName)
	case cell.isFormula && (!hasValue || s.isPlaceholder(cell)):
		cell.kind, cell.value = kindUncalculated, "="+formula
	case cell.isFormula && cell.value == "":
		s.emptyResults = append(s.emptyResults, cellRange{s.lastLine, s.lastLine, cell.index, cell.index})
	case cell.kind == kindText:
		cell.value = unescapeText(cell.value)
	case cell.kind == kindBoolean && cell.value != "":
		isTrue, err := strconv.ParseBool(cell.value)
		cell.value = strings.ToUpper(strconv.FormatBool(isTrue))
		return cell, err
	}
	return cell, nil
}

// isPlaceholder reports whether the value of a formula's cell is what a library stores when it cannot calculate the result.
func (s *sheet) isPlaceholder(cell sheetCell) bool {
	if s.book.isPending {
		return cell.value == "" || cell.value == "0"
	}
	return cell.value == "" && cell.kind != kindText
}

func (s *sheet) resolveSharedStrings() error {
	for _, row := range s.rows {
		for position, cell := range row.cells {
			if cell.kind != kindSharedString {
				continue
			}
			stringIndex, err := strconv.Atoi(strings.TrimSpace(cell.value))
			if err != nil || stringIndex < 0 || stringIndex >= len(s.book.sharedStrings) {
				return fmt.Errorf("cell %s refers to the shared string %.20q, which does not exist",
					formatCellName(cell.index, row.line), cell.value)
			}
			shared := s.book.sharedStrings[stringIndex]
			cell.kind, cell.value, cell.runFonts = kindText, shared.text, shared.runFonts
			row.cells[position] = cell
		}
	}
	return nil
}
