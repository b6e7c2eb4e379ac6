package payout_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
)

func TestBatchOfEarlierReleaseIsResumedWithOrWithoutTotal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "may.csv")
	require.NoError(t, os.WriteFile(path, []byte(expandAddresses("Recipient;Amount;Ref;Maksettava\n@;10;rent;8\n@;20;gas;16")), 0o600))
	readFile := func(options payout.FileOptions) *payout.File {
		file, err := payout.ReadFile(path, options)
		if err != nil {
			file, err = payout.ReadRefusedFile(path, options, err)
		}
		require.NoError(t, err)
		return file
	}
	otherColumn, otherUnit := withTotal(minorUnits, 24), withTotal(minorUnits, 3000)
	unitless := minorUnits
	unitless.ExpectedTotal = new("30")
	for index := range 6 {
		hasCommitment, options := index%2 == 0, []payout.FileOptions{minorUnits, withTotal(minorUnits, 30), unitless}[index/2]
		ledger, earlier := newMockLedger(), buildFile("may.csv", "10 rent", "20 gas")
		requireRun(t, vfs.NewMem(), readFile(minorUnits), ledger, payout.Options{AllowDuplicates: true}, 0, "needs a control total")
		require.Empty(t, ledger.entries)
		if hasCommitment {
			commitAsVersion3(t, earlier, ledger)
		}
		ledger.executePayment(client.Payment{
			Key: payout.DeriveFirstKey(earlier.Path, earlier.Rows[0].Payment), Recipient: recipient, Amount: 10, Reference: []byte("rent"),
		}, client.StatusSettled)
		requireRun(t, vfs.NewMem(), readFile(otherColumn), ledger, payout.Options{}, 0, otherRows)
		requireRun(t, vfs.NewMem(), readFile(otherUnit), ledger, payout.Options{}, 0, otherRows)
		requireRun(t, vfs.NewMem(), readFile(options), ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), readFile(minorUnits), ledger, payout.Options{IsBatchExplicit: true}, 0, "")
		require.Equal(t, map[string]int{"rent": 1, "gas": 1}, ledger.paymentCounts)
	}
}

func TestUnitOutsideTheAmountColumnIsChecked(t *testing.T) {
	for template, texts := range map[string]string{
		"recipient;amount;other\n@;1250;%":                "usd|US dollars|All amounts in USD|zł|kr|pesos|USDC|RON|£|Pound",
		"recipient;amount;Notes\n@;1;by phone\n@;1250;%":  "USD|usd|Sterling|in CHF",
		"recipient;amount;Asset\n@;1;EUR\n@;1250;%":       "USD|USDC|WXYZ|RON|CAD|Bitcoin|Rand|USD-T",
		"recipient;amount;Whg\n@;1;n/a\n@;1;%\n@;2;Euro":  "USD|Kč",
		"recipient;amount;Asset\n@;1;%\n@;1250;gift card": "USD|BTC|USD (wire)|USDC.e",
		"recipient;amount;%\n@;1250;":                     "All amounts in USD|Amounts in quetzales",
		"%;\nrecipient;amount\n@;1250": "All amounts in zł|All amounts in kr|All amounts in pesos|Amounts in tugriks|(Ft)|Payroll (kr.)|" +
			"Beträge in Franken|Kwoty w złotych|Payroll in lei|Currency: XYZ|R$|Payroll in RON for May|Зарплата, руб.|EUR and USD|" +
			"Payroll, Ft|PayrollUSD|All values in tenge|Amounts in US cents|Amounts in pence|All amounts in EUR or kr|Sume în lei|" +
			"Payroll (tenge)|Payroll in soles",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			_, err := readText(t, strings.Replace(template, "%", text, 1), majorUnits)
			require.ErrorContains(t, err, "the currency", text)
		}
	}
	for _, text := range []string{
		"recipient;amount;Name\n@;1;Yuan\n@;2;Franc Sterling\n@;3;Bob", "recipient;amount;unit\n@;1;eur\n@;2;Euros\n@;3;hours",
		"recipient;amount;Notes\n@;1;Approved by Yuan Li\n@;2;all\n@;3;paid", "recipient;amount;Team\n@;1;CAD\n@;2;Sales",
		"recipient;amount;Price in USD\n@;7;7", "recipient;amount;Team\n@;1;OPS\n@;2;HRM", "recipient;amount;Grade\n@;1;K\n@;2;R",
		"Ft Worth office, all staff in top form, paid by Ron\nrecipient;amount\n@;1", "All amounts in euros.\nrecipient;amount\n@;1",
		"recipient;amount;Last name\n@;1;Dinar\n@;2;Dollar",
		"Figures in red are estimates\nrecipient;amount\n@;1", "recipient;amount;Notes\n@;1;EUR\n@;2;TBC",
		"Amounts are in whole €\nrecipient;amount\n@;1", "Currency;;Date;5 May\nrecipient;amount\n@;1",
	} {
		_, err := readText(t, text, majorUnits)
		require.NoError(t, err, text)
	}
}

