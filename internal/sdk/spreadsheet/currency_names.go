package spreadsheet

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// maxNameWords and maxUnspacedNameRunes bound the names that are found within a text.
	maxNameWords, maxUnspacedNameRunes = 3, 12
	// A noun that names minCommonNounCodes currencies, such as "dollar", is rarely another word. Others, such as "mark", often are.
	minCommonNounCodes = 4
	minNounRunes       = 4
)

// compressedNames has the names of currencies in about 40 languages. They are from the Unicode CLDR, under the Unicode License v3.
//
//go:generate node generate_currency_names.mjs
//go:embed currency_names.tsv.gz
var compressedNames []byte

// caseEndings follow a stem in a phrase such as "in dollars".
var caseEndings = strings.Fields("ina eina issa eissa ades ides tes ban ben ában ach ách ech och ima ama ih ah omis ах ях има ама")

// currencyNames maps words in lower case, separated by spaces, to the codes that they can stand for.
type currencyNames struct{ names, nouns, stems map[string][]string }

var getCurrencyNames = sync.OnceValue(func() currencyNames {
	reader, _ := gzip.NewReader(bytes.NewReader(compressedNames)) // Every test of a name reads this constant.
	text, _ := io.ReadAll(reader)
	kinds := map[string]map[string][]string{"name": {}, "noun": {}, "stem": {}}
	for line := range strings.Lines(string(text)) {
		fields := strings.Split(line, "\t")
		kinds[fields[0]][fields[1]] = strings.Fields(fields[2])
	}
	return currencyNames{kinds["name"], kinds["noun"], kinds["stem"]}
})

func splitLetters(text string) []string {
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsMark(character) }
	return strings.FieldsFunc(norm.NFKC.String(text), isSeparator)
}

// resolvePhrase returns the codes of the currency that words name in any position, or nil. A single word must not be capitalized,
// because it can then name a person or a firm.
func (n currencyNames) resolvePhrase(words []string) []string {
	if len(words) != 1 {
		return n.names[strings.ToLower(strings.Join(words, " "))]
	}
	word := strings.TrimPrefix(strings.TrimPrefix(words[0], "بال"), "ال")
	isLong, isUncased := utf8.RuneCountInString(word) >= minNounRunes, word == strings.ToUpper(word) && utf8.RuneCountInString(word) > 1
	if codes := n.nouns[word]; len(codes) >= minCommonNounCodes && (isLong || isUncased) {
		return codes
	}
	if isUncased {
		return n.names[word]
	}
	for _, ending := range caseEndings {
		if stem, hasEnding := strings.CutSuffix(word, ending); hasEnding && n.stems[stem] != nil {
			return n.stems[stem]
		}
	}
	return nil
}

// resolveCell returns the codes of the currency that is all of cell, before any parenthesis, or nil.
func (n currencyNames) resolveCell(cell string) []string {
	if len(cell) > maxStatementBytes || strings.ContainsAny(cell, "0123456789") {
		return nil
	}
	name, _, _ := strings.Cut(cell, "(")
	return n.resolvePhrase(splitLetters(name))
}

// checkNames fails if text has the name of another currency in any language.
func (c *CurrencyChecker) checkNames(text string) (err error) {
	names, words := getCurrencyNames(), splitLetters(text)
	checkPhrase := func(codes []string, phrase ...string) {
		if codes != nil && err == nil {
			err = c.checkCodes(strings.Join(phrase, " "), codes)
		}
	}
	for index, word := range words {
		for end := index + 1; end <= min(index+maxNameWords, len(words)); end++ {
			checkPhrase(names.resolvePhrase(words[index:end]), words[index:end]...)
		}
		if runes := []rune(word); slices.ContainsFunc(runes, isOfUnspacedScript) {
			for start := range runes {
				for end := start + 2; end <= min(start+maxUnspacedNameRunes, len(runes)); end++ {
					checkPhrase(names.names[string(runes[start:end])], string(runes[start:end]))
				}
			}
		}
	}
	return err
}

func isOfUnspacedScript(character rune) bool {
	return unicode.In(character, unicode.Han, unicode.Katakana, unicode.Thai)
}
