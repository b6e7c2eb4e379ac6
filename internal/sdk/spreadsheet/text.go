package spreadsheet

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/goodsign/monday"
)

// ByteOrderMark starts a CSV file that is meant for a spreadsheet. Without it, Excel assumes the system's legacy encoding.
const ByteOrderMark = "\ufeff"

// minMonthAbbreviation is the length of the shortest prefix of a month's name that spreadsheets recognize.
const minMonthAbbreviation = 3

var (
	// embeddedFormulaPattern matches what becomes a formula where the semicolon is the delimiter.
	embeddedFormulaPattern = regexp.MustCompile(`;([ "]*[=+@-])`)
	booleanWords           = strings.Fields(`true false wahr falsch vrai faux verdadero falso verdadeiro vero waar onwaar sant falskt
		sand falsk sann usann tosi epätosi prawda fałsz pravda nepravda igaz hamis doğru yanliş yanlış истина ложь
		benar salah adevărat fals істина хибність хиба cert tõene väär tiesa netiesa melas patiess aplams točno netočno tačno netačno
		resnično neresnično вярно невярно αληθές ψευδές αληθεσ ψευδεσ egiazkoa faltsua đúng sai`)
	// currencySymbols are the symbols of letters that a locale reads as part of a number.
	currencySymbols = strings.Fields(`r rm rp rs kr s l lei ft kč zł kn km din lek lekë q bs gs b c n k ksh tsh ush sh rd fr sfr tl nt ls lt
		руб р грн лв ден дин`)
	// numericDatePattern matches a weekday before a date in digits.
	numericDatePattern = regexp.MustCompile(`^\pL+[.,]? *(\d\d?[./]\d\d?([./](\d{2,4})?)?|\d{1,4}-\d\d?-\d{1,4})( |$)`)
)

// monthSet has one bit for each month, from January.
type monthSet uint16

// getDateWords returns the words that dates contain in any language, each with the months that it can name.
var getDateWords = sync.OnceValue(func() map[string]monthSet {
	months := map[string]monthSet{"am": 0, "pm": 0, "de": 0, "mrz": 1 << 2}
	for _, locale := range monday.ListLocales() {
		for _, name := range splitWords(strings.Join(slices.Concat(monday.GetLongDays(locale), monday.GetShortDays(locale)), " ")) {
			if months[name] == 0 {
				months[name] = 0
			}
		}
		for index, text := range slices.Concat(monday.GetLongMonths(locale), monday.GetShortMonths(locale)) {
			for _, name := range splitWords(text) {
				letters := []rune(name)
				for length := min(minMonthAbbreviation, len(letters)); length <= len(letters); length++ {
					months[string(letters[:length])] |= 1 << (index % 12)
				}
			}
		}
	}
	return months
})

func splitWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
}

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

// IsConvertible reports whether a spreadsheet in any locale could read value as a formula, number, date or boolean,
// and so save it as different text.
func IsConvertible(value string) bool {
	if first, _ := utf8.DecodeRuneInString(value); !unicode.IsLetter(first) {
		return value != ""
	}
	if !strings.ContainsFunc(value, unicode.IsDigit) {
		return slices.Contains(booleanWords, strings.ToLower(strings.TrimSpace(value)))
	}
	words, hasMonth := splitWords(value), false
	if len(words) == 1 && (isCurrencyName(words[0], "") || slices.Contains(currencySymbols, words[0])) {
		return true
	}
	for _, word := range words {
		months, isDateWord := getDateWords()[word]
		if !isDateWord {
			return false
		}
		hasMonth = hasMonth || months != 0
	}
	return hasMonth || numericDatePattern.MatchString(value)
}
