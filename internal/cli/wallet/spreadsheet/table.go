package spreadsheet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const quoteAdvice = "quote any cell that contains the delimiter"

var errRowsInCell = errors.New(`a quoted cell continues over the following rows; remove the quotation mark (") that starts it, ` +
	"such as a ditto mark")

// Table is the rows below a header.
type Table struct {
	IgnoredSheetNames []string // The other sheets of a workbook.

	source       source
	columns      []Column
	rivals       []rival
	header       record
	fieldIndexes []int                // By Column; -1 if absent.
	fieldCount   int                  // Up to the last named column, or in a sheet up to the last column.
	isValue      func(string) bool    // Recognizes a cell of a row.
	checkNote    func([]string) error // If it is not nil, it checks the cells of each row without such a cell.

	// In comma-separated text: the first lines with more fields than the header, and with at most as many.
	longLine, regularLine int
	shifts                shiftDetector
	checksDisplay         bool
	checksOtherAmounts    bool
}

// Row is one row of a Table. It is valid only during its visit.
type Row struct {
	Line  int      // In the file, from 1.
	Cells []string // One per Column, trimmed; empty if the column is absent.

	record record
	table  *Table
}

// HasCell reports whether isMatch accepts any cell of the row, those of ignored columns included.
func (r Row) HasCell(isMatch func(cell string) bool) bool {
	return slices.ContainsFunc(r.record.cells, func(cell string) bool { return isMatch(trimCell(cell)) })
}

// trimCell removes spaces, and the invisible characters that copying from a web page leaves.
func trimCell(cell string) string {
	return strings.TrimFunc(cell, func(character rune) bool {
		return unicode.IsSpace(character) || (character >= utf8.RuneSelf && unicode.Is(unicode.Cf, character))
	})
}

func isFilled(cell string) bool { return trimCell(cell) != "" }

// getCell returns the trimmed cell at index, which is empty if index is out of range.
func getCell(cells []string, index int) string {
	if index < 0 || index >= len(cells) {
		return ""
	}
	return trimCell(cells[index])
}

// GetHeading returns the text with which the header names the column at columnIndex, or "" if it is absent.
func (t *Table) GetHeading(columnIndex int) string {
	return getCell(t.header.cells, t.fieldIndexes[columnIndex])
}

// ListIgnoredHeadings describes the columns of the file that no Column matches.
func (t *Table) ListIgnoredHeadings() (headings []string) {
	for index := range t.fieldCount {
		if !slices.Contains(t.fieldIndexes, index) {
			headings = append(headings, cmp.Or(getCell(t.header.cells, index), fmt.Sprint("column ", index+1)))
		}
	}
	return headings
}

func (t *Table) selectCells(from record, cells []string) error {
	if slices.ContainsFunc(from.cells, t.containsRows) {
		return errRowsInCell
	}
	if len(from.cells) > t.fieldCount && slices.ContainsFunc(from.cells[t.fieldCount:], isFilled) {
		return fmt.Errorf("the row has more cells than the header's %d; name every column, and %s", t.fieldCount, quoteAdvice)
	}
	if from.text != nil && len(from.cells) > len(t.header.cells) {
		t.longLine = cmp.Or(t.longLine, from.line)
	} else {
		t.regularLine = cmp.Or(t.regularLine, from.line)
	}
	for index, fieldIndex := range t.fieldIndexes {
		cells[index] = getCell(from.cells, fieldIndex)
		if column := t.columns[index]; t.source.sheet != nil && !column.IsAmount {
			text, err := t.source.sheet.displayCell(from.getStoredCell(fieldIndex), from.line)
			// An optional cell of a total or a note is not used.
			if err != nil && (column.IsRequired || slices.ContainsFunc(from.cells, t.isValue)) {
				return fmt.Errorf("cell %s: %w", formatCellName(fieldIndex, from.line), err)
			}
			cells[index] = text
		}
		if strings.ContainsRune(cells[index], utf8.RuneError) {
			return fmt.Errorf("cell %.80q is not UTF-8; save the file as CSV UTF-8, or pass its --encoding, such as windows-1252",
				cells[index])
		}
	}
	return t.checkRow(from)
}

// checkRow makes the checks that concern all cells of a row.
func (t *Table) checkRow(row record) error {
	switch {
	case !t.checksDisplay:
	case !slices.ContainsFunc(row.cells, t.isValue):
		if t.checkNote != nil {
			return t.checkNote(row.cells)
		}
	case t.source.sheet != nil:
		return t.source.sheet.checkStrikethrough(row)
	default:
		t.recordRowLength(row)
	}
	return nil
}

// containsRows reports whether cell spans lines and holds a delimited value, as the text between two ditto marks does.
func (t *Table) containsRows(cell string) bool {
	if t.source.sheet != nil || !strings.Contains(cell, "\n") || !strings.ContainsAny(cell, delimiters) {
		return false
	}
	isSeparator := func(character rune) bool { return strings.ContainsRune(delimiters+"\n", character) }
	return slices.ContainsFunc(strings.FieldsFunc(cell, isSeparator), func(part string) bool { return t.isValue(trimCell(part)) })
}

// checkRowLengths fails if only some rows have more fields than the header: an unquoted comma has then shifted their cells.
func (t *Table) checkRowLengths() error {
	if t.longLine == 0 || t.regularLine == 0 {
		return nil
	}
	return fmt.Errorf("line %d: the row has more cells than the header and line %d; %s", t.longLine, t.regularLine, quoteAdvice)
}

// getUnquotedSuccessor returns the cell after the column at columnIndex, if only a bare comma separates the two.
func (r Row) getUnquotedSuccessor(columnIndex int) string {
	successor := getCell(r.record.cells, r.table.fieldIndexes[columnIndex]+1)
	if successor == "" || !bytes.Contains(r.record.text, []byte(r.Cells[columnIndex]+","+successor)) {
		return ""
	}
	return successor
}
