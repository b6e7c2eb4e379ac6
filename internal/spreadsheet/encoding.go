package spreadsheet

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxLatinRun is the longest run of non-ASCII bytes in Latin text, as in "Größe". Words of other scripts have longer ones.
const maxLatinRun = 2

// decodeText converts data to UTF-8. A byte order mark overrides encodingName, which may be empty. Each byte whose
// meaning is unknown becomes utf8.RuneError.
func decodeText(data []byte, encodingName string) ([]byte, error) {
	decoder := unicode.UTF8.NewDecoder()
	if encodingName != "" {
		encoding, err := htmlindex.Get(encodingName)
		if err != nil {
			return nil, fmt.Errorf("--encoding is %.40q, expected a name such as windows-1252, windows-1251 or utf-16le", encodingName)
		}
		decoder = encoding.NewDecoder()
	} else if isLatinCodePage(data) {
		return decodeLatinCodePage(data), nil
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(decoder), data)
	return decoded, err
}

// isLatinCodePage reports whether data has lines as Windows saves them, no UTF-8 sequence, no UTF-16, and no word of another script.
func isLatinCodePage(data []byte) bool {
	if utf8.Valid(data) || !bytes.Contains(data, []byte("\n")) || bytes.IndexByte(data, 0) >= 0 {
		return false
	}
	runLength := 0
	for index, value := range data {
		if value < utf8.RuneSelf {
			runLength = 0
			continue
		}
		if _, size := utf8.DecodeRune(data[index:]); size > 1 || runLength == maxLatinRun {
			return false
		}
		runLength++
	}
	return true
}

// decodeLatinCodePage decodes the bytes on which the Western, Central European and Turkish code pages of Windows agree.
// It leaves out those from 0x81 to 0x9f, which are letters in the code pages of DOS.
func decodeLatinCodePage(data []byte) (decoded []byte) {
	for _, value := range data {
		character := charmap.Windows1252.DecodeByte(value)
		if character != charmap.Windows1250.DecodeByte(value) || character != charmap.Windows1254.DecodeByte(value) ||
			(value > 0x80 && value < 0xa0) {
			character = utf8.RuneError
		}
		decoded = utf8.AppendRune(decoded, character)
	}
	return decoded
}
