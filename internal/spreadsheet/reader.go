// Package spreadsheet reads CSV files as spreadsheets save them, and writes cells that stay text.
package spreadsheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxFileBytes bounds the file that Read holds in memory.
	MaxFileBytes = 512 << 20
	// maxTitleLines is the number of lines that can precede the header.
	maxTitleLines = 20
	// maxHeaderBytes bounds the text that is parsed for each candidate header and delimiter.
	maxHeaderBytes = 1 << 20
	// maxReportedErrors bounds the invalid rows that one error lists.
	maxReportedErrors = 20
	delimiters        = ",;\t|"
)

// ErrTooManyRows ends Read at the row whose visit returns it.
var ErrTooManyRows = errors.New("too many rows")

// Column describes a column that a header can name.
type Column struct {
	Names      []string // In lower case, without spaces or punctuation. Errors use the first.
	IsRequired bool
}

// Row is one data row.
type Row struct {
	Line  int      // In the file, from 1.
	Cells []string // One per Column, trimmed; empty if the column is absent. Valid only during the visit.
}

// Read calls visitRow for each data row of input. It skips a byte order mark, lines above the header,
// blank rows and unknown columns; the delimiter is the one that yields a header with the required
// columns. It continues after an invalid row, and its error lists such rows by line. A file without rows is an error.
func Read(input io.Reader, columns []Column, visitRow func(Row) error) error {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)), MaxFileBytes+1))
	if err != nil {
		return err
	}
	if len(data) > MaxFileBytes {
		return fmt.Errorf("file exceeds the limit of %d bytes", MaxFileBytes)
	}
	if !bytes.Contains(data, []byte("\n")) { // Excel's "CSV (Macintosh)".
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	table, err := findHeader(data, columns)
	if err != nil {
		return err
	}
	var failures []error
	row := Row{Cells: make([]string, len(columns))}
	for len(failures) < maxReportedErrors {
		record, err := table.reader.Read()
		if errors.Is(err, io.EOF) {
			if row.Line == 0 && len(failures) == 0 {
				return errors.New("no rows follow the header")
			}
			return errors.Join(failures...)
		}
		if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			failures = append(failures, fmt.Errorf("line %d: %w", table.skippedLineCount+parseErr.StartLine, parseErr.Err))
			continue
		}
		if !slices.ContainsFunc(record, isFilled) {
			continue
		}
		line, _ := table.reader.FieldPos(0)
		row.Line = table.skippedLineCount + line
		if err = table.selectCells(record, row.Cells); err == nil {
			err = visitRow(row)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
		}
		if errors.Is(err, ErrTooManyRows) {
			return errors.Join(failures...)
		}
	}
	return errors.Join(append(failures, fmt.Errorf("stopped after %d invalid rows", maxReportedErrors))...)
}
