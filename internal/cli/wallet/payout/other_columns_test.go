package payout_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestColumnWithThePayableAmountIsARival(t *testing.T) {
	for heading := range strings.SplitSeq("To be paid|Unpaid|Open|To send|Zu zahlen|Zu überweisen|Offen|Te betalen|A pagar|Da pagare|"+
		"Do zapłaty|Do wypłaty|Líquido|Reste à régler|Solde|To wire|À verser", "|") {
		_, err := readText(t, "Recipient,Amount,"+heading+"\n@,1250.00,1000.00", majorUnits)
		require.ErrorContains(t, err, "two amount columns", heading)
	}
	for _, heading := range []string{"To be paid this week", "Unpaid to date", "Zu zahlen am 15.01.", "Resulting salary", "Excl. advance"} {
		_, err := readText(t, "Recipient;Amount;Advance;"+heading+"\n@;1250.00;250.00;1000.00", majorUnits)
		require.ErrorContains(t, err, "two amount columns", heading)
	}
	const derived = "Recipient;Amount;Ennakko;Name;Lisä;Maksettava\n@;1250.00;-250.00;Ann;;1000.00\n@;80.00;;Ben;5.50;85.50\n"
	_, err := readText(t, derived, majorUnits)
	require.ErrorContains(t, err, `two amount columns, B ("Amount") and F ("Maksettava")`)
	for _, text := range []string{
		derived + "@;10.00;1.00;Cy;;3.00", "Recipient;Amount;Tax;Gross\n@;100.00;20.00;120.00",
		"Recipient;Amount;Salary;Expenses\n@;100.00;80.00;20.00", "Recipient;Amount;Hours paid;Paid until\n@;100.00;8;05.01.2027",
		"Recipient;Salary;Tax;Amount\n@;120.00;20.00;100.00", "Recipient;Amount;Paid on\n@;100.00;01.02.2027",
	} {
		_, err = readText(t, text, majorUnits)
		require.NoError(t, err, text)
	}
}

func TestUnitOutsideTheAmountColumnIsChecked(t *testing.T) {
	for template, texts := range map[string]string{
		"recipient;amount;other\n@;1250;%":               "cents|Cents|EUR cents|thousands|usd|US dollars|All amounts in USD",
		"recipient;amount;Notes\n@;1;by phone\n@;1250;%": "USD|usd|in cents|Sterling",
		"recipient;amount;%\n@;1250;":                    "All amounts in USD|Amounts in cents",
		"%;\nrecipient;amount\n@;1250":                   "Amounts in EUR thousand|EUR '000|(€000)|Beträge in Eurocent|En centimes",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			_, err := readText(t, strings.Replace(template, "%", text, 1), majorUnits)
			require.Regexp(t, "currency is|minor units|scale", err, text)
		}
	}
	for _, text := range []string{
		"recipient;amount;Name\n@;1;Yuan\n@;2;Franc Sterling\n@;3;Bob", "recipient;amount;unit\n@;1;eur\n@;2;Euros\n@;3;hours",
		"recipient;amount;Notes\n@;1;Approved by Yuan Li\n@;2;all\n@;3;paid", "recipient;amount;Team\n@;1;CAD\n@;2;Sales",
		"recipient;amount;Price in USD\n@;1;7",
	} {
		_, err := readText(t, text, majorUnits)
		require.NoError(t, err, text)
	}
}

func TestUnusedRowsAndSignersAreNoErrors(t *testing.T) {
	file, err := readText(t, "Approved by Yuan Li;\nRecipient;Amount\n@;1.00\n@;2.00\n;0.00\n;0\nTotal;3.00", majorUnits)
	require.NoError(t, err)
	require.Equal(t, []int{5, 6}, file.ZeroLines)
	_, err = readText(t, "Recipient;Amount\n@;1.00\n@;2.00\nTotal;0.00", majorUnits)
	require.ErrorContains(t, err, "not a correct total")
	_, err = readText(t, "Paid by Sterling transfer;\nRecipient;Amount\n@;1.00", majorUnits)
	require.ErrorContains(t, err, "Sterling")
}
