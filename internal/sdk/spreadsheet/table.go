package spreadsheet

import (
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
	fieldIndexes []int             // By Column; -1 if absent.
	fieldCount   int               // Up to the last named column, or in a sheet up to the last column.
	isValue      func(string) bool // Recognizes a cell of a row.
	// amountFields are those that a control total can select for the column with IsChosenByTotal.
	amountFields []int

	// In text: the shortest and the longest row, and the longest with a filled cell after the last field that is read.
	shortestRow, longestRow, longestContinuedRow rowLength
	checksDisplay                                bool
}

// rowLength is the number of cells on one line.
type rowLength struct{ line, cellCount int }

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

// GetFieldIndex returns the index of the field that the header names for the column at columnIndex, or -1.
func (t *Table) GetFieldIndex(columnIndex int) int { return t.fieldIndexes[columnIndex] }

// listReadFields returns the fields of the columns, except one that a control total selects.
func (t *Table) listReadFields() (indexes []int) {
	for index, column := range t.columns {
		if !column.IsChosenByTotal && t.fieldIndexes[index] >= 0 {
			indexes = append(indexes, t.fieldIndexes[index])
		}
	}
	return indexes
}

// listUnreadFields returns the visible fields that listReadFields lacks.
func (t *Table) listUnreadFields() (indexes []int) {
	readFields := t.listReadFields()
	for index := range t.fieldCount {
		if !slices.Contains(readFields, index) && !t.source.sheet.isColumnHidden(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListIgnoredHeadings describes the columns of the file that are neither read nor amountField.
func (t *Table) ListIgnoredHeadings(amountField int) (headings []string) {
	readFields := append(t.listReadFields(), amountField)
	for index := range t.fieldCount {
		if !slices.Contains(readFields, index) {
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
		if isInvalid := strings.ContainsRune(cells[index], utf8.RuneError); isInvalid && t.source.sheet != nil {
			return fmt.Errorf("cell %s has an invalid character in %.80q; type its text again",
				formatCellName(fieldIndex, from.line), cells[index])
		} else if isInvalid {
			return fmt.Errorf("cell %.80q is not UTF-8; save the file as CSV UTF-8, or pass its --encoding, such as windows-1252",
				cells[index])
		}
	}
	return t.checkRow(from)
}

// checkRow makes the checks that concern all cells of a row.
func (t *Table) checkRow(row record) error {
	switch {
	case !t.checksDisplay || !slices.ContainsFunc(row.cells, t.isValue):
	case t.source.sheet != nil:
		return t.source.sheet.checkStrikethrough(row)
	default:
		length := rowLength{row.line, len(row.cells)}
		if t.shortestRow.line == 0 || length.cellCount < t.shortestRow.cellCount {
			t.shortestRow = length
		}
		if length.cellCount > t.longestRow.cellCount {
			t.longestRow = length
		}
		if length.cellCount > t.longestContinuedRow.cellCount &&
			slices.ContainsFunc(row.cells[min(slices.Max(t.listReadFields())+1, len(row.cells)):], isFilled) {
			t.longestContinuedRow = length
		}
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

// checkRowLengths fails if only some rows have more fields than the header: an unquoted delimiter has then shifted their cells.
func (t *Table) checkRowLengths() error {
	if t.longestRow.cellCount <= len(t.header.cells) {
		return nil
	}
	return compareRowLengths(t.longestRow, t.shortestRow)
}

// CheckSplitText fails if an unquoted delimiter may have split the last cell that is read. Before amountField, that would have
// changed the total. Call it after VisitRows.
func (t *Table) CheckSplitText(amountField int) error {
	if slices.Max(t.listReadFields()) < amountField {
		return nil
	}
	return compareRowLengths(t.longestContinuedRow, t.shortestRow)
}

func compareRowLengths(long, short rowLength) error {
	if long.cellCount <= short.cellCount {
		return nil
	}
	return fmt.Errorf("line %d: the row has more cells than line %d (%d and %d), so they may be shifted; %s, "+
		"and give every line the same number of cells", long.line, short.line, long.cellCount, short.cellCount, quoteAdvice)
}
