package payout_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/protocol"
)

func TestTotalDecidesColumnAndUnit(t *testing.T) {
	const payroll = "Employee ID;Wallet;Hours;Amount;Tax;Maksettava\n17;@;40;1250.00;250.00;1000.00\n23;@;8;300;60;240\n"
	for _, test := range []struct{ text, total, expected string }{
		{payroll, "1240.00 EUR", "100000; 24000"},
		{payroll, "€1,550", "error: ambiguous"},
		{payroll, "€ 1.550,00", "125000; 30000"},
		{payroll, "1000 EUR", "error: lines [3]: the amount equals the difference"},
		{payroll, "1240.00", `error: in the form "AMOUNT EUR"`},
		{payroll, "1240.00 USD", "error: the network's is EUR"},
		{payroll, "0 EUR", "error: expected 1 to"},
		{"Amounts (€)\nRecipient;Amount\n@;1250", "1250.00 EUR", "125000"},
		{"Recipient;Amount\n@;1250", "12.50 eur", "1250"},
		{"Recipient;Amount\n@;1250.0", "12.50 EUR", "1250"},
		{"Recipient;Amount\n@;1250.00", "12.50 EUR", "error: no column adds up"},
		{"Recipient;Amount\n@;1250", "125 EUR", "error: no column adds up"},
		{"Recipient;Amount (EUR)\n@;1250", "12.50 EUR", "error: EUR is a major unit"},
		{"Recipient;Amount in cents\n@;1250", "1250 EUR", "error: it names minor units"},
		{"Recipient;Amount\n@;€1250", "12.50 EUR", "error: no column adds up"},
		{"Recipient;Amount\n@;1.250,-", "12.50 EUR", "error: no column adds up"},
		{"Amounts in EUR thousand\nRecipient;Amount\n@;12", "12000 EUR", "error: no column adds up"},
		{"Recipient;Amount\n@;1.250\n@;3", "1253 EUR", "125000; 300"},
		{"Recipient;Amount\n@;1.250\n@;3", "4.25 EUR", "125; 300"},
		{"Recipient;Amount\n@;1.250\n@;1,250", "1251.25 EUR", "error: with either decimal separator"},
		{"Recipient;Amount;Net\n@;1;2\n@;2;1", "3 EUR", `error: B ("Amount") and C ("Net") both add up`},
		{"Recipient;Euros;Cents\n@;1;100\n@;2;200", "3 EUR", "100; 200"},
		{"Recipient;Amount;Bonus\n@;1;\n@;2;5", "5 EUR", `error: line 2: invalid amount "": the cell is empty`},
		{"Recipient;Gross;Net\n@;9;#REF!\n@;9;2", "15 EUR", `error: column C ("Net") cannot be added up: line 2`},
		{"Recipient;Amount\n@; € -   \n@;2", "2 EUR", "200"},
		{"Recipient;Amount;Reference\n@;1;500", "500 EUR", "error: no column adds up"},
		{"To;Accounts\nAddress;Main St\nName;Konto;Lohn\nLi;@;5", "5 EUR", "500"},
		{"Name;Konto;Lohn\nLi;TBD;7\nAl;@;5", "5 EUR", "error: no header"},
		{"Recipient,Amount,Ref\n@,2,450.50", "2450.50 EUR", "error: no column adds up"},
		{"Recipient;Ref;Amount;Note\n@;b 17;18;75", "18 EUR", "1800 b 17"},
		{"Name,Recipient,Amount\nA,@,70\nA,@,30\nA,@,100", "100 EUR", "error: lines [4]: the amount is the sum of the rows above"},
		{"Recipient,Amount\n@,70.00\n@,30.00\n@,100.00", "100 EUR", "error: lines [4]: the amount is the sum of the rows above"},
		{"Recipient,Amount\n@,70\n@,9\n@,70", "79 EUR", "error: lines [4]: the row repeats"},
		{"Recipient,Amount\n@,70\n@,30\n@,100", "200 EUR", "7000; 3000; 10000"},
		{"Name,Recipient,Amount\nA,@,1\nB,@,2\nOmar,,7", "3 EUR", "error: line 4: the recipient is"},
		{"Name,Recipient,Amount\nA,@,1\nB,@,2\nOmar,,3", "6 EUR", "error: lines [4]: the row has an amount but no recipient"},
		{"Recipient;Amount\n@;750\n@;580\nSumme;1.330\nGeprüft;05.01.2027", "1330 EUR", "75000; 58000"},
		{"Recipient;Amount in soles\n@;5", "5 EUR", "error: the network's is EUR"},
		{"Recipient;Amount in full\n@;5", "5 EUR", "500"},
		{"Recipient,Amount\n@,10\nTotal,30", "10 EUR", "error: line 3: the recipient is"},
		{"Team,Recipient,Amount\nIT,,3\n,@,1\n,@,2\nHR,,5\n,@,5\nYhteensä,,8", "8 EUR", "100; 200; 500"},
	} {
		options := minorUnits
		options.Total = &test.total
		file, err := readText(t, test.text, options)
		if expectedError, isError := strings.CutPrefix(test.expected, "error: "); isError {
			require.ErrorContains(t, err, expectedError, test)
			continue
		}
		require.NoError(t, err, test)
		require.Equal(t, test.expected, formatRows(t, file), test)
	}
}

