package spreadsheet

import (
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
)

// maxDigitRuns excludes random identifiers, for which there would be many formats to try.
const maxDigitRuns = 5

var (
	digitRunPattern = regexp.MustCompile(`\d+`)
	textPartPattern = regexp.MustCompile(`\d+|\pL+`)
	// dateConnectors are fixed text of a number format between the parts of a date.
	dateConnectors = strings.Fields("den der dem le the of il el del dne dnia dia op th st nd rd")
	yearPattern    = regexp.MustCompile(`^20\d\d$`)
)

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
	// The library takes a 0 in fixed text for a placeholder.
	return strings.Contains(displayed, "0") && len(digitRunPattern.FindAllStringIndex(displayed, -1)) <= maxDigitRuns
}

// ListMisreadings returns the texts as which a cell that displays displayed can have been read.
func (d *MisreadingDetector) ListMisreadings(displayed string) (texts []string) {
	if !CanBeMisread(displayed) {
		return nil
	}
	addReading := func(start, end int, placeholders string, cell sheetCell) {
		if prefix, suffix := displayed[:start], displayed[end:]; strings.Contains(prefix+suffix, "0") {
			texts = append(texts, d.formatValue(strings.ReplaceAll(`"`+prefix+`"`+placeholders+`"`+suffix+`"`, `""`, ""), cell))
		}
	}
	for _, part := range textPartPattern.FindAllStringIndex(displayed, -1) {
		start, end := part[0], part[1]
		addReading(start, len(displayed), "@", sheetCell{kind: kindText, value: displayed[start:]})
		value := displayed[start:end]
		if !isDigits(value) || (yearPattern.MatchString(value) && keepDigits(displayed[end:]) != "") {
			continue
		}
		for width := 1; width <= len(value); width++ {
			if value[0] != '0' || width == len(value) {
				addReading(start, end, strings.Repeat("0", width), sheetCell{kind: kindNumber, value: strings.TrimLeft(value, "0")})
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

// NormalizeDate returns "" unless text has the name of a month. Otherwise the result depends neither on the language of the date nor
// on the order of its parts, because format version 3 read some dates in another language than the displayed one.
// A date is an unbroken sequence of numbers and date words with a month. A word that names several months counts as other text.
func NormalizeDate(text string) string {
	var normalized, sequence, dateParts []string
	hasDate, hasMonth := false, false
	endSequence := func() {
		if hasMonth {
			sequence, hasDate = slices.Sorted(slices.Values(dateParts)), true
		}
		normalized = append(normalized, sequence...)
		sequence, dateParts, hasMonth = nil, nil, false
	}
	for _, word := range textPartPattern.FindAllString(strings.ToLower(text), -1) {
		months, isDateWord := getDateWords()[word]
		switch monthCount := bits.OnesCount16(uint16(months)); {
		case isDigits(word):
			dateParts = append(dateParts, strings.TrimLeft(word, "0"))
		case slices.Contains(dateConnectors, word):
		case !isDateWord || monthCount > 1 || (hasMonth && (word == "am" || word == "pm")):
			endSequence()
			normalized = append(normalized, word)
			continue
		case monthCount == 1:
			dateParts, hasMonth = append(dateParts, fmt.Sprint("month", months)), true
		}
		sequence = append(sequence, word)
	}
	if endSequence(); !hasDate {
		return ""
	}
	return strings.Join(normalized, " ")
}
