package payout_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
)

// requireTextReading is testWorkbook.requireReading for a CSV file.
func requireTextReading(t *testing.T, text, expected string) {
	t.Helper()
	file, err := readText(t, text, minorUnits)
	if expectedError, isError := strings.CutPrefix(expected, "error: "); isError {
		require.ErrorContains(t, err, expectedError, text)
		return
	}
	require.NoError(t, err, text)
	require.Equal(t, expected, fmt.Sprint(file.Total), text)
}

func TestShiftedRowIsRefusedWithEveryDelimiter(t *testing.T) {
	const refusal = "error: the row has more cells"
	for text, expected := range map[string]string{
		"Recipient;Ref;Amount;Note\n@;a;120;\n@;b 17;18;75;\n": refusal,
		"Recipient;Amount;Ref;Note\n@;120;a\n@;75;b;c\n":       refusal,
		"Recipient;Ref;Amount;Note\n@;a;120;\n@;b;75;18\n":     "195",
		"Recipient;Ref;Amount;Note\n@;a;120\n@;b;75;late\n":    "195",
		"Name;Recipient;Amount;Ref\nLi;@;120\nAl;@;75;b\n":     "195",
		"Recipient;Amount;Ref;Note\n@;120;a;x;\n@;75;b;y;\n":   "195",
		"Recipient;Amount\n@;120;\n@;75;\n":                    "195",
	} {
		for _, delimiter := range []string{",", ";", "\t", "|"} {
			requireTextReading(t, strings.ReplaceAll(text, ";", delimiter), expected)
		}
	}
}

func TestReferenceNeedsKnownNumberFormat(t *testing.T) {
	const refusal = "error: displays is unknown"
	for _, test := range []struct{ value, numberFormat, expected string }{
		{"42", `"INV-2027-"0000`, refusal},
		{"42", `"Invoice 2027-"0`, refusal},
		{"12345678", "00.000.000", refusal},
		{"12345678", "0.00E+00", refusal},
		{"0.00001", "General", refusal},
		{"0", `0;-0;"none"`, refusal},
		{"46451", "[$-de-DE]mmmm yyyy", refusal},
		{"46451", `[$-F800]dddd\,\ mmmm\ dd\,\ yyyy`, refusal},
		{"46451.5", "hh:mm", refusal},
		{"46451", "[$-407]mmmm yyyy", "1 März 2027"},
		{"42", "General_)", "1 42"},
		{"46451", "dd.mm.yyyy", "1 05.03.2027"},
		{"42", `\R\-000"/A"`, "1 R-042/A"},
	} {
		sheet := formatTable(formatRow("@", "1", `<c s="1"><v>`+test.value+"</v></c>"))
		testWorkbook{sheets: []string{sheet}, numberFormat: test.numberFormat}.requireReading(t, minorUnits, test.expected)
	}
	sheet := formatTable(formatRow("@", "1", formatTextCell("A12", 1)))
	testWorkbook{sheets: []string{sheet}, numberFormat: `"2027-"@`}.requireReading(t, minorUnits, refusal)
}

