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
	if hasMacintoshLines(data) {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	return listTextSources(data, bytes.NewReader(nil))
}

// hasMacintoshLines recognizes Excel's "CSV (Macintosh)".
func hasMacintoshLines(data []byte) bool {
	return bytes.Count(data, []byte("\r")) > 2*bytes.Count(data, []byte("\n"))
}

// listTextSources is openText for decoded text that continues in tail.
func listTextSources(data []byte, tail io.Reader) (sources []source, err error) {
	if bytes.IndexByte(data[:min(len(data), maxHeaderBytes)], 0) >= 0 {
		return nil, errors.New("the file has NUL bytes, expected CSV text or an .xlsx workbook; for UTF-16 pass --encoding utf-16le")
	}
	for _, delimiter := range delimiters {
		sources = append(sources, newTextSource(data, tail, delimiter))
	}
	return sources, nil
}

func newReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t' // Trimming would merge the tabs around an empty cell.
	return reader
}

// newTextSource parses each line of the sample from its own start, so that a quotation mark in a title hides no later line.
func newTextSource(data []byte, tail io.Reader, delimiter rune) source {
	var sample []record
	var remainders [][]byte // By line: the data from its start.
	for remainder := data; len(sample) < sampleLineCount && len(remainder) > 0; _, remainder, _ = bytes.Cut(remainder, []byte("\n")) {
		reader := newReader(bytes.NewReader(remainder[:min(len(remainder), maxHeaderBytes)]), delimiter)
		cells, err := reader.Read()
		if err == nil {
			if line, _ := reader.FieldPos(0); line > 1 { // The reader skipped a blank line.
				cells = nil
			}
		}
		sample, remainders = append(sample, record{line: len(sample) + 1, cells: cells}), append(remainders, remainder)
	}
	return source{sample: sample, readRecords: func(header record) iter.Seq[record] {
		return readTextRecords(remainders[header.line-1], tail, delimiter, header.line-1)
	}}
}

// readTextRecords yields the records of data and tail after the first. skippedLineCount is the number of lines above data.
func readTextRecords(data []byte, tail io.Reader, delimiter rune, skippedLineCount int) iter.Seq[record] {
	return func(yield func(record) bool) {
		limiter := &recordLimiter{input: tail}
		reader := newReader(io.MultiReader(bytes.NewReader(data), limiter), delimiter)
		for lastLine := 0; ; limiter.byteCount = 0 {
			start := reader.InputOffset()
			cells, err := reader.Read()
			if errors.Is(err, io.EOF) {
				return
			}
			next := record{cells: cells}
			if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
				next.line, next.err = parseErr.StartLine, errUnpairedQuote
			} else if err != nil {
				yield(record{line: skippedLineCount + lastLine + 1, err: err})
				return
			} else {
				next.line, _ = reader.FieldPos(0)
			}
			lastLine, next.line = next.line, next.line+skippedLineCount
			if (start > 0 || err != nil) && !yield(next) {
				return
			}
		}
	}
}
