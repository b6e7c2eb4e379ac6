package spreadsheet

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxTermCount bounds the columns between the amount and a column that is derived from it.
const maxTermCount = 6

// lessPattern matches a heading that names a part in order to subtract it.
var lessPattern = regexp.MustCompile(`(?i)\b(less|minus|without)\b`)

// derivedColumn is an ignored column to the right of the amounts, as long as each row has in it the amount plus or minus columns in
// between. Whatever its heading says, it can be the amount after deductions.
type derivedColumn struct {
	fieldIndex int
	// combinations has those that fit all rows so far. The digits of one in base 3, minus 1, are the factors of the columns in between.
	combinations  []int
	differentLine int
}

// listDerivedColumns returns the candidates, which are none if the user has selected the column at columnIndex.
func listDerivedColumns(table *Table, columnIndex int) (candidates []*derivedColumn) {
	if !table.checksDisplay || table.columns[columnIndex].Selection != "" {
		return nil
	}
	amountIndex, combinationCount := table.fieldIndexes[columnIndex], 1
	for index := amountIndex + 2; index < min(table.fieldCount, amountIndex+2+maxTermCount); index++ {
		combinationCount *= 3
		heading := getCell(table.header.cells, index)
		isPart := partHeadingPattern.MatchString(heading) && !lessPattern.MatchString(heading)
		if isPart || slices.Contains(table.fieldIndexes, index) || table.source.sheet.isColumnHidden(index) ||
			componentHeadingPattern.MatchString(NormalizeName(heading)) {
			continue
		}
		candidate := &derivedColumn{fieldIndex: index}
		for combination := range combinationCount {
			candidate.combinations = append(candidate.combinations, combination)
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// readMagnitude returns the absolute value of a cell in minor units, or 0 if it has no number.
func (c *AmountColumn) readMagnitude(row Row, fieldIndex int) float64 {
	if row.table.source.sheet != nil {
		if cell := row.record.getStoredCell(fieldIndex); cell.kind == kindNumber {
			value, _ := strconv.ParseFloat(cell.value, 64)
			return math.Abs(value) * math.Pow10(c.format.Decimals)
		}
	}
	number, _ := c.currency.cutUnit(strings.Trim(getCell(row.record.cells, fieldIndex), "-−() "))
	value, _ := c.format.parseNumber(strings.Trim(number, "-− "))
	return float64(value)
}

func (c *AmountColumn) recordDerivedColumns(row Row) {
	if len(c.derivedColumns) == 0 || !row.HasCell(row.table.isValue) {
		return
	}
	const tolerance = 1.5 // In minor units, for rounded terms.
	amountIndex := row.table.fieldIndexes[c.columnIndex]
	var values []float64
	for index := amountIndex; index <= c.derivedColumns[len(c.derivedColumns)-1].fieldIndex; index++ {
		values = append(values, c.readMagnitude(row, index))
	}
	c.derivedColumns = slices.DeleteFunc(c.derivedColumns, func(candidate *derivedColumn) bool {
		offset := candidate.fieldIndex - amountIndex
		candidate.combinations = slices.DeleteFunc(candidate.combinations, func(combination int) bool {
			sum := values[0]
			for _, term := range values[1:offset] {
				sum, combination = sum+float64(combination%3-1)*term, combination/3
			}
			return math.Abs(sum-values[offset]) > min(tolerance, values[0]/100)
		})
		if candidate.differentLine == 0 && values[offset] > 0 && math.Abs(values[offset]-values[0]) > tolerance {
			candidate.differentLine = row.Line
		}
		return len(candidate.combinations) == 0
	})
}

func (c *AmountColumn) checkDerivedColumns() error {
	for _, derived := range slices.Backward(c.derivedColumns) {
		if column := c.table.columns[c.columnIndex]; derived.differentLine > 0 {
			return fmt.Errorf("the file has two %s columns, %s and %s, which differ on line %d by the columns between them; %s",
				column.Names[0], c.table.describeField(c.table.fieldIndexes[c.columnIndex]), c.table.describeField(derived.fieldIndex),
				derived.differentLine, column.getAdvice())
		}
	}
	return nil
}