func TestIllegibleOrStruckThroughCellIsRefused(t *testing.T) {
	const (
		struck, illegible, hidingRule = "error: it is struck through", "error: make the text legible", "error: a conditional format can"
		darkFill                      = `<patternFill patternType="solid"><fgColor rgb="FF101010"/></patternFill>`
	)
	formatExtension := func(cells, rule string) string {
		return "<extLst><ext><conditionalFormattings><conditionalFormatting><cfRule>" + rule + "</cfRule><sqref>" + cells +
			"</sqref></conditionalFormatting></conditionalFormattings></ext></extLst>"
	}
	for _, test := range []struct{ font, fill, runFont, numberFormat, feature, expected string }{
		{font: `<color rgb="FFFF0000"/>`, runFont: `<strike val="false"/>`, expected: "1 ab"},
		{font: `<color theme="0"/>`, fill: darkFill, expected: "1 ab"},
		{font: `<color theme="0" tint="-0.5"/>`, expected: "1 ab"},
		{font: `<color theme="0"/>`, expected: illegible},
		{font: `<color indexed="9"/>`, expected: illegible},
		{font: `<color rgb="00FAFAFA"/>`, expected: illegible},
		{font: `<sz val="1"/>`, expected: illegible},
		{fill: `<patternFill patternType="solid"/>`, expected: illegible},
		{fill: darkFill, expected: illegible},
		{numberFormat: "[White]0", expected: illegible},
		{runFont: `<color rgb="FFFFFFFF"/>`, expected: illegible},
		{runFont: "<strike/>", expected: struck},
		{feature: formatExtension("A2:C3", "<dxf><font><b/></font></dxf>"), expected: "1 ab"},
		{feature: formatExtension("A2:C3", "<dxf><font><strike/></font></dxf>"), expected: hidingRule},
		{feature: formatExtension("D2", "<dxf><font><strike/></font></dxf>"), expected: hidingRule},
		{feature: formatExtension("B:B", `<dxf><numFmt formatCode="0,"/></dxf>`), expected: hidingRule},
		{feature: formatExtension("B2", `<dxf><font><color theme="0"/></font></dxf>`), expected: hidingRule},
		{feature: formatExtension("B2", `<dataBar showValue="0"/>`), expected: hidingRule},
		{feature: "<extLst><ext><masks/></ext></extLst>", expected: "error: the element <masks>, whose effect"},
	} {
		testWorkbook{
			sheets: []string{formatTable(formatRow("@", `<c s="3"><v>1</v></c>`, `<c t="s"><v>0</v></c>`, "Anna")) + test.feature},
			font:   test.font, fill: test.fill, numberFormat: test.numberFormat,
			sharedItems: "<si><r><t>a</t></r><r><rPr>" + test.runFont + "</rPr><t>b</t></r></si>",
		}.requireReading(t, minorUnits, test.expected)
	}
	sheet := formatTable(formatRow("@", "1", "a", formatTextCell("Anna", 2)))
	testWorkbook{sheets: []string{sheet}}.requireReading(t, minorUnits, "error: cell D2: it is struck through")
}

func TestEveryRequestForCalculationIsHonored(t *testing.T) {
	const refusal, request = "error: no current result", `<sheetCalcPr fullCalcOnLoad="true"/>`
	for cell, expected := range map[string]string{
		"<c><f>B2*3</f><v>3</v></c>": "1 3", "<c><f>B2*3</f><v>4</v></c>": refusal, `<c t="str"><f>A2</f><v></v></c>`: refusal,
	} {
		sheet := formatTable(formatRow("@", "1", cell))
		for _, workbook := range []testWorkbook{
			{sheets: []string{sheet + request}},
			{sheets: []string{sheet, formatSheet() + request}, hiddenSheet: 2},
			{sheets: []string{sheet}, settings: `<calcPr calcId="0"/>`},
			{sheets: []string{sheet}, settings: `<calcPr calcMode="manual" calcOnSave="0"/>`},
			{sheets: []string{sheet}, settings: `<calcPr calcCompleted="0"/>`},
		} {
			workbook.requireReading(t, minorUnits, expected)
		}
	}
	sheet := formatTable(formatRow("@", "1", "<c><f>YEAR(TODAY())</f><v>1999</v></c>"))
	testWorkbook{sheets: []string{sheet}}.requireReading(t, minorUnits, refusal)
}

