package payout

import (
	"regexp"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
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
	// payerHeadingPattern matches the headings of addresses that nobody takes for the recipient.
	payerHeadingPattern = regexp.MustCompile(`^((pay|paid)?from|payer|sender|source|debtor|debit|ordering|funding)`)
)

// listColumns returns the columns of a payout file.
func listColumns(options FileOptions) []spreadsheet.Column {
	matchName := func(pattern *regexp.Regexp) func(string) bool {
		return func(heading string) bool {
			name := spreadsheet.NormalizeName(heading)
			return name != "" && pattern.MatchString(name)
		}
	}
	currency := spreadsheet.CurrencyColumn
	currency.Selection, currency.FlagName = options.CurrencyColumn, "--currency-column"
	return []spreadsheet.Column{
		columnRecipient: {
			Names: []string{"recipient", "address", "recipientaddress", "payee", "to"}, IsRequired: true,
			IsSynonym: matchName(recipientHeadingPattern), IsValue: spreadsheet.ResemblesAddress,
			IsRival:   func(heading string) bool { return !matchName(payerHeadingPattern)(heading) },
			Selection: options.RecipientColumn, FlagName: "--recipient-column",
		},
		columnAmount: {
			Names: []string{"amount"}, IsAmount: true, IsChosenByTotal: true,
			IsSynonym: func(heading string) bool { return spreadsheet.IsAmountHeading(heading, options.Currency.Code) },
			Selection: options.AmountColumn, FlagName: "--amount-column",
		},
		columnReference: {
			Names: []string{"reference", "paymentreference", "ref", "memo"}, IsSynonym: matchName(referenceHeadingPattern),
			Selection: options.ReferenceColumn, FlagName: "--reference-column",
		},
		columnCurrency: currency,
	}
}
