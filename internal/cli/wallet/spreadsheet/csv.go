package spreadsheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"iter"
)

const (
	// maxHeaderBytes bounds the text that is parsed for each candidate header and delimiter.
	maxHeaderBytes = 1 << 20
	delimiters     = ",;\t|"
)

var errUnpairedQuote = errors.New(`a quotation mark (") is unpaired or inside an unquoted cell; remove it, or quote the cell and double it`)

// openText returns one source for each delimiter.
func openText(data []byte, encodingName string) (sources []source, err error) {
	if data, err = decodeText(data, encodingName); err != nil {
		return nil, err
	}
	if bytes.IndexByte(data[:min(len(data), maxHeaderBytes)], 0) >= 0 {
		return nil, errors.New("the file has NUL bytes, expected CSV text or an .xlsx workbook; for UTF-16 pass --encoding utf-16le")
	}
	if bytes.Count(data, []byte("\r")) > 2*bytes.Count(data, []byte("\n")) { // Excel's "CSV (Macintosh)".
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	for _, delimiter := range delimiters {
		sources = append(sources, newTextSource(data, delimiter))
	}
	return sources, nil
}

func newReader(data []byte, delimiter rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t' // Trimming would merge the tabs around an empty cell.
	return reader
}

// newTextSource parses each line of the sample from its own start, so that a quotation mark in a title hides no later line.
func newTextSource(data []byte, delimiter rune) source {
	var sample []record
	var remainders [][]byte // By line: the data from its start.
	for remainder := data; len(sample) < sampleLineCount && len(remainder) > 0; _, remainder, _ = bytes.Cut(remainder, []byte("\n")) {
		reader := newReader(remainder[:min(len(remainder), maxHeaderBytes)], delimiter)
		cells, err := reader.Read()
		if err == nil {
			if line, _ := reader.FieldPos(0); line > 1 { // The reader skipped a blank line.
				cells = nil
			}
		}
		sample, remainders = append(sample, record{line: len(sample) + 1, cells: cells}), append(remainders, remainder)
	}
	return source{sample: sample, readRecords: func(header record) iter.Seq[record] {
		return readTextRecords(remainders[header.line-1], delimiter, header.line-1)
	}}
}

// readTextRecords yields the records of data after the first. skippedLineCount is the number of lines above data.
func readTextRecords(data []byte, delimiter rune, skippedLineCount int) iter.Seq[record] {
	return func(yield func(record) bool) {
		reader := newReader(data, delimiter)
		for {
			start := reader.InputOffset()
			cells, err := reader.Read()
			if errors.Is(err, io.EOF) {
				return
			}
			next := record{cells: cells}
			if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
				next.line, next.err = parseErr.StartLine, errUnpairedQuote
			} else {
				next.line, _ = reader.FieldPos(0)
			}
			next.line += skippedLineCount
			if (start > 0 || err != nil) && !yield(next) {
				return
			}
		}
	}
}