func TestBatchOfFileThatIsNowRefusedIsNeverPaidAgain(t *testing.T) {
	path := testWorkbook{
		sheets: []string{
			formatTable(formatRow("@", "100", `<c s="1"><v>42</v></c>`), formatRow("@", "100", `<c s="1"><v>43</v></c>`)),
		},
		numberFormat: `"INV-2027-"0000`,
	}.writeFile(t)
	_, refusal := readWithOwnTotal(path, minorUnits)
	file, err := payout.ReadRefusedFile(path, minorUnits, refusal)
	require.NoError(t, err)
	ledger := newMockLedger()
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{AllowDuplicates: true}, 0, "displays is unknown")
	require.Empty(t, ledger.entries)

	// Format version 3 read these references, and paid one row.
	ledger.beforeReply = func() error {
		ledger.setStatus(client.StatusRefused)
		return nil
	}
	requireRun(t, vfs.NewMem(), buildFile(path, "100 INV-2000-0042", "100 INV-2000-0043"), ledger, payout.Options{}, 1, "")
	ledger.beforeReply = func() error { return nil }
	ledger.setStatus(client.StatusSettled)
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 0, "1 of its 2 rows are unpaid")
	displayedRows := []string{"100 INV-2027-0042", "100 INV-2027-0043"}
	requireRun(t, vfs.NewMem(), buildFile(path, displayedRows...), ledger, payout.Options{}, 0, otherRows)
	requireRun(t, vfs.NewMem(), buildFile("export.csv", displayedRows...), ledger, payout.Options{}, 0, resemblance+" 1 of the 2")
	summary := requireRun(t, vfs.NewMem(), file, ledger, payout.Options{Withdraw: true}, 0, "")
	require.Equal(t, map[client.Status]int{client.StatusSettled: 1, payout.StatusWithdrawn: 1}, summary.StatusCounts)
	requireRun(t, vfs.NewMem(), buildFile("next.csv", "100 INV-2027-0052", "100 INV-2027-0053"), ledger, payout.Options{}, 2, "")
}

func TestOutdatedArrayFormulaIsRefused(t *testing.T) {
	const refusal, pending = "error: no current result", `<calcPr fullCalcOnLoad="1"/>`
	for _, test := range []struct{ kind, result, settings, expected string }{
		{"array", "<v>8</v>", "", "32"}, {"array", "<v/>", "", refusal}, {"array", "<v>8</v>", pending, refusal},
		{"dataTable", "<v>8</v>", pending, refusal}, {"shared", "<v>8</v>", pending, "32"},
	} {
		sheet := formatSheet(formatRow("Recipient", "Tax", "Amount"),
			formatRow("@", `<c><f t="`+test.kind+`" ref="B2:C2">{4,16}</f>`+test.result+"</c>", "32"))
		testWorkbook{sheets: []string{sheet}, settings: test.settings}.requireReading(t, minorUnits, test.expected)
	}
	for refreshes, expected := range map[string]string{"0": "1", "1": "error: is refreshed when the workbook opens"} {
		testWorkbook{sheets: []string{formatTable(formatRow("@", "1"))}, otherParts: map[string]string{
			"xl/worksheets/_rels/sheet1.xml.rels": formatLinks(`<Relationship Type="x/queryTable" Target="../query.xml"/>`),
			"xl/query.xml":                        `<queryTable refreshOnLoad="` + refreshes + `"/>`,
		}}.requireReading(t, minorUnits, expected)
	}
}

