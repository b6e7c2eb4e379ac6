package spreadsheet

import "regexp"

var (
	currencyHeadingPattern = regexp.MustCompile(`^(payment|payout|transfer|amount)?(currency|ccy|curr?)(code)?$|^(währung|devise|moneda)$`)
	addressPattern         = regexp.MustCompile(`(?i)nal1[a-z0-9]{8}`)
)

// CurrencyColumn is the optional column for AmountColumn.CheckCurrency.
var CurrencyColumn = Column{
	Names: []string{"currency"}, CanBeHidden: true,
	IsSynonym: func(heading string) bool { return currencyHeadingPattern.MatchString(NormalizeName(heading)) },
}

// ResemblesAddress also accepts a mistyped address, and one among other text.
func ResemblesAddress(cell string) bool { return addressPattern.MatchString(cell) }
