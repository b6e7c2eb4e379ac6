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
	shortest, longest    rowLength
	ambiguous            rowLength // The longest row that has a second reading with fewer cells.
	rowCount             int
	ambiguousAmountCount int // Of the rows whose second reading has another amount.
}

func (t *Table) recordRowLength(row record) {
	d, length := &t.shifts, rowLength{row.line, len(row.cells)}
	if d.shortest.line == 0 || length.cellCount < d.shortest.cellCount {
		d.shortest = length
	}
	if length.cellCount > d.longest.cellCount {
		d.longest = length
	}
	shiftsAmount, shiftsText := t.findShiftedReadings(row)
	if d.rowCount++; shiftsAmount {
		d.ambiguousAmountCount++
	}
	if length.cellCount > d.ambiguous.cellCount && (shiftsAmount || shiftsText) {
		d.ambiguous = length
	}
}

// findShiftedReadings reports whether joining adjacent cells of row can give another amount, or another text. The cell that
// Column.IsValue recognizes shows that no cell before it is shifted.
func (t *Table) findShiftedReadings(row record) (shiftsAmount, shiftsText bool) {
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
		shiftsAmount = shiftsAmount || (column.IsAmount && fieldIndex > anchorIndex+1 && slices.ContainsFunc(laterCells, isNumber))
		shiftsText = shiftsText || (fieldIndex > amountIndex && slices.ContainsFunc(laterCells, isFilled))
	}
	return shiftsAmount, shiftsText
}

// checkShifts is called after the last row.
func (t *Table) checkShifts() error {
	d, header := &t.shifts, rowLength{t.header.line, len(t.header.cells)}
	long, short := d.ambiguous, d.shortest
	if d.longest.cellCount > max(header.cellCount, short.cellCount) {
		long = d.longest
	} else if header.cellCount < short.cellCount && (d.rowCount == 1 || d.ambiguousAmountCount == d.rowCount) {
		// Otherwise the rows show that each ends with a delimiter.
		short = header
	}
	if long.cellCount <= short.cellCount {
		return nil
	}
	return fmt.Errorf("line %d: the row has more cells than line %d (%d and %d), so they may be shifted; %s, "+
		"and give every line the same number of cells", long.line, short.line, long.cellCount, short.cellCount, quoteAdvice)
}