func TestEveryStatementOfUnitIsChecked(t *testing.T) {
	const foreign = "error: the network's is EUR"
	for text, expected := range map[string]string{
		"Recipient;Amount;Invoice currency\n@;1;n/a\n@;5;JPY\n":                                            foreign,
		"Recipient;Amount;;Ref\n@;1;EUR;a\n@;5;HUF;b\n":                                                    foreign,
		"Currency;USD\nRecipient;Amount\n@;1\n":                                                            foreign,
		"Payroll in CHF\nRecipient;Amount\n@;1\n":                                                          foreign,
		"Payroll (ALL staff) in EUR\nRecipient;Amount;Valuta\n@;1;5.3.2027\n":                              "1",
		"Name;Recipient;Amount\nBob;@;1\nRon;@;2\n":                                                        "3",
		"Recipient;Amount\n@;1\nPayments in JPY;\n@;5\n":                                                   foreign,
		"Recipient;Amount\n@;1\nTotal (JPY);1\n":                                                           foreign,
		";RON\nRecipient;Amount\n@;1\n":                                                                    foreign,
		"JPY payroll January\nRecipient;Amount\n@;1\n":                                                     foreign,
		"Amounts in US dollars\nRecipient;Amount\n@;1\n":                                                   foreign,
		"Currency:;$\nRecipient;Amount\n@;1\n":                                                             foreign,
		"Recipient;Amount\n@;1\nAll amounts in usd;\n":                                                     foreign,
		"Recipient;Amount;Invoice currency\n@;1;Swiss francs\n":                                            foreign,
		"Recipient;Amount;Invoice currency\n@;1;Danish kroner\n":                                           foreign,
		"Recipient;Amount;Invoice currency\n@;1;Gift points\n":                                             "error: is unknown",
		"ADP export for ALL staff, by Ron, in cents\nRecipient;Amount\n@;1\nTotal (€);1\nPaid in euros;\n": "1",
		"Currency:;Sterling;Date:\nRecipient;Amount\n@;1\n":                                                foreign,
		"Sterling payroll\nRecipient;Amount\n@;1\n":                                                        foreign,
		"Recipient;Amount;Team\n@;1;PHP\n@;5;Sales\n":                                                      "6",
	} {
		requireTextReading(t, text, expected)
	}
	for heading, expected := range map[string]string{
		"amount_eur_cents": "1250", "amountCents": "1250", "Amount (Euro)": "error: major unit", "amount_cents_usd": foreign,
		"AmountUSD": foreign, "Kwota (zł)": foreign, "Amount (Ft)": foreign, "Pay in pesos": foreign, "Amount (R)": foreign,
	} {
		options := withTotal(minorUnits, 1250)
		options.CurrencyColumn = "none"
		file, err := readText(t, "Recipient;"+heading+";Home currency\n@;1250;USD\n", options)
		if expectedError, isError := strings.CutPrefix(expected, "error: "); isError {
			require.ErrorContains(t, err, expectedError, heading)
		} else {
			require.NoError(t, err, heading)
			require.Equal(t, expected, formatRows(t, file))
		}
	}
}

func TestResultsFileIsNotPaid(t *testing.T) {
	requireTextReading(t, payout.ResultsHeader+"\n2,@,12500,'1001,settled,ACCC,,,,3,\n", "error: it is the results file")
}

func TestMisreadAndDisplayedReferencesAreDuplicates(t *testing.T) {
	for numberFormat, displayed := range map[string]string{
		`"INV-2027-A"000`: "INV-2027-A042", `"INV-2027 #"000`: "INV-2027 #042", `"RE-2027-"0000"/DE"`: "RE-2027-0042/DE",
	} {
		sheet := formatTable(formatRow("@", "100", `<c s="1"><v>42</v></c>`))
		path := testWorkbook{sheets: []string{sheet}, numberFormat: numberFormat}.writeFile(t)
		misread, err := payout.ReadRefusedFile(path, minorUnits, nil)
		require.NoError(t, err)
		export, ledger := buildFile("export.csv", "100 "+displayed), newMockLedger()
		commitAsVersion3(t, misread, ledger)(0, client.StatusSettled)
		requireRun(t, vfs.NewMem(), export, ledger, payout.Options{}, 0, resemblance)
		ledger, misread.Path = newMockLedger(), payout.BuildFollowUpName("may.xlsx")
		requireRun(t, vfs.NewMem(), export, ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), misread, ledger, payout.Options{}, 0, resemblance)
		ledger = newMockLedger()
		requireRun(t, vfs.NewMem(), misread, ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), export, ledger, payout.Options{}, 0, resemblance)
	}
}

