package spreadsheet

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/xuri/excelize/v2"
)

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
	runFonts  *[]fontElement // Of the parts of its text that have their own font. It is a pointer, because few cells have any.
}

func (c sheetCell) listRunFonts() []fontElement {
	if c.runFonts == nil {
		return nil
	}
	return *c.runFonts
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

	partName           string
	formulaRanges      []formulaRange
	formulas           []formula   // Until classifyFormulas.
	emptyResults       []cellRange // The formulas whose saved result is empty text. The rows omit them.
	pageText           string      // Its page headers and footers, with their formatting codes.
	conditionalFormats []*conditionalFormat
	struckRanges       []cellRange // Those that a conditional format can strike through.
	appearances        map[*cellStyle]styleAppearance
	unknownFeature     string // The name of an element whose effect on the cells is unknown.
	hasFormulas        bool
	isPending          bool // The sheet requests a calculation when it is opened.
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
	}
	var err error
	if s.book.checksDisplay {
		err = s.checkAppearance(cell, line)
	}
	if err == nil && cell.isFormula && (s.book.isPending || s.isVolatile(cellRange{line, line, cell.index, cell.index})) {
		err = s.checkFormulaResult(cell, line)
	}
	return err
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
			return "", cell.style.describeUnknownText()
		}
	}
	text, err := s.book.formatter.formatCell(cell)
	if err == nil && !isFilled(text) {
		err = fmt.Errorf("its number format hides the value %.80q; give it the format General", cell.value)
	}
	if err == nil && s.book.checksDisplay && !isDisplayedText(cell, trimCell(text)) {
		err = cell.style.describeUnknownText()
	}
	return trimCell(text), err
}
