package spreadsheet

import (
	"fmt"
	"slices"
)

// rowLength is the number of cells on one line.
type rowLength struct{ line, cellCount int }

// shiftDetector finds the rows of a CSV file that an unquoted delimiter may have shifted. Only a row that is longer than the header
// or than another row can have one.
type shiftDetector struct {
	shortest, longest rowLength
	ambiguous         rowLength // The longest row that has a second reading with fewer cells.
}

func (t *Table) recordRowLength(row record) {
	d, length := &t.shifts, rowLength{row.line, len(row.cells)}
	if d.shortest.line == 0 || length.cellCount < d.shortest.cellCount {
		d.shortest = length
	}
	if length.cellCount > d.longest.cellCount {
		d.longest = length
	}
	if length.cellCount > d.ambiguous.cellCount && t.hasShiftedReading(row) {
		d.ambiguous = length
	}
}

// hasShiftedReading reports whether joining adjacent cells of row can give a column another valid value. The cell that
// Column.IsValue recognizes shows that no cell before it is shifted.
func (t *Table) hasShiftedReading(row record) bool {
	anchorIndex, amountIndex := -1, -1
	for index, column := range t.columns {
		if column.IsValue != nil {
			anchorIndex = t.fieldIndexes[index]
		} else if column.IsAmount {
			amountIndex = t.fieldIndexes[index]
		}
	}
	isNumber := func(cell string) bool { return numberLikePattern.MatchString(trimCell(cell)) }
	for index, column := range t.columns {
		fieldIndex := t.fieldIndexes[index]
		if fieldIndex <= anchorIndex || fieldIndex >= len(row.cells) {
			continue
		}
		laterCells := row.cells[fieldIndex+1:]
		if (column.IsAmount && fieldIndex > anchorIndex+1 && slices.ContainsFunc(laterCells, isNumber)) ||
			(fieldIndex > amountIndex && slices.ContainsFunc(laterCells, isFilled)) {
			return true
		}
	}
	return false
}

// checkShifts is called after the last row.
func (t *Table) checkShifts() error {
	d, header := &t.shifts, rowLength{t.header.line, len(t.header.cells)}
	long, short := d.ambiguous, d.shortest
	if d.longest.cellCount > max(header.cellCount, short.cellCount) {
		long = d.longest
	} else if header.cellCount < short.cellCount {
		short = header
	}
	if long.cellCount <= short.cellCount {
		return nil
	}
	return fmt.Errorf("line %d: the row has more cells than line %d (%d and %d), so they may be shifted; %s, "+
		"and give every line the same number of cells", long.line, short.line, long.cellCount, short.cellCount, quoteAdvice)
}
