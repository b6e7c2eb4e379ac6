package payout_test

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

var (
	euro       = protocol.Currency{Code: "EUR", Decimals: 2}
	minorUnits = payout.FileOptions{Currency: euro, ShardCount: 2}
	majorUnits = payout.FileOptions{AmountFormat: spreadsheet.AmountFormat{Decimals: 2}, Currency: euro, ShardCount: 2}
	noCurrency = payout.FileOptions{AmountFormat: spreadsheet.AmountFormat{Decimals: 2}, ShardCount: 2}
)

// otherAddress is the address for which ^ stands in a test's file.
var otherAddress = protocol.NewAddress(1, protocol.PublicKey{7})

func expandAddresses(text string) string {
	return strings.NewReplacer("@", recipient.String(), "^", otherAddress.String()).Replace(text)
}

// withTotal returns options with a control total of minorUnitCount.
func withTotal(options payout.FileOptions, minorUnitCount uint64) payout.FileOptions {
	currency := cmp.Or(options.Currency, protocol.Currency{Decimals: uint8(options.Decimals)})
	total := currency.FormatAmount(minorUnitCount)
	if options.Currency.IsZero() {
		total, _, _ = strings.Cut(total, " ")
	}
	if currency.Decimals == 3 {
		total = strings.Replace(total, " ", "0 ", 1) + strings.Repeat("0", 1-strings.Count(total, " "))
	}
	options.Total = &total
	return options
}

// readWithOwnTotal is payout.ReadFile. Unless options has a total, it passes the sum of the stored values under the heading of the
// amounts, so that a refusal is never due to the total.
func readWithOwnTotal(path string, options payout.FileOptions) (*payout.File, error) {
	if options.Total == nil && options.ExpectedTotal == nil {
		total := uint64(1)
		if file, err := payout.ReadRefusedFile(path, options, io.EOF); err == nil {
			total = file.Total
		}
		options = withTotal(options, total)
	}
	return payout.ReadFile(path, options)
}

// readText reads a file in which each @ stands for recipient.
func readText(t testing.TB, text string, options payout.FileOptions) (*payout.File, error) {
	path := filepath.Join(t.TempDir(), "payout.csv")
	require.NoError(t, os.WriteFile(path, []byte(expandAddresses(text)), 0o600))
	return readWithOwnTotal(path, options)
}

// formatRows returns "AMOUNT REFERENCE" for each row, separated by semicolons.
func formatRows(t *testing.T, file *payout.File) string {
	var rows []string
	for _, row := range file.Rows {
		require.Equal(t, recipient, row.Recipient)
		rows = append(rows, strings.TrimSpace(fmt.Sprint(row.Amount, " ", row.Reference)))
	}
	return strings.Join(rows, "; ")
}

