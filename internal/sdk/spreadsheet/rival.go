package spreadsheet

import (
	"fmt"
	"slices"
)

// rival is a visible field that could be meant instead of the one that is read for a column. The table has two readings once
// the rival has a value in some row, and differs from the field that is read in some row.
type rival struct {
	columnIndex, fieldIndex int
	hasValue                bool
	differentLine           int
}

func (c *headerCandidate) listRivals() (rivals []rival) {
	for columnIndex, column := range c.columns {
		if column.IsChosenByTotal {
			continue
		}
		for fieldIndex := range c.fieldCount {
			heading := getCell(c.header.cells, fieldIndex)
			isRival := slices.Contains(c.matches[columnIndex], fieldIndex)
			if column.Selection == "" && c.fieldIndexes[columnIndex] >= 0 {
				isRival = column.matchesHeading(heading) || (column.IsRival != nil && column.IsRival(heading))
			}
			if isRival && !slices.Contains(c.fieldIndexes, fieldIndex) && !c.source.sheet.isColumnHidden(fieldIndex) {
				rivals = append(rivals, rival{columnIndex: columnIndex, fieldIndex: fieldIndex})
			}
		}
	}
	return rivals
}

// compareRivals fails if row proves that the table has two readings. Totals and notes prove nothing.
func (t *Table) compareRivals(row record) error {
	if len(t.rivals) == 0 || !slices.ContainsFunc(row.cells, func(cell string) bool { return t.isValue(trimCell(cell)) }) {
		return nil
	}
	for index := range t.rivals {
		other := &t.rivals[index]
		column, fieldIndex := t.columns[other.columnIndex], t.fieldIndexes[other.columnIndex]
		other.hasValue = other.hasValue || column.hasValue(row, other.fieldIndex)
		if other.differentLine == 0 && getCell(row.cells, fieldIndex) != getCell(row.cells, other.fieldIndex) {
			other.differentLine = row.line
		}
		if other.hasValue && other.differentLine > 0 {
			return fmt.Errorf("the file has two %s columns, %s and %s, which differ on line %d; %s", column.Names[0],
				t.DescribeField(fieldIndex), t.DescribeField(other.fieldIndex), other.differentLine, column.getAdvice())
		}
	}
	return nil
}

// DescribeField returns the letters and the heading of a field.
func (t *Table) DescribeField(fieldIndex int) string {
	return fmt.Sprintf("%s (%.40q)", formatColumnName(fieldIndex), getCell(t.header.cells, fieldIndex))
}