func TestUnusedRowsAndSignersAreNoErrors(t *testing.T) {
	file, err := readText(t, "Approved by Yuan Li;\nRecipient;Amount\n@;1.00\n@;2.00\n;0.00\n;0\nTotal;3.00", majorUnits)
	require.NoError(t, err)
	require.Equal(t, []int{5, 6}, file.ZeroLines)
	_, err = readText(t, "Paid by Sterling transfer;\nRecipient;Amount\n@;1.00", majorUnits)
	require.ErrorContains(t, err, "Sterling")
}

func TestUnitInTheNameOfTheSheetIsChecked(t *testing.T) {
	for name, isRefused := range map[string]bool{"USD": true, "EUR": false, "Yuan": false, "May 2027": false, "ALL": false} {
		workbook, path := excelize.NewFile(), filepath.Join(t.TempDir(), "may.xlsx")
		require.NoError(t, errors.Join(workbook.SetSheetName("Sheet1", name), workbook.SetSheetRow(name, "A1", &[]any{"Payee", "Amount"}),
			workbook.SetSheetRow(name, "A2", &[]any{recipient.String(), 1}), workbook.SaveAs(path), workbook.Close()))
		_, err := readWithOwnTotal(path, majorUnits)
		require.Equal(t, isRefused, err != nil, name)
	}
}

func TestLostReferenceIsRefusedInEveryLocale(t *testing.T) {
	for reference, isLost := range map[string]bool{
		"2.10000000003139E+026": true, "1.23457e+15": true, "Err:502": true, "#N/D": true, "#Н/Д": true, "#¡REF!": true,
		"#1001": false, "#INV": false, "1e15": false,
	} {
		_, err := readText(t, "recipient;amount;ref\n@;1;"+reference, minorUnits)
		require.Equal(t, isLost, err != nil, reference)
	}
}

func TestCurrencyInPageHeaderOrFormatOfHeadingIsChecked(t *testing.T) {
	for code, expected := range map[string]string{"USD": "error: the network's is EUR", "EUR": "100"} {
		pageHeader := `<headerFooter><oddHeader>&amp;L&amp;"Arial,Bold"&amp;12Payroll&amp;R` + code + `</oddHeader></headerFooter>`
		testWorkbook{sheets: []string{formatTable(formatRow("@", "1")) + pageHeader}}.requireReading(t, majorUnits, expected)
		sheet := formatSheet(formatRow("Recipient", formatTextCell("Amount", 1)), formatRow("@", "1"))
		testWorkbook{sheets: []string{sheet}, numberFormat: `@" (` + code + `)"`}.requireReading(t, majorUnits, expected)
	}
}

func TestCurrencyNamesOfOtherLanguagesAreChecked(t *testing.T) {
	for template, texts := range map[string]string{
		"%\nrecipient;amount\n@;1": "Palkat kruunuina|Summat dollareina|Kwoty w dolarach|Částky v korunách|Összegek dollárban|" +
			"Суммы в долларах|Pagos en libras|Tutarlar Türk Lirası|金额单位：美元|单位为人民币|単位:ドル|Payroll U.S.D.|Payroll ＵＳＤ|" +
			"المبالغ بالدولار|Ποσά σε δολάρια|Lohn Schweizer Franken|Payroll in kuna|Sterling Ltd, in dollars|Payroll RON|TRY payroll",
		"recipient;%\n@;1":                        "金额(美元)|Palkka (kruunua)",
		"recipient;amount;Whg\n@;1;%":             "dollár|美元|US Dollar (USD)|Canadian dollar|US-Dollar|Schweizer Franken|British Pound",
		"recipient;amount;Country\n@;1;FR\n@;2;%": "USD",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			_, err := readText(t, strings.Replace(template, "%", text, 1), majorUnits)
			require.ErrorContains(t, err, "the network's is EUR", text)
		}
	}
	for template, texts := range map[string]string{
		"%\nrecipient;amount\n@;1": "Palkat euroina|金额单位：欧元|Суммы в евро|Grand livre de paie|Sterling Ltd payroll|Payroll (sum)|" +
			"Frank Peters, Corona office|フランス支社",
		"recipient;amount;Country\n@;1;%\n@;2;DE": "FR|KR",
		"recipient;amount;Anrede\n@;1;%\n@;2;Hr.": "Fr.",
		"recipient;amount;Saaja\n@;1;%\n@;2;Li":   "Ezra Pound|Frank|Dolores Libra|-|?|１５００",
		"recipient;amount;Currency\n@;1;%":        "欧元|Euro",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			_, err := readText(t, strings.Replace(template, "%", text, 1), majorUnits)
			require.NoError(t, err, text)
		}
	}
}
