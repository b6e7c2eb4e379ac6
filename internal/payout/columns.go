package payout

import (
	"regexp"

	"github.com/nalora/nalora/internal/spreadsheet"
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
	addressPattern         = regexp.MustCompile(`(?i)nal1[a-z0-9]{8}`)
)

// listColumns returns the columns of a payout file on a network whose currency has currencyCode.
func listColumns(currencyCode string) []spreadsheet.Column {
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
		},
		columnAmount: {
			Names: []string{"amount"}, IsRequired: true,
			IsSynonym: func(heading string) bool { return spreadsheet.IsAmountHeading(heading, currencyCode) },
		},
		columnReference: {Names: []string{"reference", "paymentreference", "ref", "memo"}, IsSynonym: matchName(referenceHeadingPattern)},
		columnCurrency:  {Names: []string{"currency"}, IsSynonym: matchName(currencyHeadingPattern)},
	}
}

// resemblesAddress also accepts a mistyped address, and one among other text.
func resemblesAddress(cell string) bool { return addressPattern.MatchString(cell) }
