package spreadsheet

import (
	"regexp"
	"slices"
	"strings"
)

var (
	currencyHeadingPattern = regexp.MustCompile(`^(payment|payout|transfer|amount)?(currency|ccy|curr?)(code)?$|^(währung|devise|moneda)$`)
	addressPattern         = regexp.MustCompile(`(?i)nal1[a-z0-9]{8}`)
	amountWords            = strings.Fields("amount amt betrag montant importe importo bedrag valor kwota")
	// qualifierWords leave the meaning of an amount's heading unchanged, as "gross" or "tax" would not.
	qualifierWords = strings.Fields("payment payout transfer net total to pay payable due in unit units")
)

// CurrencyColumn is the optional column for CurrencyChecker.CheckName.
var CurrencyColumn = Column{
	Names: []string{"currency"}, CanBeHidden: true,
	IsSynonym: func(heading string) bool { return currencyHeadingPattern.MatchString(NormalizeName(heading)) },
}

// ResemblesAddress also accepts a mistyped address, and one among other text.
func ResemblesAddress(cell string) bool {
	if len(cell) < len("nal1")+8 || !strings.Contains(cell, "1") {
		return false
	}
	return isPlainAddress(cell) || addressPattern.MatchString(cell)
}

// isPlainAddress is the common case of ResemblesAddress, without the cost of a pattern.
func isPlainAddress(cell string) bool {
	return strings.HasPrefix(cell, "nal1") && strings.Trim(cell[4:12], "abcdefghijklmnopqrstuvwxyz0123456789") == ""
}

// IsAmountHeading reports whether heading names the amount of a payment, as "Amount (EUR)" does. currencyCode is the network's.
func IsAmountHeading(heading, currencyCode string) bool {
	words := wordPattern.FindAllString(heading, -1)
	isAmountWord := func(word string) bool { return slices.Contains(amountWords, strings.ToLower(word)) }
	return slices.ContainsFunc(words, isAmountWord) && !slices.ContainsFunc(words, func(word string) bool {
		return !isAmountWord(word) && !slices.Contains(qualifierWords, strings.ToLower(word)) && !isMinorUnitWord(word) &&
			!isCurrencyName(word, currencyCode)
	})
}