func TestNetworkWithoutCurrencyTakesBareTotal(t *testing.T) {
	for total, expectedError := range map[string]string{"1250": "", "12.50": "pass their --decimals", "1250 EUR": "has no currency"} {
		_, err := readText(t, "Recipient,Amount\n@,1250", payout.FileOptions{ShardCount: 2, Total: &total})
		if expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

// A file with any one row added, removed or changed is refused, and the error has no sum that could be passed as the total.
func TestOnlyAllRowsOfOneColumnArePaid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 30 {
		var rows []string
		var amounts []uint64
		var total uint64
		unit := protocol.Currency{Decimals: uint8(2 * random.IntN(2))}
		formatRow := func(amount uint64) string {
			number, _, _ := strings.Cut(unit.FormatAmount(amount), " ")
			return fmt.Sprintf("%d;@;%d.50;%s\n", random.IntN(99), 9000+random.IntN(999), number)
		}
		for range 2 + random.IntN(20) {
			amount := 100_000 + random.Uint64N(400_000)
			rows, amounts, total = append(rows, formatRow(amount)), append(amounts, amount), total+amount
		}
		const header = "No;Recipient;Amount;Payable\n"
		file, err := readText(t, header+strings.Join(rows, ""), withTotal(minorUnits, total))
		require.NoError(t, err)
		require.Len(t, file.Rows, len(amounts))
		for index, row := range file.Rows {
			require.Equal(t, amounts[index], row.Amount)
		}
		for sum, edited := range map[uint64]string{
			2 * total: strings.Join(rows, "") + formatRow(total), total - amounts[0]: strings.Join(rows[1:], ""),
			total + 1: formatRow(amounts[0]+1) + strings.Join(rows[1:], ""),
		} {
			_, err := readText(t, header+edited, withTotal(minorUnits, total))
			require.ErrorContains(t, err, "no column adds up")
			require.NotContains(t, strings.ReplaceAll(err.Error(), ".", ""), fmt.Sprint(sum))
		}
	}
}

func TestTotalInMajorUnitsDoesNotOverrideStatedCents(t *testing.T) {
	for template, texts := range map[string]string{
		"%;\nrecipient;amount\n@;1250":                   "All amounts in cents|Beträge in Eurocent|En centimes|Payroll (EUR cents)",
		"recipient;amount\n@;1250\n%":                    "Amounts in minor units.",
		"recipient;amount;%\n@;1250;":                    "Amounts in cents",
		"recipient;amount;Notes\n@;1;by phone\n@;1249;%": "cents|Cents|EUR cents|in cents",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			_, err := readText(t, strings.Replace(template, "%", text, 1), withTotal(minorUnits, 125000))
			require.ErrorContains(t, err, "it names minor units", text)
			_, err = readText(t, strings.Replace(template, "%", text, 1), withTotal(minorUnits, 1250))
			require.NoError(t, err, text)
		}
	}
	_, err := readText(t, "Minor repairs, 5 per cent\nrecipient;amount;Notes\n@;1;minor\n@;1;ten per cent", withTotal(minorUnits, 200))
	require.NoError(t, err)
}

func TestNumberFormatOfMajorUnitsIsNeverReadAsMinorUnits(t *testing.T) {
	for numberFormat, value := range map[string]string{"#,##0.00": "1250", "0": "1250.4", "0 €": "1250"} {
		sheet := formatTable(formatRow("@", `<c s="1"><v>`+value+`</v></c>`))
		workbook := testWorkbook{sheets: []string{sheet}, numberFormat: numberFormat}
		workbook.requireReading(t, withTotal(minorUnits, 1250), "error: no column adds up")
	}
}

func TestSymbolOfTheNetworksCurrencyIsAccepted(t *testing.T) {
	options := majorUnits
	options.Currency.Code = "SEK"
	_, err := readText(t, "Lön i svenska kronor\nrecipient;Amount (Kr);unit\n@;1;kr", withTotal(options, 100))
	require.NoError(t, err)
}
