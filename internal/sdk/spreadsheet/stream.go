package spreadsheet

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// streamHeadBytes is the start of a stream in which the header is searched.
	streamHeadBytes = 4 * maxHeaderBytes
	// maxStreamedRecordBytes keeps an unpaired quotation mark from reading the rest of a stream into memory.
	maxStreamedRecordBytes = 16 << 20
)

var errRecordTooLong = fmt.Errorf("the row exceeds %d bytes; it may have an unpaired quotation mark", maxStreamedRecordBytes)

// OpenStream is Open with the default options, except that it reads a CSV file of any size in bounded memory. The caller can then
// visit the rows only once.
func OpenStream(input io.Reader, columns []Column) (*Table, error) {
	buffered := bufio.NewReaderSize(input, streamHeadBytes)
	head, err := buffered.Peek(streamHeadBytes)
	if err != nil && err != io.EOF { //nolint:errorlint // Peek returns io.EOF itself.
		return nil, err
	}
	isText := !bytes.HasPrefix(head, []byte(workbookSignature)) && checkSignature(head) == nil
	if len(head) < streamHeadBytes || !isText || hasMacintoshLines(head) {
		return Open(buffered, columns, Options{})
	}
	decoded := transform.NewReader(buffered, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	if head, err = io.ReadAll(io.LimitReader(decoded, streamHeadBytes)); err != nil {
		return nil, err
	}
	sources, err := listTextSources(head, decoded)
	if err != nil {
		return nil, err
	}
	table, err := findTable(sources, columns)
	if err == nil {
		table.checksDisplay = true
	}
	return table, err
}

// recordLimiter fails once more than maxStreamedRecordBytes have been read since byteCount was cleared.
type recordLimiter struct {
	input     io.Reader
	byteCount int
}

func (l *recordLimiter) Read(buffer []byte) (count int, err error) {
	if l.byteCount > maxStreamedRecordBytes {
		return 0, errRecordTooLong
	}
	count, err = l.input.Read(buffer)
	l.byteCount += count
	return count, err
}
