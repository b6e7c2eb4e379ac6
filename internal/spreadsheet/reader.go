// Package spreadsheet reads CSV files as spreadsheets save them, and writes cells that stay text.
package spreadsheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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

type table struct {
	reader           *csv.Reader
	skippedLineCount int   // Lines above the reader's input.
	fieldCount       int   // Up to the last named column.
	fieldIndexes     []int // By Column; -1 if absent.
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func newReader(data []byte, delimiter rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t' // Trimming would merge the tabs around an empty cell.
	return reader
}

func findHeader(data []byte, columns []Column) (*table, error) {
	for lineIndex := 0; lineIndex <= maxTitleLines && len(data) > 0; lineIndex++ {
		for _, delimiter := range delimiters {
			header, err := newReader(data[:min(len(data), maxHeaderBytes)], delimiter).Read()
			if err != nil {
				continue
			}
			if result, err := matchHeader(header, columns); err != nil {
				return nil, err
			} else if result != nil {
				result.reader, result.skippedLineCount = newReader(data, delimiter), lineIndex
				_, err = result.reader.Read() // The header again.
				return result, err
			}
		}
		_, data, _ = bytes.Cut(data, []byte("\n"))
	}
	var requiredNames []string
	for _, column := range columns {
		if column.IsRequired {
			requiredNames = append(requiredNames, column.Names[0])
		}
	}
	return nil, fmt.Errorf("no header with the columns %s in the first %d lines; expected CSV text, not a workbook",
		strings.Join(requiredNames, " and "), maxTitleLines+1)
}

// matchHeader returns nil if header lacks a required column.
func matchHeader(header []string, columns []Column) (*table, error) {
	result := &table{fieldIndexes: slices.Repeat([]int{-1}, len(columns))}
	var ambiguity error
	for fieldIndex, name := range header {
		if isFilled(name) {
			result.fieldCount = fieldIndex + 1
		}
		index := slices.IndexFunc(columns, func(column Column) bool { return slices.Contains(column.Names, normalizeName(name)) })
		if index < 0 {
			continue
		}
		if previous := result.fieldIndexes[index]; previous >= 0 {
			ambiguity = fmt.Errorf("the header has two %s columns, %q and %q; rename one", columns[index].Names[0], header[previous], name)
		}
		result.fieldIndexes[index] = fieldIndex
	}
	for index, column := range columns {
		if column.IsRequired && result.fieldIndexes[index] < 0 {
			return nil, nil
		}
	}
	return result, ambiguity
}

func (t *table) selectCells(record, cells []string) error {
	if len(record) > t.fieldCount && slices.ContainsFunc(record[t.fieldCount:], isFilled) {
		return fmt.Errorf("the row has more cells than the header's %d; quote any cell that contains %q", t.fieldCount, t.reader.Comma)
	}
	for index, fieldIndex := range t.fieldIndexes {
		cells[index] = ""
		if fieldIndex >= 0 && fieldIndex < len(record) {
			cells[index] = strings.TrimSpace(record[fieldIndex])
		}
		if !utf8.ValidString(cells[index]) || strings.ContainsRune(cells[index], utf8.RuneError) {
			return fmt.Errorf("cell %.80q is not UTF-8; save the file as CSV UTF-8", cells[index])
		}
	}
	return nil
}
