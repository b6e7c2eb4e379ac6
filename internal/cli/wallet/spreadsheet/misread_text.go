package spreadsheet

import (
	"slices"
	"strings"
	"unicode"
)

// prefixSeparators can end the fixed text before a running number.
const prefixSeparators = "-/. _"

// maxCachedFormats bounds the styles of a MisreadingDetector, because the library's time for a new one grows with their number.
const maxCachedFormats = 256

// MisreadingDetector recognizes the text that format version 3 read from a number format with digits in its fixed text, such as
// INV-2000-0042 for INV-2027-0042. The zero value is ready for use.
type MisreadingDetector struct {
	formatter formatter
	styles    map[string]*cellStyle // By format code.
}

// CanBeMisread is a fast test for whether displayed can have misreadings.
func CanBeMisread(displayed string) bool {
	digitIndex := strings.IndexFunc(displayed, unicode.IsDigit)
	return digitIndex >= 0 && strings.ContainsAny(displayed[digitIndex:], prefixSeparators)
}

// ListMisreadings returns the texts as which a cell that displays displayed can have been read.
func (d *MisreadingDetector) ListMisreadings(displayed string) (texts []string) {
	for index := 1; index < len(displayed); index++ {
		prefix, value := displayed[:index], displayed[index:]
		if !strings.ContainsAny(prefix[index-1:], prefixSeparators) || !CanBeMisread(prefix) {
			continue
		}
		texts = append(texts, d.formatValue(`"`+prefix+`"@`, sheetCell{kind: kindText, value: value}))
		number := sheetCell{kind: kindNumber, value: strings.TrimLeft(value, "0")}
		for width := 1; width <= len(value) && isDigits(value); width++ {
			if value[0] != '0' || width == len(value) {
				texts = append(texts, d.formatValue(`"`+prefix+`"`+strings.Repeat("0", width), number))
			}
		}
	}
	return slices.DeleteFunc(texts, func(text string) bool { return text == "" || text == displayed })
}

func (d *MisreadingDetector) formatValue(code string, cell sheetCell) string {
	if d.styles == nil || len(d.styles) == maxCachedFormats {
		*d = MisreadingDetector{styles: map[string]*cellStyle{}}
	}
	if d.styles[code] == nil {
		d.styles[code] = newCellStyle(0, code)
	}
	cell.style = d.styles[code]
	text, _ := d.formatter.formatCell(cell) // After an error, the cell was refused and not misread.
	return trimCell(text)
}
