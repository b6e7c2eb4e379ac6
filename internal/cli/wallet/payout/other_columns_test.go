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
	"github.com/nalora/nalora/internal/cli/wallet/payout"
	"github.com/nalora/nalora/internal/cli/wallet/spreadsheet"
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
}

func TestColumnOfNumbersIsAmbiguousUnderAnyHeading(t *testing.T) {
	for _, text := range []string{
		"Amount;Pidätys %;Maksettava\n@;1250.00;20;1000.00", "Ennakko;Amount;Maksettava\n@;250.00;1250.00;1000.00",
		"Maksettava;Amount\n@;1000;1250.00", "Amount;Maksettava\n@;1250.00;1000", "Amount;;Name\n@;1250.00;1000.00;Ann",
		"Amount;Maksettava\n@;1250.00;0", "Amount;Maksettava\n@;1250.00;1.000,00 €", "Amount;Maksettava\n@;1250.00;EUR 1000",
		"Amount;Maksettava\n@;1250.00;(1,000)", "Amount;Maksettava\n@;1250.00;1000.00 net", "Amount;Maksettava\n@;1250.00;=B2*0.8",
		"Amount;Maksettava\n@;1250.00;1250.00\n@;80.00;", "Amount;Maksettava\n@;1.00;hold\n@;2.00;hold\n@;3.00;2.50",
		"Amount;Maksettava\n@;1.00;-\n@;2.00;-\n@;3.00;2", "Amount;Invoice\n@;1250.00;1000.00", "Amount;Net for 40 hours\n@;1250;1000",
		"Amount;Maksettava\n@;1250;900\n@;800;on hold\n@;700;on hold", "Amount;Maksettava\n@;0000125000;0000090000",
		"Amount;Net pay\n@;1250;1000\n@;1251;1001", "Amount;Net pay\n@;1250;#REF!", "Amount;To pay\n@;1250;900 only",
		"Amount;VAT;Gross\n@;100.00;20.00;120.00", "Amount;Share %;Commission\n@;100.00;20;20.00", "Amount;Pay after tax\n@;100;80",
	} {
		_, err := readText(t, "Recipient;"+text, majorUnits)
		require.ErrorIs(t, err, spreadsheet.ErrOtherAmountColumn, text)
		require.ErrorContains(t, err, "--amount-column")
		selected := majorUnits
		selected.AmountColumn = "Amount"
		file, err := readText(t, "Recipient;"+text, selected)
		require.NoError(t, err, text)
		confirmed := majorUnits
		confirmed.ExpectedTotal = new(strings.TrimSuffix(euro.FormatAmount(file.Total), " EUR"))
		_, err = readText(t, "Recipient;"+text, confirmed)
		require.NoError(t, err, text)
	}
}

func TestColumnsThatCannotBeTheAmountAreIgnored(t *testing.T) {
	for _, text := range []string{
		"Recipient;Amount;a;b;c;d;e;f\n@;100.00;05.01.2027;2027-01-05;20270105;12.2027;May 2027;8:30",
		"Recipient;Amount;a;b;c;d;e;f\n@;100.00;00123;INV-1001;20%;+49 30 1234567;DE89370400440532013000;Main St 5",
		"Recipient;Amount;a;b\n@;1250.00;1250;-1,250.00", "Recipient;Amount;Notes\n@;1.00;rent\n@;2.00;4711\n@;3.00;Flat 3.12",
		"Recipient;Amount;a;b;Period;Invoice;Due on\n@;100000.00;20270105;05.01.;2027.01;INV-2027.15;05.01.2027",
		";Recipient;Amount\n0;@;100.00", "Recipient;Amount;a\n@;100.00;1001\n@;200.00;1002",
		"Employee ID;Recipient;Amount;Invoice #;Cost centre;Personalnummer;Year\n17;@;100.00;4711;300;52;2027",
		"Recipient;Amount;Hours paid;Unpaid leave;VAT;Tax rate\n@;100.00;7.5;2;20.00;0.2",
		"Recipient;Amount;Employee ID;Gross pay\n@;100.00;17.0;120.00",
		"Recipient;Gross salary;Bonus;Tax;Amount\n@;110.00;10.00;20.00;100.00",
	} {
		_, err := readText(t, text, majorUnits)
		require.NoError(t, err, text)
	}
}