func TestDateInAnotherLanguageIsDuplicate(t *testing.T) {
	for _, test := range []struct {
		paid, displayed string
		isDuplicate     bool
	}{
		{"Gehalt március 2027", "Gehalt März 2027", true},
		{"Gehalt márc. 27", "Gehalt Mrz 27", true},
		{"Pay Friday, March 05, 2027", "Pay Freitag, 5. März 2027", true},
		{"Pay Friday, March 05, 2027", "Pay viernes, 5 de marzo de 2027", true},
		{"46451", "2027年3月5日", true},
		{"Gehalt március 2027", "Gehalt April 2027", false},
		{"Gehalt március 2027", "Bonus März 2027", false},
		{"Gehalt január 2027", "Gehalt Januar 2027", true}, {"Gehalt február 2027", "Gehalt Februar 2027", true},
		{"Gehalt április 2027", "Gehalt April 2027", true}, {"Gehalt május 2027", "Gehalt Mai 2027", true},
		{"Gehalt június 2027", "Gehalt Juni 2027", true}, {"Gehalt július 2027", "Gehalt Juli 2027", true},
		{"Gehalt augusztus 2027", "Gehalt August 2027", true}, {"Gehalt szeptember 2027", "Gehalt September 2027", true},
		{"Gehalt október 2027", "Gehalt Oktober 2027", true}, {"Gehalt december 2027", "Gehalt Dezember 2027", true},
		{"Schicht péntek, den 5. március 2027", "Schicht Freitag, den 5. März 2027", true},
		{"Rent April 5", "Rent May 4", false},
		{"Loan 3001 instalment 2/12", "Loan 3001 instalment 12/12", false}, {"Shift 4 Jan am", "Shift 4 Jan pm", false},
		{"Cleaning Jan week 2 Mon", "Cleaning Jan week 2 Fri", false}, {"Lesson Jan week 1 day 2", "Lesson Jan week 2 day 1", false},
		{"Mzda říjen 2027", "Mzda listopad 2027", false},
	} {
		ledger := newMockLedger()
		requireRun(t, vfs.NewMem(), buildFile("may.xlsx", "10 "+test.paid), ledger, payout.Options{}, 1, "")
		_, err := runPayout(t, vfs.NewMem(), buildFile("may.csv", "10 "+test.displayed), ledger, payout.Options{})
		require.Equal(t, test.isDuplicate, errors.Is(err, payout.ErrDuplicates), "%v: %v", test, err)
	}
}

func TestFormulaThatDependsOnTheDateNeedsConfirmation(t *testing.T) {
	const outdated = "error: has no current result"
	formatFormula := func(formula string) string { return "<c><f>" + formula + "</f><v>320</v></c>" }
	// Only A2 and B2 are constant, and B1 depends on A1.
	dates := formatSheet(formatRow(formatFormula("DAY(TODAY())"), formatFormula("A1+1")),
		formatRow("7", "8", formatFormula("NOW()")))
	names := `<definedNames><definedName name="PayDay">Sheet2!$B$1</definedName><definedName name="Rate">Sheet2!$A$2</definedName>` +
		`<definedName name="Stamp">DAY(NOW())</definedName></definedNames>`
	for formula, expected := range map[string]string{
		"Sheet2!A1*10": outdated, "'Sheet2'!$B$1*10": outdated, "SUM(Sheet2!A:A)": outdated, "MAX(Sheet2!1:1)": outdated,
		"PayDay*10": outdated, "stamp*10": outdated, `INDIRECT("Sheet2!A"&amp;1)`: outdated,
		"Sheet2!A2*10": "320", "Rate*10": "320", "LEN(A1)": "320",
		"IFERROR(VLOOKUP(7,Sheet2!A2:B3,2,0),0)": "320", "IFERROR(VLOOKUP(7,Sheet2!A2:C3,2,0),0)": "320",
		"IFERROR(VLOOKUP(7,Sheet2!A2:C3,3,0),0)": outdated,
	} {
		sheets := []string{formatTable(formatRow("@", formatFormula(formula))), dates}
		testWorkbook{sheets: sheets, settings: names, hiddenSheet: 2}.requireReading(t, minorUnits, expected)
	}
	shared := formatSheet(formatRow("Recipient", "Amount", "Days"),
		formatRow("@", `<c><f t="shared" si="0" ref="B2:B3">C2*10</f><v>70</v></c>`, "7"),
		formatRow("@", `<c><f t="shared" si="0"/><v>320</v></c>`, formatFormula("DAY(TODAY())")))
	testWorkbook{sheets: []string{shared}}.requireReading(t, minorUnits, outdated)
}

