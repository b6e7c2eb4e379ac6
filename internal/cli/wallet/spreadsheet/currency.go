package spreadsheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"github.com/nalora/nalora/protocol"
)

// minorUnit is the unit of a heading such as "Amount (cents)".
const minorUnit = "minor"

var (
	headingWordPattern = regexp.MustCompile(`[A-Z]*\p{Sc}|[\pL\d%]+`)
	amountWords        = []string{"amount", "amt", "betrag", "montant", "importe", "importo", "bedrag", "valor", "kwota"}
	// qualifierWords leave the meaning of an amount's heading unchanged, as "gross" or "tax" would not.
	qualifierWords = []string{"payment", "payout", "transfer", "net", "total", "to", "pay", "payable", "due", "in", "unit", "units"}
	minorUnitWords = strings.Fields(minorUnit + " cent cents pence eurocent eurocents centime centimes centen centavos céntimos centimos " +
		"centesimi grosze groszy groszach rappen")
)

// IsAmountHeading reports whether heading names the amount of a payment, as "Amount (EUR)" does. currencyCode is the network's.
func IsAmountHeading(heading, currencyCode string) bool {
	_, isAmount := parseAmountHeading(heading, currencyCode)
	return isAmount
}

// parseAmountHeading returns the currency that heading names, or minorUnit, or "". It also finds the unit of a heading that
// only a flag selects, such as "Salary (USD)".
func parseAmountHeading(heading, currencyCode string) (unit string, isAmount bool) {
	hasOtherWord := false
	for _, word := range headingWordPattern.FindAllString(heading, -1) {
		switch lower := strings.ToLower(word); {
		case slices.Contains(amountWords, lower):
			isAmount = true
		case slices.Contains(qualifierWords, lower):
		case unit == "" && slices.Contains(minorUnitWords, lower):
			unit = minorUnit
		case unit == "" && isCurrencyName(word, currencyCode):
			unit = word
		default:
			hasOtherWord = true
		}
	}
	return unit, isAmount && !hasOtherWord
}

// isCurrencyName accepts codes, signs such as €, and the symbol of networkCode. Other symbols are not accepted, because
// some are letters that also scale a number, such as K.
func isCurrencyName(name, networkCode string) bool {
	letters := strings.TrimRightFunc(name, func(character rune) bool { return unicode.Is(unicode.Sc, character) })
	if len(letters) < len(name) && len(letters) <= 2 && letters == strings.ToUpper(NormalizeName(letters)) {
		return true
	}
	_, err := currency.ParseISO(name)
	return err == nil || namesCurrency(name, networkCode)
}

// namesCurrency reports whether name is code, or a symbol of that currency.
func namesCurrency(name, code string) bool {
	if strings.EqualFold(name, code) {
		return true
	}
	unit, err := currency.ParseISO(code)
	return err == nil && (name == fmt.Sprint(currency.Symbol(unit)) || name == fmt.Sprint(currency.NarrowSymbol(unit)))
}

// currencyChecker requires that all the currencies that a file names are the same, and the network's if it has one.
type currencyChecker struct {
	network       protocol.Currency
	acceptedNames []string
}

func (c *currencyChecker) checkName(name string) error {
	if name == "" || slices.Contains(c.acceptedNames, name) {
		return nil
	}
	if c.network.Code != "" && !namesCurrency(name, c.network.Code) {
		return fmt.Errorf("the currency is %.20q, but the network's is %s", name, c.network.Code)
	}
	for _, accepted := range c.acceptedNames {
		if c.network.Code == "" && !namesCurrency(name, accepted) && !namesCurrency(accepted, name) {
			return fmt.Errorf("the currency is %.20q, but earlier in the file it is %.20q, and a network has only one", name, accepted)
		}
	}
	c.acceptedNames = append(c.acceptedNames, strings.Clone(name))
	return nil
}

// isUnit reports whether name is a currency, which need not be the network's.
func (c *currencyChecker) isUnit(name string) bool {
	return slices.Contains(c.acceptedNames, name) || isCurrencyName(name, c.network.Code)
}

// cutUnit separates text into a number and the currency before or after it, if there is one.
func (c *currencyChecker) cutUnit(text string) (number, unit string) {
	isUnitCharacter := func(character rune) bool { return unicode.IsLetter(character) || unicode.Is(unicode.Sc, character) }
	number = strings.TrimLeftFunc(text, isUnitCharacter)
	if unit = text[:len(text)-len(number)]; unit == "" {
		number = strings.TrimRightFunc(text, isUnitCharacter)
		unit = text[len(number):]
	}
	if unit == "" || !c.isUnit(unit) {
		return text, ""
	}
	return trimCell(number), unit
}
