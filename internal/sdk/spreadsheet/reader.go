// Package spreadsheet reads tables from CSV files and workbooks as people save them, and writes cells that stay text.
//
// A reader never guesses: input that has two readings is an error that names the line and the fix.
package spreadsheet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
)

const (
	// MaxFileBytes bounds the file that Open holds in memory, and the unpacked size of a workbook.
	MaxFileBytes = 512 << 20
	// maxTitleLines is the number of lines that can precede the header.
	maxTitleLines = 20
	// sampleLineCount is the number of leading lines in which the header and the first values of its columns are searched.
	sampleLineCount = 2 * maxTitleLines
	// maxReportedErrors bounds the invalid rows that one error lists.
	maxReportedErrors = 20
)

// ErrTooManyRows ends VisitRows at the row whose visit returns it.
var ErrTooManyRows = errors.New("too many rows")

// Options describe what a file does not state itself.
type Options struct {
	Encoding  string // The WHATWG name of the encoding of a CSV file without a byte order mark. The default is UTF-8.
	SheetName string // The sheet of a workbook. The default is the only visible sheet with a table.
	// SkipsDisplayChecks accepts rows that may differ from what a spreadsheet displays, as format version 3 did. Such rows serve to
	// identify a batch that has already started, and must not be paid.
	SkipsDisplayChecks bool
}

// record is one CSV record, or one row of a sheet.
type record struct {
	line   int         // From 1.
	cells  []string    // In a workbook: without their number formats.
	stored []sheetCell // In a workbook: one for each of cells.
	err    error
}

// getStoredCell returns the workbook's cell at index, which is empty if index is out of range.
func (r record) getStoredCell(index int) sheetCell {
	if index < 0 || index >= len(r.stored) {
		return sheetCell{}
	}
	return r.stored[index]
}

// hasNumber reports whether the cell at index may display a number, as a date does not.
func (r record) hasNumber(index int) bool {
	if cell := r.getStoredCell(index); cell.kind == kindNumber {
		return !cell.style.isDate
	}
	return numberLikePattern.MatchString(getCell(r.cells, index))
}

// source is a sheet of a workbook, or a CSV file under one delimiter.
type source struct {
	sheet  *sheet   // Nil for a CSV file.
	sample []record // The first sampleLineCount lines.
	// readRecords yields the records that follow header. Each is valid until the next.
	readRecords func(header record) iter.Seq[record]
}

// unsupportedFormats maps the first bytes of a file to its description.
var unsupportedFormats = map[string]string{"\xd0\xcf\x11\xe0": "an .xls or password-protected workbook", "%PDF": "a PDF document"}

func checkSignature(data []byte) error {
	for signature, description := range unsupportedFormats {
		if bytes.HasPrefix(data, []byte(signature)) {
			return fmt.Errorf("the file is %s; save it as .xlsx without a password, or as CSV UTF-8", description)
		}
	}
	return nil
}

// Open reads a CSV file or an .xlsx workbook, and finds the header that names columns.
func Open(input io.Reader, columns []Column, options Options) (*Table, error) {
	data, err := io.ReadAll(io.LimitReader(input, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("file exceeds the limit of %d bytes", MaxFileBytes)
	}
	if err := checkSignature(data); err != nil {
		return nil, err
	}
	var sources []source
	var sheetNames []string
	switch {
	case bytes.HasPrefix(data, []byte(workbookSignature)):
		sources, sheetNames, err = openSheets(data, options)
	case options.SheetName != "":
		err = errors.New("--sheet requires an .xlsx workbook, but the file is text")
	default:
		sources, err = openText(data, options.Encoding)
	}
	if err != nil {
		return nil, err
	}
	table, err := findTable(sources, columns)
	if err != nil {
		return nil, err
	}
	if table.checksDisplay = !options.SkipsDisplayChecks; table.checksDisplay && table.source.sheet != nil {
		if err := table.source.sheet.checkSheet(table.listReadFields()); err != nil {
			return nil, err
		}
	}
	table.IgnoredSheetNames = slices.DeleteFunc(sheetNames, func(name string) bool { return name == table.source.sheet.name })
	return table, nil
}

// Read is Open with the default options, followed by VisitRows.
func Read(input io.Reader, columns []Column, visitRow func(Row) error) error {
	table, err := Open(input, columns, Options{})
	if err != nil {
		return err
	}
	return table.VisitRows(visitRow)
}

// ReadFirstLine returns the start of a text file without its byte order mark, or the first row of a workbook
// with commas between its cells. It returns "" for any other ZIP archive.
func ReadFirstLine(input io.Reader) (string, error) {
	data, err := io.ReadAll(io.LimitReader(input, maxHeaderBytes))
	if err != nil || !bytes.HasPrefix(data, []byte(workbookSignature)) {
		return strings.TrimPrefix(string(data), ByteOrderMark), err
	}
	remainder, err := io.ReadAll(io.LimitReader(input, MaxFileBytes))
	if sheets, _, _ := openSheets(append(data, remainder...), Options{}); len(sheets) == 1 && len(sheets[0].sample) > 0 {
		return strings.Join(sheets[0].sample[0].cells, ","), err
	}
	return "", err
}

// VisitRows calls visitRow for each row below the header, except blank rows and repetitions of the header. It continues
// after an invalid row, and its error lists such rows by line. A table without rows is an error.
func (t *Table) VisitRows(visitRow func(Row) error) error {
	var failures []error
	row := Row{Cells: make([]string, len(t.fieldIndexes)), table: t}
	for row.record = range t.source.readRecords(t.header) {
		err := row.record.err
		if cells := row.record.cells; err == nil && (!slices.ContainsFunc(cells, isFilled) || slices.Equal(cells, t.header.cells)) {
			continue
		}
		row.Line = row.record.line
		if err == nil {
			err = t.selectCells(row.record, row.Cells)
		}
		if err == nil {
			if err := t.compareRivals(row.record); err != nil {
				return err // The other failures may come from reading the wrong column.
			}
			err = visitRow(row)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
		}
		if errors.Is(err, ErrTooManyRows) || errors.Is(err, ErrCalculationTimeout) {
			break
		}
		if len(failures) == maxReportedErrors {
			return errors.Join(append(failures, fmt.Errorf("stopped after %d invalid rows", maxReportedErrors))...)
		}
	}
	if row.Line == 0 {
		return errors.New("no rows follow the header")
	}
	return errors.Join(append(failures, t.checkRowLengths())...)
}
