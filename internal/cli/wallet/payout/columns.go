package payout

import (
	"regexp"

	"github.com/nalora/nalora/internal/cli/wallet/spreadsheet"
)

const (
	columnRecipient = iota
	columnAmount
	columnReference
	columnCurrency
)

var (
	recipientHeadingPattern = regexp.MustCompile(`^((recipient|payee|beneficiary|destination|payto|to|employee|supplier)s?)?(nalora)?` +
		`((wallet|account)(id|number|no)?)?(address)?$|^(empfänger|bénéficiaire|destinataire|beneficiario|destinatario|adresse)$`)
	referenceHeadingPattern = regexp.MustCompile(`^(payment|payout|transfer|payee|remittance)?(ref|reference)(no|nr|number|id|text)?$|` +
		`^(remittanceinfo(rmation)?|verwendungszweck|referenz|référence|referencia|causale)$`)
	currencyHeadingPattern = regexp.MustCompile(`^(payment|payout|transfer|amount)?(currency|ccy|curr?)(code)?$|^(währung|devise|moneda)$`)
	// payerHeadingPattern matches the headings of addresses that nobody takes for the recipient.
	payerHeadingPattern = regexp.MustCompile(`^((pay|paid)?from|payer|sender|source|debtor|debit|ordering|funding)`)
	// payableHeadingPattern matches the headings of numbers that somebody could take for the amount, unless
	// componentHeadingPattern shows that they are a term of its calculation, a date or an identifier.
	payableHeadingPattern = regexp.MustCompile(`(?i)amount|amt|betrag|montant|import[eo]|bedrag|valor|kwota|total|sum|zahlung|pay|` +
		`(^|[^\pL])(net|due|final|owed|owing|outstanding|remaining|balance|transfer|take.?home|value|` +
		`after|actual|disburs|remit|corrected|adjusted|revised|approved)`)
	componentHeadingPattern = regexp.MustCompile(`^(total)?(gross|brutto|base|basic|tax|vat|fee|deduction|discount)s?` +
		`(amount|amt|betrag|pay)?$|` +
		`^(pay(ee|er|roll|slip))(id|no|nr|number|code)?$|^(pay(ment|out|roll)?|transfer|due|value|total|net)` +
		`(date|period|week|month|year|run|id|no|nr|number|code|grade|terms|rate|hours|days)$`)
	addressPattern = regexp.MustCompile(`(?i)nal1[a-z0-9]{8}`)
)

// listColumns returns the columns of a payout file.
func listColumns(options FileOptions) []spreadsheet.Column {
	matchName := func(pattern *regexp.Regexp) func(string) bool {
		return func(heading string) bool {
			name := spreadsheet.NormalizeName(heading)
			return name != "" && pattern.MatchString(name)
		}
	}
	return []spreadsheet.Column{
		columnRecipient: {
			Names: []string{"recipient", "address", "recipientaddress", "payee", "to"}, IsRequired: true,
			IsSynonym: matchName(recipientHeadingPattern), IsValue: resemblesAddress,
			IsRival:   func(heading string) bool { return !matchName(payerHeadingPattern)(heading) },
			Selection: options.RecipientColumn, FlagName: "--recipient-column",
		},
		columnAmount: {
			Names: []string{"amount"}, IsRequired: true, IsAmount: true,
			IsSynonym: func(heading string) bool { return spreadsheet.IsAmountHeading(heading, options.Currency.Code) },
			IsRival: func(heading string) bool {
				return payableHeadingPattern.MatchString(heading) && !matchName(componentHeadingPattern)(heading)
			},
			Selection: options.AmountColumn, FlagName: "--amount-column",
		},
		columnReference: {
			Names: []string{"reference", "paymentreference", "ref", "memo"}, IsSynonym: matchName(referenceHeadingPattern),
			Selection: options.ReferenceColumn, FlagName: "--reference-column",
		},
		columnCurrency: {Names: []string{"currency"}, IsSynonym: matchName(currencyHeadingPattern)},
	}
}

// resemblesAddress also accepts a mistyped address, and one among other text.
func resemblesAddress(cell string) bool { return addressPattern.MatchString(cell) }