func TestEmptyResultThatDependsOnTheDateNeedsConfirmation(t *testing.T) {
	for date, expected := range map[string]string{"TODAY()": "error: has no current result", "0": "5"} {
		empty := `<c t="str"><f>IF(1&lt;=` + date + `,7,"")</f><v></v></c>`
		testWorkbook{sheets: []string{formatTable(formatRow("@", "5"), formatRow("<c/>", empty))}}.requireReading(t, minorUnits, expected)
	}
}

func TestOnlyKnownFormulasConfirmAnOutdatedResult(t *testing.T) {
	const outdated = "error: has no current result"
	data := formatSheet(
		formatRow("Yes", "250", `<c><f>SUMIF(Extras[Name],A1,Extras[Value])</f><v>0</v></c>`,
			`<c><f>VLOOKUP("Y*",A1:B2,2,0)</f><v>0</v></c>`),
		formatRow("No", "750"))
	for formula, expected := range map[string]string{
		"SUM(1000,Sheet2!C1:C1)": outdated, "SUM(1000,Sheet2!D1:D1)": outdated, `IF(Sheet2!A1="yes",1250,1000)`: outdated,
		"1000+SUMPRODUCT((Sheet2!A1:A2=Sheet2!A1)*Sheet2!B1:B2)": outdated, "1000+IFERROR(OFFSET(Sheet2!B1,0,0)*20,0)": outdated,
		"SUM(Sheet2!B1:B2)": "1000", "ROUND(Sheet2!B1*(3+1),2)": "1000", "MAX(Sheet2!B1,1000)": "1000",
		`1000+IF(Sheet2!C2="",250,0)`: outdated, "1000+IF(Sheet2!B1,250,0)": outdated, "1000+250*(0.1+0.2&lt;=0.3)": outdated,
		`250+VLOOKUP("No",Sheet2!$A$1:$B$2,2,FALSE)`: "1000", "Sheet2!B1*400%": "1000",
	} {
		sheets := []string{formatTable(formatRow("@", "<c><f>"+formula+"</f><v>1000</v></c>")), data}
		testWorkbook{sheets: sheets, hiddenSheet: 2, settings: `<calcPr fullCalcOnLoad="1"/>`}.requireReading(t, minorUnits, expected)
	}
}

func TestVolatileTableColumnLeavesOthersPayable(t *testing.T) {
	const outdated = "error: has no current result"
	for formula, expected := range map[string]string{
		"Invoices[[#This Row],[Hours]]*25": "250", "MAX(Invoices[Hours])*25": "250",
		"Invoices[[#This Row],[Days overdue]]*25": outdated, "MAX(Invoices[[Hours]:[Days overdue]])": outdated,
	} {
		sheet := formatSheet(formatRow("Recipient", "Amount", "Hours", "Days overdue"),
			formatRow("@", "<c><f>"+formula+"</f><v>250</v></c>", "10", "<c><f>TODAY()-46000</f><v>3</v></c>"))
		testWorkbook{sheets: []string{sheet}, otherParts: map[string]string{
			"xl/worksheets/_rels/sheet1.xml.rels": formatLinks(`<Relationship Type="x/table" Target="../table.xml"/>`),
			"xl/table.xml": `<table displayName="Invoices" ref="A1:D2"><tableColumns><tableColumn name="Recipient"/>` +
				`<tableColumn name="Amount"/><tableColumn name="Hours"/><tableColumn name="Days overdue"/></tableColumns></table>`,
		}}.requireReading(t, minorUnits, expected)
	}
}
