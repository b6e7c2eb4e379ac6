package spreadsheet

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	// convertedWordPattern matches text that starts with a letter, and that spreadsheets convert to a boolean or a date.
	convertedWordPattern = regexp.MustCompile(
		`(?i)^(true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ .,/-]*\d[\d .,/:-]*)\s*$`,
	)
	// embeddedFormulaPattern matches what becomes a formula where the semicolon is the delimiter.
	embeddedFormulaPattern = regexp.MustCompile(`;([ "]*[=+@-])`)
)

// EscapeText returns value as a CSV cell that a spreadsheet keeps as text. It prefixes an apostrophe
// to anything that could be read as a formula, number, date or boolean, and replaces control
// characters and invalid UTF-8 with U+FFFD.
func EscapeText(value string) string {
	value = strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return utf8.RuneError
		}
		return character
	}, value)
	if strings.Contains(value, ";") {
		value = embeddedFormulaPattern.ReplaceAllString(value, ";'$1")
	}
	if IsConvertible(value) {
		return "'" + value
	}
	return value
}

// IsConvertible reports whether a spreadsheet could read value as a formula, number, date or boolean,
// and so save it as different text.
func IsConvertible(value string) bool {
	first, _ := utf8.DecodeRuneInString(value)
	return value != "" && (!unicode.IsLetter(first) || convertedWordPattern.MatchString(value))
}
