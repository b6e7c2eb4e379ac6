package spreadsheet

import "regexp"

var (
	currencyHeadingPattern = regexp.MustCompile(`^(payment|payout|transfer|amount)?(currency|ccy|curr?)(code)?$|^(währung|devise|moneda)$`)
	// payableHeadingPattern matches the headings of numbers that somebody could take for the amount, unless
	// componentHeadingPattern shows that they are a term of its calculation, a date or an identifier.
	payableHeadingPattern = regexp.MustCompile(`(?i)amount|amt|betrag|montant|import[eo]|bedrag|valor|kwota|total|sum|zahlung|pay|` +
		`(^|[^\pL])(net|due|final|owed|owing|outstanding|remaining|balance|transfer|take.?home|value|` +
		`after|actual|disburs|remit|corrected|adjusted|revised|approved)`)
	// remainderHeadingPattern matches further such headings, unless quantityHeadingPattern shows a count or a date.
	remainderHeadingPattern = regexp.MustCompile(`(?i)zahlen|[uü]e?berweis|betalen|paga[rz]|zap[łl]at|wyp[łl]at|l[ií]quido|r[ée]gler|` +
		`(^|[^\pL])((un)?paid|open|offen|openstaand|send|wire|verser|receives|solde|saldo|rest[eo]?|restante|pendiente)($|[^\pL])`)
	// quantityHeadingPattern matches only whole headings, since a longer one such as "To be paid this week" names money again.
	quantityHeadingPattern = regexp.MustCompile(`(?i)^\W*((hours?|days?|weeks?|date|last)\W+\pL+|` +
		`((zu|te)\W+)?\pL+\W+(hours?|days?|weeks?|leave|holidays?|tickets?|date|until|since|bis|am|voor))\W*$`)
	// partHeadingPattern matches a part of the amount or a comparison with it, either of which equals the amount minus another column.
	partHeadingPattern = regexp.MustCompile(`(?i)\b(expenses?|interest|principal|shipping|commission|tips?|allowances?|ytd|` +
		`change|variance|excl\W+(vat|tax))\b|^\W*salary\W*$`)
	componentHeadingPattern = regexp.MustCompile(`^(total)?(gross|brutto|base|basic|tax|vat|fee|deduction|discount|bonus|overtime)s?` +
		`(amount|amt|betrag|pay)?$|` +
		`^(pay(ee|er|roll|slip))(id|no|nr|number|code)?$|^(pay(ment|out|roll)?|transfer|due|value|total|net|paid|open|send)` +
		`(on|at|by|date|period|week|month|year|run|id|no|nr|number|code|grade|terms|rate|hours|days)$`)
	addressPattern = regexp.MustCompile(`(?i)nal1[a-z0-9]{8}`)
)

// CurrencyColumn is the optional column for AmountColumn.CheckCurrency.
var CurrencyColumn = Column{
	Names: []string{"currency"}, CanBeHidden: true,
	IsSynonym: func(heading string) bool { return currencyHeadingPattern.MatchString(NormalizeName(heading)) },
}

// IsAmountRival is the Column.IsRival of amounts.
func IsAmountRival(heading string) bool {
	isRemainder := remainderHeadingPattern.MatchString(heading) && !quantityHeadingPattern.MatchString(heading)
	return (isRemainder || payableHeadingPattern.MatchString(heading)) && !componentHeadingPattern.MatchString(NormalizeName(heading))
}

// ResemblesAddress also accepts a mistyped address, and one among other text.
func ResemblesAddress(cell string) bool { return addressPattern.MatchString(cell) }