func TestReadFileAcceptsOrdinaryFiles(t *testing.T) {
	legacyEncoding := majorUnits
	legacyEncoding.Encoding = "windows-1252"
	for name, test := range map[string]struct {
		options        payout.FileOptions
		text, expected string
	}{
		"unit in the heading":       {majorUnits, "Recipient,Amount (EUR)\n@,10.00\n", "1000"},
		"heading of two lines":      {majorUnits, "Recipient,\"Net amount\nin €\"\n@,10\n", "1000"},
		"minor unit in the heading": {minorUnits, "Recipient,Amount (cents)\n@,10\n", "10"},
		"wallet address":            {majorUnits, "Name,Wallet address,Amount\nAnna,@,10.00\n", "1000"},
		"names in the payee column": {majorUnits, "Payee,Address,Amount\nAnna,@,10.00\n", "1000"},
		"dates in the to column":    {majorUnits, "Recipient,From,To,Amount\n@,2027-05-01,2027-05-31,10\n", "1000"},
		"payer's address":           {majorUnits, "Payer,@\nFrom account,To account,Tax amount,Amount\n@x,@,1.90,10\n", "1000"},
		"payer's account":           {minorUnits, "Debtor account,Recipient,Amount\n^,@,10\n", "10"},
		"equal columns":             {minorUnits, "Recipient,Payee,Amount,Net amount\n@,@,1,1\nTotal,,1,\n", "1"},
		"empty second column":       {minorUnits, "Recipient,Amount,Net amount,Ref,Memo\n@,1,,a,\n", "1 a"},
		"terms of the amount": {
			minorUnits, "Payroll No.;Recipient;Total hours;Pay rate;Gross pay;Tax;Net amount;Due;Pay date\n" +
				"7;@;2;5;10;3;7;2027-05-31;31.5.27\n", "7",
		},
		"payment ref":                 {majorUnits, "Recipient,Amount,Payment Ref\n@,10,Invoice 7\n", "1000 Invoice 7"},
		"reference number":            {majorUnits, "Recipient,Amount,Reference No.\n@,10,Invoice 7\n", "1000 Invoice 7"},
		"German":                      {majorUnits, "Empfänger;Betrag\n@;2.450,50\u00a0€\n@;3,- EUR\n", "245050; 300"},
		"declared encoding":           {legacyEncoding, "Recipient;Amount;Reference\n@;2\xa0450,50;M\xe4rz\n", "245050 März"},
		"legacy text that is ignored": {majorUnits, "Name;Recipient;Amount\nJos\xe9;@;1\n", "100"},
		"currency before the amount":  {noCurrency, "Recipient,Amount\n@,\"$1,200.00\"\n@,USD 5\n", "120000; 500"},
		"currency of minor units":     {minorUnits, "Recipient,Amount,Currency\n@,2500,eur\n", "2500"},
		"invisible characters":        {minorUnits, "Recipient,Amount\n\u200b@\u200e,\u00a05\n", "5"},
		"repeated header":             {minorUnits, "Recipient,Amount\n@,1\nRecipient,Amount\n@,2\n", "1; 2"},
		"subtotals":                   {minorUnits, "Recipient,Amount\n@,1\nSubtotal,1\n@,2\n@,3\nIT total,5\nTotal,6\n", "1; 2; 3"},
		"total without a label":       {minorUnits, "Recipient,Amount\n@,1\n@,2\n,3\n", "1; 2"},
		"total above the rows":        {minorUnits, "Name,Recipient,Amount\nTotal,,3\nAnna,@,1\nLi,@,2\n", "1; 2"},
		"numeric references":          {minorUnits, "Recipient,Amount,Reference\n@,250,101\n", "250 101"},
		"numbers after major units":   {majorUnits, "Recipient,Amount,Ref\n@,25,100\n@,2.50,101\n", "2500 100; 250 101"},
		"quoted numbers":              {majorUnits, "Recipient,Amount,Reference\n@,\"12\",50\n", "1200 50"},
		"comma after every row":       {minorUnits, "Recipient,Amount\n@,1,\n@,2,\n", "1; 2"},
		"cell of two lines":           {minorUnits, "Recipient,Amount,Street\n@,1,\"Main St, 5\nRiga, 1010\"\n", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			file, err := readText(t, test.text, test.options)
			require.NoError(t, err)
			require.Equal(t, test.expected, formatRows(t, file))
		})
	}
}

func TestReadFileListsEverythingThatItSkips(t *testing.T) {
	file, err := readText(t, "Name,,Recipient,Amount\nAnna,1,@,0.00\nLi,2,@,20.00\nTotal,,,20.00\nApproved by Omar,,,\n", majorUnits)
	require.NoError(t, err)
	require.Equal(t, "2000", formatRows(t, file))
	require.Equal(t, payout.Omissions{
		IgnoredColumns: []string{"Name", "column 2"}, ZeroLines: []int{2}, TotalLines: []int{4}, NoteLines: []int{5},
	}, file.Omissions)
}

