package spreadsheet

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/xuri/excelize/v2"
)

// ErrUncalculated marks a formula whose displayed result the file does not hold.
var ErrUncalculated = errors.New("its formula has no current result in the file; " +
	"recalculate the workbook in a spreadsheet program (in LibreOffice: Recalculate Hard) and save it, or write values instead")

var errHiddenRow = errors.New("the row is hidden or filtered out; unhide it or delete it")

type cellKind uint8

const (
	kindText cellKind = iota
	kindNumber
	kindBoolean
	kindDate // In ISO 8601. Most dates are numbers with a date format.
	kindError
	kindUncalculated
	kindSharedString // Until resolveSharedStrings.
	kindMerged       // Covered by a cell of an earlier row, or with a value that another cell covers.
)

// cellKinds maps the type attribute of a cell.
var cellKinds = map[string]cellKind{
	"": kindNumber, "n": kindNumber, "s": kindSharedString, "str": kindText, "inlineStr": kindText, "b": kindBoolean, "d": kindDate,
	"e": kindError,
}

// sheetCell is a cell as the workbook stores it. The zero value is an empty cell.
type sheetCell struct {
	value     string // Without its number format. An uncalculated formula has its own text, which starts with "=".
	style     *cellStyle
	index     int // Of its column, from 0.
	kind      cellKind
	isFormula bool
}

type sheetRow struct {
	line     int
	isHidden bool
	cells    []sheetCell // Those that are not empty.
}

// columnRange is a range of columns, numbered from 1.
type columnRange struct {
	First int `xml:"min,attr"`
	Last  int `xml:"max,attr"`
}

// cellRange is a rectangle of cells, with inclusive bounds.
type cellRange struct{ firstLine, lastLine, firstIndex, lastIndex int }

type sheet struct {
	book          *workbook
	name          string
	rows          []sheetRow // Those that are not empty.
	lastLine      int
	columnCount   int
	hiddenColumns []*columnRange
	mergedRanges  []cellRange // Each displays only its first cell, whatever the others store.
	// conditionalRanges have a conditional format that can change a number format or strike cells through.
	conditionalRanges []cellRange
}

// formatColumnName returns the letters with which spreadsheet programs name the column at index.
func formatColumnName(index int) string {
	name, err := excelize.ColumnNumberToName(index + 1)
	if err != nil { // A CSV file can have more columns than a sheet.
		return strconv.Itoa(index + 1)
	}
	return name
}

func formatCellName(index, line int) string { return formatColumnName(index) + strconv.Itoa(line) }

// isColumnHidden is false for a nil sheet.
func (s *sheet) isColumnHidden(index int) bool {
	containsIndex := func(columns *columnRange) bool { return columns.First <= index+1 && index+1 <= columns.Last }
	return s != nil && slices.ContainsFunc(s.hiddenColumns, containsIndex)
}

func (s *sheet) newSource() source {
	slices.SortFunc(s.mergedRanges, func(a, b cellRange) int { return a.firstLine - b.firstLine })
	from := source{sheet: s, readRecords: func(header record) iter.Seq[record] { return s.readRecords(header.line) }}
	for row := range s.readRecords(0) {
		row.cells, row.stored = slices.Clone(row.cells), slices.Clone(row.stored)
		if from.sample = append(from.sample, row); len(from.sample) == sampleLineCount {
			break
		}
	}
	return from
}

// readRecords yields the rows after headerLine that are not empty.
func (s *sheet) readRecords(headerLine int) iter.Seq[record] {
	return func(yield func(record) bool) {
		cells, stored := make([]string, s.columnCount), make([]sheetCell, s.columnCount)
		var activeRanges []cellRange
		laterRanges := s.mergedRanges
		for _, row := range s.rows {
			for ; len(laterRanges) > 0 && laterRanges[0].firstLine <= row.line; laterRanges = laterRanges[1:] {
				activeRanges = append(activeRanges, laterRanges[0])
			}
			activeRanges = slices.DeleteFunc(activeRanges, func(merged cellRange) bool { return merged.lastLine < row.line })
			clear(stored)
			for _, cell := range row.cells {
				stored[cell.index] = cell
			}
			for _, merged := range activeRanges {
				merged.coverCells(stored, row.line)
			}
			for index, cell := range stored {
				cells[index] = cell.value
			}
			next := record{line: row.line, cells: cells, stored: stored}
			if row.isHidden && slices.ContainsFunc(cells, isFilled) {
				next.err = errHiddenRow
			}
			if row.line > headerLine && !yield(next) {
				return
			}
		}
	}
}

