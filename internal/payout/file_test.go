package payout_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"github.com/nalora/nalora/internal/payout"
	"github.com/nalora/nalora/internal/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

var (
	euro       = protocol.Currency{Code: "EUR", Decimals: 2}
	minorUnits = payout.FileOptions{Currency: euro, ShardCount: 2}
	majorUnits = payout.FileOptions{AmountFormat: spreadsheet.AmountFormat{Decimals: 2}, Currency: euro, ShardCount: 2}
	noCurrency = payout.FileOptions{AmountFormat: spreadsheet.AmountFormat{Decimals: 2}, ShardCount: 2}
)

// readText reads a file in which each @ stands for recipient.
func readText(t testing.TB, text string, options payout.FileOptions) (*payout.File, error) {
	path := filepath.Join(t.TempDir(), "payout.csv")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "@", recipient.String())), 0o600))
	return payout.ReadFile(path, options)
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
		"unit in the heading":         {majorUnits, "Recipient,Amount (EUR)\n@,10.00\n", "1000"},
		"heading of two lines":        {majorUnits, "Recipient,\"Net amount\nin €\"\n@,10\n", "1000"},
		"minor unit in the heading":   {minorUnits, "Recipient,Amount (cents)\n@,10\n", "10"},
		"wallet address":              {majorUnits, "Name,Wallet address,Amount\nAnna,@,10.00\n", "1000"},
		"names in the payee column":   {majorUnits, "Payee,Address,Amount\nAnna,@,10.00\n", "1000"},
		"dates in the to column":      {majorUnits, "Recipient,From,To,Amount\n@,2027-05-01,2027-05-31,10\n", "1000"},
		"payer's address":             {majorUnits, "Payer,@\nFrom account,To account,Tax amount,Amount\n@x,@,1.90,10\n", "1000"},
		"payer's account":             {minorUnits, "Account,Recipient,Amount\n" + payerAddress.String() + ",@,10\n", "10"},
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
		"unquoted thousands":          {majorUnits, "Recipient,Amount,Ref\n@,2,450.50,\n", "line 2: 2,450.50 is either one amount"},
		"thousands as the reference":  {majorUnits, "Recipient,Amount,Ref\n@,1.00,1001\n@,2,450.50\n", "line 3: 2,450.50 is either"},
		"unquoted minor thousands":    {minorUnits, "Recipient,Amount,Ref\n@,900\n@,2,450\n", "line 3: 2,450 is either"},
		"unquoted decimal comma":      {majorUnits, "Recipient,Amount,Ref\n@,12,50 €\n", "line 2: 12,50 is either"},
		"unquoted comma in text":      {minorUnits, "Recipient,Ref,Amount,Note\n@,a,5,\n@,invoices 1,2,50,\n", "line 3: the row has more"},
		"unquoted comma in a name":    {minorUnits, "Name,Recipient,Amount,Note\nLi, Wei,@,5\n", "an address is in another column"},
		"row with another delimiter":  {minorUnits, "Recipient,Amount\n@,1\n@;2\n", "line 3: invalid address"},
		"mixed currencies":            {noCurrency, "Recipient,Amount,Currency\n@,1,EUR\n@,5,JPY\n", `line 3: the currency is "JPY"`},
		"mixed signs":                 {noCurrency, "Recipient,Amount (€)\n@,£5\n", `line 2: invalid amount "£5": the currency is "£"`},
		"foreign currency column":     {majorUnits, "Recipient,Amount,Ccy\n@,1,USD\n", "the network's is EUR"},
		"foreign heading":             {majorUnits, "Recipient,Amount $\n@,1\n", "the network's is EUR"},
		"major unit without decimals": {minorUnits, "Recipient,Amount (EUR)\n@,2500\n", "EUR is a major unit; pass --decimals 2"},
		"sign without decimals":       {minorUnits, "Recipient,Amount\n@,€25\n", "pass --decimals 2"},
		"minor unit with decimals":    {majorUnits, "Recipient,Amount in cents\n@,2500\n", "names minor units"},
		"other decimals":              {threeDecimals, "Recipient,Amount\n@,1\n", "the network's currency EUR has 2"},
		"scaled heading":              {majorUnits, "Recipient,Amount (k)\n@,1\n", `no amount column among ["Recipient" "Amount (k)"]`},
		"scaled amount":               {noCurrency, "Recipient,Amount\n@,5K\n", "expected a number"},
		"two address columns":         {minorUnits, "Recipient,Payee,Amount\n@,@,1\n", "two recipient columns"},
		"wrong total":                 {majorUnits, "Recipient,Amount\n@,10\nTotal,30\n", "30.00 EUR, and the rows add up to 10.00 EUR"},
		"missing recipient":           {minorUnits, "Name,Recipient,Amount\nAnna,@,1\nLi,@,2\nOmar,,3\n", "line 4: the recipient is empty"},
		"second recipient missing":    {minorUnits, "Recipient,Amount\n@,1\n,1\n", "line 3: the recipient is empty"},
		"missing amount":              {minorUnits, "Recipient,Amount\n@,\n", "the cell is empty"},
		"name as the recipient":       {minorUnits, "Recipient,Amount\nAnna,1\n", "expected an address that starts with nal1"},
		"only zeros":                  {minorUnits, "Recipient,Amount\n@,0\n", "no row has both"},
		"undeclared encoding":         {minorUnits, "Recipient,Amount,Ref\n@,1,p\xe8re\n", "pass its --encoding"},
		"binary workbook":             {minorUnits, "\xd0\xcf\x11\xe0\xa1\xb1", "an .xls or password-protected workbook"},
		"truncated workbook":          {minorUnits, "PK\x03\x04", "not a readable .xlsx workbook"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := readText(t, test.text, test.options)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestReadFileNamesEveryInvalidLine(t *testing.T) {
	_, err := readText(t, strings.Join([]string{
		"Recipient;Amount;Reference", "@;1;valid", "@x;1;", "@;1.234;", "@;1;" + strings.Repeat("é", 33),
		protocol.NewAddress(2, protocol.PublicKey{}).String() + ";1;", "@;9223372036854775807;", "Anna;3;",
	}, "\r\n"), minorUnits)
	for _, expected := range []string{
		"line 3: invalid address", `line 4: invalid amount "1.234": ambiguous`, "line 5: reference has 66 bytes",
		"line 6: recipient is on unknown shard 2", "line 7: the amounts add up", `line 8: invalid address "Anna"`,
	} {
		require.ErrorContains(t, err, expected)
	}
}

// payroll.xlsx is a workbook that LibreOffice saved, with a title, formulas, number formats and a total.
func TestReadFileReadsWorkbook(t *testing.T) {
	file, err := payout.ReadFile("testdata/payroll.xlsx", majorUnits)
	require.NoError(t, err)
	require.Equal(t, "245050 Gehalt März; 30 00042; 123400 2027-05-31", formatRows(t, file))
	require.Equal(t, []int{7}, file.TotalLines)
}

func TestReadFileRefusesAmbiguousWorkbooks(t *testing.T) {
	const sheet = "Sheet1"
	setAmount := func(value float64, numberFormat string) func(*excelize.File) error {
		return func(workbook *excelize.File) error {
			style, err := workbook.NewStyle(&excelize.Style{CustomNumFmt: &numberFormat})
			require.NoError(t, err)
			require.NoError(t, workbook.SetCellValue(sheet, "B2", value))
			return workbook.SetCellStyle(sheet, "B2", "B2", style)
		}
	}
	for _, test := range []struct {
		editWorkbook func(*excelize.File) error
		expected     string
	}{
		{setAmount(46519, "d-mmm"), "the cell's value is 46519"},
		{setAmount(0.5, "0%"), "the cell's value is 0.5"},
		{setAmount(100.0/3, "0.00"), "33.3333333333333 has more than 2 decimals"},
		{setAmount(-5, "0.00;(0.00)"), "expected a positive number"},
		{setAmount(5, `"$"0.00`), "the network's is EUR"},
		{func(workbook *excelize.File) error { return workbook.SetCellStr(sheet, "B2", "1.230") }, "ambiguous"},
		{func(workbook *excelize.File) error { return workbook.SetRowVisible(sheet, 2, false) }, "line 2: the row is hidden"},
		{func(workbook *excelize.File) error {
			index, err := workbook.NewSheet("June")
			require.NoError(t, err)
			return workbook.CopySheet(0, index)
		}, "select one with --sheet"},
	} {
		workbook, path := excelize.NewFile(), filepath.Join(t.TempDir(), "payout.xlsx")
		require.NoError(t, workbook.SetSheetRow(sheet, "A1", &[]any{"Recipient", "Amount"}))
		require.NoError(t, workbook.SetSheetRow(sheet, "A2", &[]any{recipient.String(), 1}))
		require.NoError(t, test.editWorkbook(workbook))
		require.NoError(t, workbook.SaveAs(path))
		options := majorUnits
		_, err := payout.ReadFile(path, options)
		require.ErrorContains(t, err, test.expected)
		if options.SheetName = "june"; workbook.SheetCount > 1 {
			_, err = payout.ReadFile(path, options)
			require.NoError(t, err)
		}
	}
}

func TestDamagedWorkbookIsNeverMisread(t *testing.T) {
	const path = "testdata/payroll.xlsx"
	original, err := payout.ReadFile(path, majorUnits)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	damagedPath := filepath.Join(t.TempDir(), "damaged.xlsx")
	for offset := 0; offset < len(data); offset += 7 {
		damaged := slices.Clone(data)
		damaged[offset] ^= 1 << (offset % 8)
		require.NoError(t, os.WriteFile(damagedPath, damaged, 0o600))
		if file, err := payout.ReadFile(damagedPath, majorUnits); err == nil {
			require.Equal(t, original.Rows, file.Rows, "offset %d", offset)
		}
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
		file, err = payout.ReadFile(file.Path, majorUnits)
	}
}
