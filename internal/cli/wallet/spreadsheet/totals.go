package spreadsheet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/nalora/nalora/protocol"
)

// totalWords are the words with which people and spreadsheets label a total.
var totalWords = strings.Fields(`total totals totale totaal totalt totaux subtotal subtotals subtotale subtotaal sum summe summa somme
	somma zwischensumme teilsumme endsumme gesamt gesamtsumme gesamtbetrag insgesamt ergebnis teilergebnis gesamtergebnis result
	übertrag razem celkem yhteensä итог итого всего 合計 小計 合计 小计`)

// formulaLabel stands for a formula that can be that of a total.
const formulaLabel = "its formula"

func isTotalWord(word string) bool {
	word = strings.ToLower(word)
	return slices.Contains(totalWords, word) || strings.HasSuffix(word, "total")
}

// findTotalLabel returns the words of cell if they can label a total, and otherwise "".
func findTotalLabel(cell string) string {
	if strings.HasPrefix(cell, "nal1") {
		return ""
	}
	words := strings.FieldsFunc(cell, func(character rune) bool { return !unicode.IsLetter(character) })
	// Within other text, Suma and Soma are given names.
	if strings.EqualFold(cell, "suma") || strings.EqualFold(cell, "soma") ||
		(len(words) > 0 && (isTotalWord(words[0]) || isTotalWord(words[len(words)-1]))) ||
		slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(word, "total") }) {
		return strings.Join(words, " ")
	}
	return ""
}

// TotalDetector finds a total among rows that all have an address and an amount. The zero value has no rows.
type TotalDetector struct {
	rows   []amountRow
	labels map[int]string // By index of rows: the cells that could label a total.
}

type amountRow struct {
	line          int
	address       protocol.Address
	amount        uint64
	filledColumns uint64 // One bit for each of the first 64 columns.
}

// AddRow fails if the amount of row is a formula that adds up its own column.
func (d *TotalDetector) AddRow(row Row, address protocol.Address, amount uint64) error {
	if !row.table.checksDisplay {
		return nil
	}
	if d.labels == nil {
		d.labels = map[int]string{}
	}
	for index, column := range row.table.columns {
		if cell := row.record.getStoredCell(row.table.fieldIndexes[index]); column.IsAmount && cell.isColumnSum {
			return errors.New("the amount is a formula that adds up other amounts, so the row is a total; remove its address")
		}
	}
	for _, cell := range row.record.stored { // The amount can copy a total from another column.
		if cell.mayBeTotal || cell.isColumnSum {
			d.labels[len(d.rows)] = trimCell(d.labels[len(d.rows)] + " " + formulaLabel + " in " + formatColumnName(cell.index))
		}
	}
	var filledColumns uint64
	for index, cell := range row.record.cells {
		if isFilled(cell) {
			filledColumns |= 1 << index
		}
		if label := findTotalLabel(cell); label != "" {
			d.labels[len(d.rows)] = trimCell(d.labels[len(d.rows)] + " " + label)
		}
	}
	d.rows = append(d.rows, amountRow{row.Line, address, amount, filledColumns})
	return nil
}

// CheckRows fails if a row can be the total of others.
func (d *TotalDetector) CheckRows() error {
	if err := d.checkLabelledRows(); err != nil {
		return err
	}
	return d.checkUnlabelledRows()
}

// checkUnlabelledRows fails if a row has the address of its neighbor, is the sum of the adjacent rows on that side, and leaves a column
// empty that all of those fill. Equal amounts are common, so totals of single rows count only if the file consists of several such pairs.
func (d *TotalDetector) checkUnlabelledRows() error {
	pairCount := 0
	for index, row := range d.rows {
		summedCount := max(d.countSummedRows(index, -1), d.countSummedRows(index, 1))
		if summedCount == 1 {
			pairCount++
		}
		if summedCount > 1 || (pairCount > 1 && 2*pairCount == len(d.rows)) {
			return fmt.Errorf("line %d: the row can be a subtotal, because it equals the sum of adjacent rows and leaves a cell empty "+
				"that they fill; remove its address, or fill in that cell if it is a payment", row.line)
		}
	}
	return nil
}

// countSummedRows returns the number of rows in the direction step of which the row at index can be an unlabelled total, or 0.
func (d *TotalDetector) countSummedRows(index, step int) int {
	row := d.rows[index]
	remainder, distinguishingColumns := row.amount, ^row.filledColumns
	for count, next := 1, index+step; next >= 0 && next < len(d.rows); count, next = count+1, next+step {
		other := d.rows[next]
		distinguishingColumns &= other.filledColumns
		if distinguishingColumns == 0 || other.amount > remainder || (count == 1 && other.address != row.address) {
			break
		}
		if remainder -= other.amount; remainder == 0 {
			return count
		}
	}
	return 0
}

// checkLabelledRows fails if a row has the label of a total, and is the sum of the rows just above it, of those just below it, or of
// the other rows with its address. A label that those rows share, such as the name of a payee, marks no total.
func (d *TotalDetector) checkLabelledRows() error {
	if len(d.labels) == 0 {
		return nil
	}
	type payeeRows struct {
		sum            uint64
		firstLabel     string
		hasOtherLabels bool
	}
	payees, sumsAbove := map[protocol.Address]payeeRows{}, make([]uint64, len(d.rows)+1)
	for index, row := range d.rows {
		payee, isKnown := payees[row.address]
		if !isKnown {
			payee.firstLabel = d.labels[index]
		}
		payee.sum, payee.hasOtherLabels = payee.sum+row.amount, payee.hasOtherLabels || payee.firstLabel != d.labels[index]
		payees[row.address], sumsAbove[index+1] = payee, sumsAbove[index]+row.amount
	}
	for index, row := range d.rows {
		label, payee := d.labels[index], payees[row.address]
		if label == "" {
			continue
		}
		// Equal amounts are common, so the total of a single row also has that row's address, or a label of one word.
		canBeTotalOf := func(otherIndex int) bool {
			return otherIndex >= 0 && otherIndex < len(d.rows) && label != d.labels[otherIndex] &&
				(d.rows[otherIndex].amount != row.amount || d.rows[otherIndex].address == row.address || !strings.Contains(label, " "))
		}
		if (canBeTotalOf(index-1) && hasAdjacentSum(sumsAbove[:index+1], index, row.amount)) ||
			(canBeTotalOf(index+1) && hasAdjacentSum(sumsAbove[index+1:], 0, row.amount)) ||
			(payee.hasOtherLabels && payee.sum-row.amount == row.amount) {
			return fmt.Errorf("line %d: the row is labelled as a total by %.40q, and equals the sum of other rows; "+
				"remove its address or its label", row.line, label)
		}
	}
	return nil
}

// hasAdjacentSum reports whether amount is the difference between the running sum at fromIndex, which is the first or the last of sums,
// and another. Each row between them may have been rounded by half a minor unit.
func hasAdjacentSum(sums []uint64, fromIndex int, amount uint64) bool {
	computeDistance := func(a, b uint64) uint64 { return max(a, b) - min(a, b) }
	target := sums[fromIndex] + amount
	if fromIndex > 0 {
		target = sums[fromIndex] - min(sums[fromIndex], amount)
	}
	nearestIndex, _ := slices.BinarySearch(sums, target)
	for index := max(0, nearestIndex-1); index <= min(nearestIndex, len(sums)-1); index++ {
		rowCount := computeDistance(uint64(index), uint64(fromIndex))
		if computeDistance(computeDistance(sums[index], sums[fromIndex]), amount) <= rowCount/2 {
			return true
		}
	}
	return false
}