// coverCells empties the cells of line that the merged range r does not display.
func (r cellRange) coverCells(cells []sheetCell, line int) {
	for index := r.firstIndex; index <= min(r.lastIndex, len(cells)-1); index++ {
		if line > r.firstLine || (index > r.firstIndex && cells[index].value != "") {
			cells[index] = sheetCell{kind: kindMerged}
		}
	}
}

// spreadHeadings gives each column under a merged heading that heading.
func (s *sheet) spreadHeadings(header record) {
	for _, merged := range s.mergedRanges {
		for index := merged.firstIndex + 1; merged.firstLine == header.line && index <= min(merged.lastIndex, s.columnCount-1); index++ {
			header.cells[index] = header.cells[merged.firstIndex]
		}
	}
}

// checkCell fails unless the stored value of cell is the one that a spreadsheet program displays, apart from its number format.
func (s *sheet) checkCell(cell sheetCell, line int) error {
	containsCell := func(r cellRange) bool {
		return r.firstLine <= line && line <= r.lastLine && r.firstIndex <= cell.index && cell.index <= r.lastIndex
	}
	switch {
	case cell.kind == kindMerged:
		return errors.New("it is merged with another cell; unmerge it, and fill in each row")
	case cell.kind == kindUncalculated:
		return ErrUncalculated
	case cell.value == "":
		return nil
	case cell.kind == kindError:
		return fmt.Errorf("it has the spreadsheet's error %.20s; correct its formula", cell.value)
	case cell.kind == kindDate:
		return errors.New("it is a date in ISO storage, whose displayed text is unknown; write it as text")
	case cell.style.isStruck:
		return errors.New("it is struck through; delete the row, or remove the strikethrough")
	case slices.ContainsFunc(s.conditionalRanges, containsCell):
		return errors.New("a conditional format can change its number format or strike it through; remove that rule")
	case cell.isFormula && s.book.Calculation.IsPending:
		return s.checkFormulaResult(cell, line)
	}
	return nil
}

// checkFormulaResult accepts a stored result that the workbook marks as outdated only if calculating the formula confirms it.
func (s *sheet) checkFormulaResult(cell sheetCell, line int) error {
	calculator, err := s.book.getCalculator()
	if err != nil {
		return fmt.Errorf("%w (%w)", ErrUncalculated, err)
	}
	expected := cell.value
	result, err := calculator.CalcCellValue(s.name, formatCellName(cell.index, line), excelize.Options{RawCellValue: true})
	if err == nil && cell.kind == kindNumber {
		if result, err = parseStoredNumber(result); err == nil {
			expected, err = parseStoredNumber(expected)
		}
	}
	if err != nil || result != expected {
		return ErrUncalculated
	}
	return nil
}

// displayCell returns the text that a spreadsheet program displays for cell.
func (s *sheet) displayCell(cell sheetCell, line int) (string, error) {
	if err := s.checkCell(cell, line); err != nil || !isFilled(cell.value) {
		return "", err
	}
	if cell.kind == kindNumber {
		if _, err := parseStoredNumber(cell.value); err != nil {
			return "", err
		}
		if cell.style.isUnsupported {
			return "", fmt.Errorf("the text that %s displays is unknown; write the cell as text", cell.style.describeFormat())
		}
	}
	text, err := s.book.formatter.formatCell(cell)
	if err == nil && !isFilled(text) {
		err = fmt.Errorf("its number format hides the value %.80q; give it the format General", cell.value)
	}
	return trimCell(text), err
}
