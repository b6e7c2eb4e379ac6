package spreadsheet

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// table reads the rows below a header.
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
			result, err := matchHeader(header, columns)
			if err != nil {
				return nil, err
			}
			if result != nil {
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