func TestReadFileRefusesAmbiguousFiles(t *testing.T) {
	threeDecimals := majorUnits
	threeDecimals.Decimals = 3
	for name, test := range map[string]struct {
		options        payout.FileOptions
		text, expected string
	}{
		"header sorted into the rows": {minorUnits, "Anna,@,1\nName,Recipient,Amount\nOmar,@,4\n", "line 1 is a row"},
		"header after many rows":      {minorUnits, strings.Repeat("@,1\n", 50) + "Recipient,Amount\n@,4\n", "move it above the rows"},
		"ditto marks":                 {minorUnits, "Recipient,Amount,Team\n@,1,IT\n@,2,\"\n@,3,\"\n@,4,IT\n", "line 3: a quoted cell"},
		"ditto marks in column 1":     {minorUnits, "Team,Recipient,Amount\n\",@,2\n\",@,3\n", "line 2: a quoted cell continues"},
		"ditto mark as a reference":   {minorUnits, "Recipient,Amount,Ref\n@,1,rent\n@,2,\"\"\"\"\n", "line 3: reference"},
		"error as a reference":        {minorUnits, "Recipient,Amount,Ref\n@,1,#REF!\n", "spreadsheet's error"},
		"rounded reference":           {minorUnits, "Recipient,Amount,Ref\n@,1,1.23457E+15\n", "rounded number"},
		"unquoted comma in text":      {minorUnits, "Recipient,Ref,Amount,Note\n@,a,5,\n@,invoices 1,2,50,\n", "line 3: the row has more"},
		"unquoted comma in a name":    {minorUnits, "Name,Recipient,Amount,Note\nLi, Wei,@,5\n", "an address is in another column"},
		"row with another delimiter":  {minorUnits, "Recipient,Amount\n@,1\n@;2\n", "line 3: invalid address"},
		"mixed currencies":            {noCurrency, "Recipient,Amount,Currency\n@,1,EUR\n@,5,JPY\n", `line 3: the currency is "JPY"`},
		"mixed signs":                 {noCurrency, "Recipient,Amount (€)\n@,£5\n", `line 2: invalid amount "£5": the currency is "£"`},
		"foreign currency column":     {majorUnits, "Recipient,Amount,Ccy\n@,1,USD\n", "the network's is EUR"},
		"foreign heading":             {majorUnits, "Recipient,Amount $\n@,1\n", "the network's is EUR"},
		"other decimals":              {threeDecimals, "Recipient,Amount\n@,1\n", "the network's currency EUR has 2"},
		"scaled amount":               {noCurrency, "Recipient,Amount\n@,5K\n", "expected a number"},
		"two address columns":         {minorUnits, "Address,Beneficiary account,Amount\n^,@,1\n", "as --recipient-column"},
		"account and recipient":       {minorUnits, "Account,Recipient,Amount\n^,@,10\n", "two recipient columns"},
		"address in a late row": {
			minorUnits, "Recipient,Amount,New\n" + strings.Repeat("@,1,\n", 99) + "@,1,^\n", `A ("Recipient") and C ("New")`,
		},
		"tables side by side":    {minorUnits, "Recipient;Amount;;Name;Wallet;EUR\n@;1;;Li;^;2\n", "two recipient columns"},
		"two references":         {minorUnits, "Recipient,Amount,Reference,Payment Ref\n@,1,,b\n", "as --reference-column"},
		"two currency columns":   {minorUnits, "Recipient,Amount,Currency,Ccy\n@,1,EUR,USD\n", "two currency columns"},
		"unknown headings":       {minorUnits, "Payer,Salary\n@,1\n", "pass its headings as --recipient-column"},
		"table above the header": {minorUnits, "Name,Who,Salary\nLi,@,1\nRecipient,Amount\n@,2\n", "line 2 is a row"},
		"missing amount":         {minorUnits, "Recipient,Amount\n@,\n", "the cell is empty"},
		"name as the recipient":  {minorUnits, "Recipient,Amount\nAnna,1\n", "expected an address that starts with nal1"},
		"only zeros":             {minorUnits, "Recipient,Amount\n@,0\n", "no row has both"},
		"undeclared encoding":    {minorUnits, "Recipient,Amount,Ref\n@,1,p\xe8re\n", "pass its --encoding"},
		"binary workbook":        {minorUnits, "\xd0\xcf\x11\xe0\xa1\xb1", "an .xls or password-protected workbook"},
		"truncated workbook":     {minorUnits, "PK\x03\x04", "not a readable .xlsx workbook"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := readText(t, test.text, test.options)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestReadFileReadsSelectedColumns(t *testing.T) {
	const text = "Address;Beneficiary account;Amount;Amount;Net  pay;Salary (USD);Ref;Invoice\n^;@;30;31;22;40;a;b\n"
	for _, test := range []struct{ text, recipient, amount, reference, expected, expectedError string }{
		{text, "beneficiary account", "net pay", "", "2200 a", ""},
		{text, "B", "D", "Invoice", "3100 b", ""},
		{text, "B", "C", "none", "3000", ""},
		{"Title\nWho,Salary\n@,1\n", "A", "B", "", "100", ""},
		{text, "B", "Amount", "", "3000 a", ""},
		{text, "B", "Net", "", "", `--amount-column is "Net", expected a column's letter or one of ["Address"`},
		{text, "B", "C", "Memo", "", `--reference-column is "Memo"`},
		{text, "B", "none", "", "", `--amount-column is "none"`},
		{text, "B", "C", "C", "", "is both the amount and the reference column"},
		{text, "B", "Salary (USD)", "", "", "the network's is EUR"},
		{"recipient;amount;reference\n@;12500.00;4711", "", "C", "B", "", `--amount-column selects C ("reference")`},
		{"recipient;amount;reference\n@;1;4711", "", "reference", "B", "471100 1", ""},
		{"@,1\n@,2\n", "A", "B", "", "", "no header"},
		{"Anna,1\n@,2\n", "A", "B", "", "", `--amount-column is "B"`},
	} {
		options := majorUnits
		options.RecipientColumn, options.AmountColumn, options.ReferenceColumn = test.recipient, test.amount, test.reference
		file, err := readText(t, test.text, options)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, test.expected, formatRows(t, file))
	}
}

func TestReadFileChecksControlSums(t *testing.T) {
	for _, test := range []struct {
		options       payout.FileOptions
		total         string
		rowCount      int
		expectedError string
	}{
		{majorUnits, "1,250.00", 2, ""},
		{payout.FileOptions{ShardCount: 2}, "1250", 2, ""},
		{minorUnits, "1250", 2, "--expected-total without --decimals 2 states no unit"},
		{majorUnits, "1250.01", 2, "no column adds up to the total of 1250.01 EUR"},
		{majorUnits, "", 2, "--expected-total: invalid amount"},
		{majorUnits, "1250", 3, "--expected-rows is 3, but the number of rows with an amount above 0 is 2"},
		{majorUnits, "1250", 0, "--expected-rows is 0"},
	} {
		test.options.ExpectedTotal, test.options.ExpectedRowCount = &test.total, &test.rowCount
		_, err := readText(t, "Recipient,Amount\n@,1200\n@,0\n@,50\n", test.options)
		if test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestReadFileNamesEveryInvalidLine(t *testing.T) {
	_, err := readText(t, strings.Join([]string{
		"Recipient;Amount;Reference", "@;1;valid", "@x;1;", "@;1.2.3;", "@;1;" + strings.Repeat("é", 33),
		protocol.NewAddress(2, protocol.PublicKey{}).String() + ";1;", "@;9223372036854775807;",
	}, "\r\n"), withTotal(minorUnits, protocol.MaxAmount))
	for _, expected := range []string{
		"line 3: invalid address", `line 4: invalid amount "1.2.3"`, "line 5: reference has 66 bytes",
		"line 6: recipient is on unknown shard 2", "line 7: the amounts add up",
	} {
		require.ErrorContains(t, err, expected)
	}
}

// FuzzReadFile requires that every line with an address is paid or listed as skipped, unless the file is refused.
func FuzzReadFile(f *testing.F) {
	f.Add("@,\"1,200.50\",rent\n@,0,\nTotal,1200.5\n")
	f.Add("@,1,\"\n@,2,\"\n")
	f.Fuzz(func(t *testing.T, rows string) {
		file, err := readText(t, "Recipient,Amount,Note\n"+rows, majorUnits)
		if err != nil || strings.Contains(rows, "\r") {
			return
		}
		addressLines := slices.DeleteFunc(strings.Split(rows, "\n"), func(line string) bool { return !strings.HasPrefix(line, "@,") })
		require.GreaterOrEqual(t, len(file.Rows)+len(file.ZeroLines), len(addressLines))
	})
}

func BenchmarkReadFile(b *testing.B) {
	text := "Name,Recipient,Amount,Reference\n" + strings.Repeat("Anna,@,2450.50,invoice 1001\n", payout.MaxRows)
	file, err := readText(b, text, majorUnits)
	for b.Loop() {
		require.NoError(b, err)
		file, err = payout.ReadFile(file.Path, withTotal(minorUnits, 245050*payout.MaxRows))
	}
}
