package spreadsheet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/currency"

	"github.com/nalora/nalora/protocol"
)

// tokenCodes are currencies outside ISO 4217, or newer than the library's list.
var tokenCodes = strings.Fields("USDC USDT PYUSD EURC BTC XBT ETH XRP DOGE LTC RMB MRU SLE VES XCG ZWG")

// ErrOtherCurrency starts the error about a currency that is not that of the network, or of the rest of the file.
var ErrOtherCurrency = errors.New("the currency is")

// currencyWords maps the names of currencies, in lower case and without a plural s, to the codes or the symbol that they stand for.
var currencyWords = map[string]string{
	"euro евро eurocent": "EUR", "dollar dólar dólare dollari доллар": "$", "pound sterling pfund pence": "£", "yen 円": "JPY",
	"franc franken franchi fr sfr rappen": "CHF XAF XOF XPF", "rupee": "INR PKR LKR NPR", "yuan renminbi 元": "CNY",
	"zloty złoty złotych zl grosze groszy groszach": "PLN", "forint forintban": "HUF",
	"ruble rouble rubel руб рублей рублях": "RUB BYN", "hryvnia грн": "UAH",
	"peso": "MXN ARS CLP COP UYU DOP PHP", "krona kronor krone kroner kronen koruna korun crown": "SEK NOK DKK ISK CZK",
	"lev leva лв": "BGN", "lira tl": "TRY", "real reai": "BRL", "rand": "ZAR", "won": "KRW", "baht": "THB", "shekel": "ILS",
	"dirham": "AED MAD", "dinar": "KWD BHD JOD TND RSD", "riyal": "SAR QAR", "naira": "NGN", "shilling": "KES TZS UGX",
	"ringgit": "MYR", "rupiah": "IDR", "bitcoin": "BTC", "tenge": "KZT", "quetzal quetzale": "GTQ", "tugrik": "MNT",
	"sol sole": "PEN", "dong đồng": "VND", "taka": "BDT", "cedi": "GHS", "birr": "ETB", "kwacha": "ZMW MWK", "kwanza": "AOA",
	"lari": "GEL", "manat": "AZN TMT", "dram": "AMD", "som": "KGS UZS", "kyat": "MMK", "kip": "LAK", "riel": "KHR",
	"rial": "OMR IRR YER", "ariary": "MGA", "metical": "MZN", "pula": "BWP", "guarani": "PYG", "boliviano": "BOB",
	"lempira": "HNL", "gourde": "HTG", "denar": "MKD", "lek": "ALL", "leu": "RON MDL", "rufiyaa": "MVR", "pataca": "MOP",
}

// getCurrencyCodes maps each current code and symbol, and each of currencyWords, to the codes that it can stand for.
var getCurrencyCodes = sync.OnceValue(func() map[string][]string {
	codes := map[string][]string{}
	for _, code := range tokenCodes {
		codes[code] = []string{code}
	}
	for query := currency.Query(); query.Next(); {
		unit := query.Unit()
		for _, name := range []string{unit.String(), fmt.Sprint(currency.Symbol(unit)), fmt.Sprint(currency.NarrowSymbol(unit))} {
			if !slices.Contains(codes[name], unit.String()) {
				codes[name] = append(codes[name], unit.String())
			}
		}
	}
	codes["RMB"] = codes["CNY"]
	for words, names := range currencyWords {
		for word := range strings.FieldsSeq(words) {
			for name := range strings.FieldsSeq(names) {
				if codes[word] = append(codes[word], codes[name]...); codes[name] == nil {
					codes[word] = append(codes[word], name)
				}
			}
		}
	}
	return codes
})

// isCurrencyName accepts codes, signs such as €, and the symbol of networkCode. Other symbols are not accepted, because
// some are letters that also scale a number, such as K.
func isCurrencyName(name, networkCode string) bool {
	letters := strings.TrimRightFunc(name, isCurrencySign)
	if len(letters) < len(name) && len(letters) <= 2 && letters == strings.ToUpper(NormalizeName(letters)) {
		return true
	}
	_, err := currency.ParseISO(name)
	return err == nil || (networkCode != "" && slices.Contains(resolveCurrency(name, networkCode), networkCode))
}

func isCurrencySign(character rune) bool { return unicode.Is(unicode.Sc, character) }

// resolveCurrency returns the codes that name can stand for, or nil if it names no known currency.
func resolveCurrency(name, networkCode string) []string {
	codes, lower := getCurrencyCodes(), strings.ToLower(name)
	switch {
	case name == "":
		return nil
	case strings.EqualFold(name, networkCode):
		return []string{networkCode}
	case codes[name] != nil:
		return codes[name]
	case codes[lower] != nil:
		return codes[lower]
	case len(name) > 3 && codes[strings.TrimSuffix(lower, "s")] != nil:
		return codes[strings.TrimSuffix(lower, "s")]
	case len(name) >= 3 && codes[strings.ToUpper(name)] != nil:
		return codes[strings.ToUpper(name)]
	case strings.ContainsFunc(name, isCurrencySign):
		return []string{name}
	}
	return nil
}

// CurrencyChecker requires that all the currencies that a file names are the same, and the network's if it has one.
type CurrencyChecker struct {
	Network       protocol.Currency
	possibleCodes []string // Those that every name so far can stand for.
	lastName      string
}

// CheckName fails unless name, a code, a symbol or a word, is empty or names that currency.
func (c *CurrencyChecker) CheckName(name string) error {
	if name == "" || name == c.lastName {
		return nil
	}
	codes := resolveCurrency(name, c.Network.Code)
	if codes == nil {
		codes = getCurrencyNames().resolveCell(name)
	}
	if codes == nil {
		codes = []string{strings.ToUpper(name)}
	}
	return c.checkCodes(name, codes)
}

// checkCodes is CheckName for a name that can stand for codes.
func (c *CurrencyChecker) checkCodes(name string, codes []string) error {
	codes = slices.Clone(codes)
	if c.Network.Code != "" && !slices.Contains(codes, c.Network.Code) {
		return fmt.Errorf("%w %.20q, but the network's is %s", ErrOtherCurrency, name, c.Network.Code)
	}
	if c.Network.Code == "" && c.lastName != "" {
		if codes = slices.DeleteFunc(codes, func(code string) bool { return !slices.Contains(c.possibleCodes, code) }); len(codes) == 0 {
			return fmt.Errorf("%w %.20q, but earlier in the file it is %.20q, and a network has only one",
				ErrOtherCurrency, name, c.lastName)
		}
	}
	c.possibleCodes, c.lastName = codes, strings.Clone(name)
	return nil
}

// isUnit reports whether name, which stands beside a number, is a currency. It need not be the network's.
func (c *CurrencyChecker) isUnit(name string) bool {
	return (c.isKnownName(name) && !isMinorUnitWord(name)) || isCurrencyName(name, c.Network.Code)
}

// CutUnit separates text into a number and the currency before or after it, if there is one.
func (c *CurrencyChecker) CutUnit(text string) (number, unit string) {
	isUnitCharacter := func(character rune) bool { return unicode.IsLetter(character) || isCurrencySign(character) }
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