func TestBatchThatHasStartedWithTwoAmountColumnsIsResumed(t *testing.T) {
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
	otherColumn := minorUnits
	otherColumn.AmountColumn = "Maksettava"
	for _, hasCommitment := range []bool{true, false} {
		ledger, earlier := newMockLedger(), buildFile("may.csv", "10 rent", "20 gas")
		requireRun(t, vfs.NewMem(), readFile(minorUnits), ledger, payout.Options{AllowDuplicates: true}, 0, "two amount columns")
		require.Empty(t, ledger.entries)
		if hasCommitment {
			commitAsVersion3(t, earlier, ledger)
		}
		ledger.executePayment(client.Payment{
			Key: payout.DeriveFirstKey(earlier.Path, earlier.Rows[0].Payment), Recipient: recipient, Amount: 10, Reference: []byte("rent"),
		}, client.StatusSettled)
		requireRun(t, vfs.NewMem(), readFile(otherColumn), ledger, payout.Options{}, 0, otherRows)
		requireRun(t, vfs.NewMem(), readFile(minorUnits), ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), readFile(minorUnits), ledger, payout.Options{IsBatchExplicit: true}, 0, "")
		require.Equal(t, map[string]int{"rent": 1, "gas": 1}, ledger.paymentCounts)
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
		"recipient;amount;Price in USD\n@;7;7",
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

func TestStatedUnitIsNeverPaidAsAnother(t *testing.T) {
	selected := majorUnits
	selected.AmountColumn = "B"
	for _, text := range []string{
		"amount;Whg\n@;1;USD\n@;2;Euro", "amount;FX\n@;1;n/a\n@;2;USD", "amount;other\n@;1;zł", "Kwota (zł)\n@;1", "Amount (Ft)\n@;1",
	} {
		_, err := readText(t, "recipient;"+text, selected)
		require.ErrorContains(t, err, "the network's is EUR", text)
	}
	for _, text := range []string{
		"recipient;amount\n@;1.250,-", "recipient;amount\n@;1'250.–", "All amounts in EUR\nrecipient;amount\n@;1",
		"All amounts in €\nrecipient;amount\n@;1",
	} {
		_, err := readText(t, text, minorUnits)
		require.ErrorContains(t, err, "pass --decimals", text)
		_, err = readText(t, text, majorUnits)
		require.NoError(t, err, text)
	}
	for _, title := range []string{"Payroll EUR", "EUR", "Amounts in EUR cents", "Amounts in cents", "Amounts"} {
		_, err := readText(t, title+"\nrecipient;amount;unit\n@;1;ft", minorUnits)
		require.NoError(t, err, title)
	}
	selected.Currency.Code = "SEK"
	_, err := readText(t, "recipient;Amount (Kr);unit\n@;1;kr", selected)
	require.NoError(t, err)
}

func TestUnitInTheNameOfTheSheetIsChecked(t *testing.T) {
	for name, isRefused := range map[string]bool{"USD": true, "EUR": false, "Yuan": false, "May 2027": false, "ALL": false} {
		workbook, path := excelize.NewFile(), filepath.Join(t.TempDir(), "may.xlsx")
		require.NoError(t, errors.Join(workbook.SetSheetName("Sheet1", name), workbook.SetSheetRow(name, "A1", &[]any{"Payee", "Amount"}),
			workbook.SetSheetRow(name, "A2", &[]any{recipient.String(), 1}), workbook.SaveAs(path), workbook.Close()))
		_, err := payout.ReadFile(path, majorUnits)
		require.Equal(t, isRefused, err != nil, name)
	}
}

func TestColumnInABuiltInPercentageFormatIsIgnored(t *testing.T) {
	for formatID, isRefused := range map[int]bool{9: false, 10: false, 2: true} {
		workbook, path := excelize.NewFile(), filepath.Join(t.TempDir(), "may.xlsx")
		style, err := workbook.NewStyle(&excelize.Style{NumFmt: formatID})
		require.NoError(t, errors.Join(err, workbook.SetSheetRow("Sheet1", "A1", &[]any{"Payee", "Amount", "Share"}),
			workbook.SetSheetRow("Sheet1", "A2", &[]any{recipient.String(), 100, 0.2}), workbook.SetCellStyle("Sheet1", "C2", "C2", style),
			workbook.SaveAs(path), workbook.Close()))
		_, err = payout.ReadFile(path, majorUnits)
		require.Equal(t, isRefused, err != nil, formatID)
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
