package payout_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"html"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/protocol"
)

// testWorkbook is the XML of a workbook. Its style 1 has numberFormat, and its style 2 is struck through.
// Its style 3 has font and fill, and numberFormat unless that is empty.
type testWorkbook struct {
	sheets       []string // The content of each worksheet element.
	numberFormat string
	otherParts   map[string]string
	font, fill   string
	settings     string // Follows the list of sheets.
	sharedItems  string
	hiddenSheet  int // From 1.
}

// formatRow returns a row with a cell for each of cells: XML as it is, a number for digits, and otherwise text.
func formatRow(cells ...string) string {
	row := "<row>"
	for _, cell := range cells {
		switch {
		case strings.HasPrefix(cell, "<"):
			row += cell
		case strings.Trim(cell, "0123456789") == "":
			row += "<c><v>" + cell + "</v></c>"
		default:
			row += formatTextCell(cell, 0)
		}
	}
	return row + "</row>"
}

func formatTextCell(text string, styleIndex int) string {
	return fmt.Sprintf(`<c t="inlineStr" s="%d"><is><t>%s</t></is></c>`, styleIndex, text)
}

func formatSheet(rows ...string) string {
	return "<sheetData>" + strings.Join(rows, "") + "</sheetData>"
}

// formatTable returns a sheet with the usual header above rows.
func formatTable(rows ...string) string {
	return formatSheet(append([]string{formatRow("Recipient", "Amount", "Reference")}, rows...)...)
}

func formatLinks(links string) string {
	return `<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">` + links + "</Relationships>"
}

func (w testWorkbook) writeFile(t testing.TB) string {
	const (
		mainNamespace = `"http://schemas.openxmlformats.org/spreadsheetml/2006/main"`
		linkURL       = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
	)
	parts := map[string]string{
		"[Content_Types].xml": `<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"/>`,
		"_rels/.rels":         formatLinks(`<Relationship Type="` + linkURL + `/officeDocument" Target="xl/workbook.xml"/>`),
		"xl/styles.xml": "<styleSheet xmlns=" + mainNamespace + ">" +
			`<numFmts><numFmt numFmtId="164" formatCode="` + html.EscapeString(w.numberFormat) + `"/></numFmts>` +
			`<fonts><font/><font><strike/></font><font>` + w.font + `</font></fonts><fills><fill/><fill>` + w.fill + `</fill></fills>` +
			`<cellXfs><xf/><xf numFmtId="164"/><xf fontId="1"/>` +
			fmt.Sprintf(`<xf fontId="2" fillId="1" numFmtId="%d"/></cellXfs>`, 164*min(1, len(w.numberFormat))) +
			`<dxfs><dxf><numFmt formatCode="0,"/></dxf><dxf><font><b/></font></dxf></dxfs></styleSheet>`,
		"xl/sharedStrings.xml": "<sst xmlns=" + mainNamespace + ">" + w.sharedItems + "</sst>",
	}
	maps.Copy(parts, w.otherParts)
	var entries, links string
	for index, content := range w.sheets {
		state := "visible"
		if index+1 == w.hiddenSheet {
			state = "hidden"
		}
		entries += fmt.Sprintf(`<sheet name="Sheet%d" sheetId="%[1]d" state=%q r:id="r%[1]d"/>`, index+1, state)
		links += fmt.Sprintf(`<Relationship Id="r%d" Type="x/worksheet" Target="worksheets/sheet%[1]d.xml"/>`, index+1)
		parts[fmt.Sprintf("xl/worksheets/sheet%d.xml", index+1)] = "<worksheet xmlns=" + mainNamespace + ">" +
			expandAddresses(content) + "</worksheet>"
	}
	parts["xl/workbook.xml"] = `<workbook xmlns=` + mainNamespace + ` xmlns:r="` + linkURL + `"><sheets>` + entries + "</sheets>" +
		w.settings + "</workbook>"
	parts["xl/_rels/workbook.xml.rels"] = formatLinks(links)
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		part, err := archive.Create(name)
		require.NoError(t, err)
		_, err = part.Write([]byte(parts[name]))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	path := filepath.Join(t.TempDir(), "payout.xlsx")
	require.NoError(t, os.WriteFile(path, data.Bytes(), 0o600))
	return path
}

// requireReading requires that the workbook has the rows expected, or if that starts with "error: ", the rest as its error.
func (w testWorkbook) requireReading(t *testing.T, options payout.FileOptions, expected string) *payout.File {
	t.Helper()
	file, err := readWithOwnTotal(w.writeFile(t), options)
	if expectedError, isError := strings.CutPrefix(expected, "error: "); isError {
		require.ErrorContains(t, err, expectedError, "%+v", w)
		return nil
	}
	require.NoError(t, err, "%+v", w)
	require.Equal(t, expected, formatRows(t, file), "%+v", w)
	return file
}

func TestWorkbookAmountIsTheDisplayedNumber(t *testing.T) {
	const otherNumber = "error: displays something else"
	yen := payout.FileOptions{Currency: protocol.Currency{Code: "JPY"}, ShardCount: 2}
	for _, test := range []struct {
		options                       payout.FileOptions
		value, numberFormat, expected string
	}{
		{majorUnits, "1250", "#,##0.00", "125000"},
		{majorUnits, "1250", "#,##0", "125000"},
		{majorUnits, "1.25E3", "@", "125000"},
		{majorUnits, "12.5", `#\ ##0.00\ [$€-407];[Red]\-0.00`, "1250"},
		{majorUnits, "12.5", `_-* #,##0.00\ "EUR"_-;\-0;"-"??;_-@_-`, "1250"},
		{majorUnits, "0.100000000000023", "General", "10"},
		{majorUnits, "33.333333333333336", "0.00", "3333"},
		{majorUnits, "1.0049999999999999", "0.00", "101"},
		{minorUnits, "1250", "#,##0", "1250"},
		{yen, "1250", "#,##0.00", "1250"},
		{yen, "1250.5", "[$¥-411]#,##0", "1251"},
		{minorUnits, "1234567890123456", "0", "error: more than the 15 digits"},
		{majorUnits, "1250.4", "#,##0", "error: the cell's value is 1250.4, but it displays 1250"},
		{majorUnits, "33.333333333333336", "General", "error: has more than 2 decimals"},
		{majorUnits, "12.345", "0.000", "error: has more than 2 decimals"},
		{majorUnits, "-5", "0.00;0.00", "error: expected a positive number"},
		{majorUnits, "5", `"$"0.00`, "error: the network's is EUR"},
		{majorUnits, "NaN", "General", `error: it is a number cell, but stores "NaN"`},
		{majorUnits, "46519", "d-mmm", "error: the cell's value is 46519"},
		{majorUnits, "0.5", "0%", otherNumber},
		{majorUnits, "1250", `0"."00`, otherNumber},
		{majorUnits, "1250000", "#,##0.00,", otherNumber},
		{majorUnits, "1250", `0"k"`, otherNumber},
		{majorUnits, "1250", `0"000"`, otherNumber},
		{majorUnits, "1250", `"-"0`, otherNumber},
		{majorUnits, "1250", "0.00E+00", otherNumber},
		{majorUnits, "12.5", "# ?/?", otherNumber},
		{majorUnits, "1250", "[<1000]0;0,", otherNumber},
		{majorUnits, "1250", ";;;", otherNumber},
	} {
		sheet := formatTable(formatRow("@", `<c s="1"><v>`+test.value+"</v></c>"))
		testWorkbook{sheets: []string{sheet}, numberFormat: test.numberFormat}.requireReading(t, test.options, test.expected)
	}
}

func TestWorkbookTextAmountFollowsDecimalSeparator(t *testing.T) {
	options := noCurrency
	options.Decimals = 3
	workbook := testWorkbook{sheets: []string{formatTable(formatRow("@", "1.234"), formatRow("@", "<c><v>1.234</v></c>"))}}
	workbook.requireReading(t, withTotal(options, 2468), "1234; 1234")
	workbook.requireReading(t, withTotal(options, 1235234), "1234000; 1234")
	options.DecimalSeparator = ","
	workbook.requireReading(t, withTotal(options, 2468), "error: no column adds up")
	workbook.requireReading(t, options, "1234000; 1234")
}

func TestWorkbookReferenceIsTheDisplayedText(t *testing.T) {
	for _, test := range []struct{ cell, numberFormat, expected string }{
		{`<c s="1"><v>42</v></c>`, `"INV-"0000`, "1 INV-0042"},
		{`<c s="1"><v>46538</v></c>`, "mmmm yyyy", "1 May 2027"},
		{"123456789012345", "", "1 123456789012345"},
		{formatTextCell("1234567890123456", 0), "", "1 1234567890123456"},
		{formatTextCell("7", 1), `"INV-"@`, "1 INV-7"},
		{formatTextCell("a_x005F_x0041_", 0), "", "1 a_x0041_"},
		{formatTextCell("a_xD83D__xDE00__x0041_", 0), "", "1 a😀A"},
		{formatTextCell("a_xD83D_b", 0), "", "error: cell C2 has an invalid character"},
		{`<c t="s"><v>0</v></c>`, "", "1 May rent"},
		{`<c t="b"><v>1</v></c>`, "", "1 TRUE"},
		{`<c t="str"><f>""</f><v></v></c>`, "", "1"},
		{"1234567890123450", "", "error: cell C2: the number 1234567890123450 has more than the 15 digits"},
		{formatTextCell("x", 1), ";;;", "error: its number format hides the value"},
		{`<c s="1"><v>7</v></c>`, `General" x"`, "error: write the cell as text"},
		{`<c s="1"><v>46538</v></c>`, `yyyy\-ww`, "error: write the cell as text"},
		{`<c t="e"><v>#WERT!</v></c>`, "", "error: the spreadsheet's error #WERT!"},
		{`<c t="d"><v>2027-05-31</v></c>`, "", "error: write it as text"},
		{`<c><f>A1</f><v/></c>`, "", "error: cell C2: its formula has no current result"},
	} {
		testWorkbook{
			sheets: []string{formatTable(formatRow("@", "1", test.cell))}, numberFormat: test.numberFormat,
			sharedItems: "<si><r><rPr><b/></rPr><t>May </t></r><r><t>rent</t></r><rPh><t>hint</t></rPh></si>",
		}.requireReading(t, minorUnits, test.expected)
	}
}

func TestWorkbookLayoutIsReadAsDisplayed(t *testing.T) {
	first, second := formatRow("@", "1", "a"), formatRow("@", "2", "b")
	table, twoAmounts := formatTable(first, second), formatSheet(formatRow("Recipient", "Amount", "Net amount"), formatRow("@", "30", "22"))
	setRowAttribute := func(row, attribute string) string { return strings.Replace(row, "<row", "<row "+attribute, 1) }
	hideColumn := func(number int) string {
		return fmt.Sprintf(`<cols><col min="%d" max="%[1]d" hidden="true"/></cols>`, number)
	}
	mergeCells := func(cells string) string { return `<mergeCells><mergeCell ref="` + cells + `"/></mergeCells>` }
	addRule := func(styleID string) string {
		return `<conditionalFormatting sqref="F1 B:B"><cfRule dxfId="` + styleID + `"/></conditionalFormatting>`
	}
	for _, test := range []struct{ sheet, expected string }{
		{formatTable(formatRow("@", "1", "a", "", "checked")), "1 a"},
		{hideColumn(3) + twoAmounts, "30"},
		{table + addRule("1"), "1 a; 2 b"},
		{formatTable(first, formatRow("Approved", "5")) + mergeCells("A3:C4"), "1 a"},
		{formatTable(first, second, formatRow("Total", "<c><f>SUM(B2:B3)</f><v/></c>")), "1 a; 2 b"},
		{formatSheet(formatRow("Recipient", "Amount", "Due"), formatRow("@", "1", `<c s="1"><v>46538</v></c>`)), "1"},
		{`<cols><col min="1" max="1" width="0"/></cols>` + table, "error: as --recipient-column"},
		{hideColumn(3) + table, "error: as --reference-column"},
		{formatTable(first, setRowAttribute(second, `hidden="1"`)), "error: line 3: the row is hidden"},
		{formatTable(first, setRowAttribute(second, `ht="0"`)), "error: line 3: the row is hidden"},
		{setRowAttribute(table, `hidden="1"`), "error: line 1: the row is hidden"},
		{table + mergeCells("A2:A3"), "error: cell A3: it is merged"},
		{table + mergeCells("B2:B3"), "error: cell B3: it is merged"},
		{table + mergeCells("C2:C3"), "error: cell C3: it is merged"},
		{table + mergeCells("A3:B3"), "error: cell B3: it is merged"},
		{table + addRule("0"), "error: a conditional format can change"},
		{formatTable(first, formatRow(formatTextCell("@", 2), "2")), "error: cell A3: it is struck through"},
		{formatTable(first, formatRow("<c><f>A2</f><v/></c>", "<c><f>B2</f></c>")), "error: cell A3: its formula has no current result"},
		{formatTable(first, formatRow("@", `<c t="str"><f>B2</f></c>`)), "error: cell B3: its formula has no current result"},
		{formatTable(first, formatRow("@", `<c t="e"><v>#DIV/0!</v></c>`)), "error: the spreadsheet's error #DIV/0!"},
	} {
		testWorkbook{sheets: []string{test.sheet}, numberFormat: "yyyy-mm-dd"}.requireReading(t, minorUnits, test.expected)
	}
	testWorkbook{sheets: []string{hideColumn(2) + twoAmounts}}.requireReading(t, withTotal(minorUnits, 30), "error: no column adds up")
	testWorkbook{sheets: []string{hideColumn(2) + twoAmounts}}.requireReading(t, withTotal(minorUnits, 22), "22")
	options := minorUnits
	options.AmountColumn = "B"
	testWorkbook{sheets: []string{hideColumn(2) + twoAmounts}}.requireReading(t, options, "30")
}

func TestOutdatedFormulaResultIsConfirmed(t *testing.T) {
	for cell, expected := range map[string]string{
		"<c><f>B2*3</f><v>3</v></c>":                "1 3",
		`<c t="str"><f>"x"&amp;B2</f><v>x1</v></c>`: "1 x1",
		"<c><f>B2*3</f><v>4</v></c>":                "error: no current result",
		"<c><f>B2*3</f><v>0</v></c>":                "error: no current result",
		`<c t="str"><f>A2</f><v></v></c>`:           "error: no current result",
		"<c><f>UNKNOWN(B2)</f><v>1</v></c>":         "error: no current result",
	} {
		sheet := formatTable(formatRow("@", "1", cell))
		testWorkbook{sheets: []string{sheet}, settings: `<calcPr fullCalcOnLoad="1"/>`}.requireReading(t, minorUnits, expected)
	}
}

func TestInvalidWorkbookIsRefused(t *testing.T) {
	first := formatRow("@", "1", "a")
	for row, expected := range map[string]string{
		formatRow("@", "2", "R&D"):                       "line 3: XML syntax error",
		formatRow("@", "2", "a\x01"):                     "illegal character code",
		"<row><c><v>1</c></row>":                         "closed by </c>",
		formatRow("@", "2", `<c t="s"><v>7</v></c>`):     `cell C3 refers to the shared string "7"`,
		formatRow("@", `<c s="9"><v>2</v></c>`):          `style "9" does not exist`,
		formatRow("@", `<c t="x"><v>2</v></c>`):          `unknown cell type "x"`,
		formatRow("@", "<c><v>2</v><v>3</v></c>"):        "unexpected element <v>",
		formatRow("@", "2", `<c r="B3"><v>3</v></c>`):    `cell "B3" is out of order`,
		formatRow("@", `<c r="B2"><v>3</v></c>`):         `cell "B2" is out of order`,
		`<row r="1048577"/>`:                             "exceeds the limit of 1048576 rows",
		`<row r="2"/>`:                                   `row "2" follows row 2`,
		"<rows>" + first + "</rows>":                     "element <rows>, expected <row>",
		"</sheetData>" + first + "<sheetData>":           "element <row> outside",
		"</sheetData></worksheet><worksheet><sheetData>": "2 root elements",
	} {
		testWorkbook{sheets: []string{formatTable(first, row)}}.requireReading(t, minorUnits, "error: "+expected)
	}
	testWorkbook{sheets: []string{formatTable(first)}, sharedItems: "<si><t>R&D</t></si>"}.
		requireReading(t, minorUnits, `error: its part "xl/sharedStrings.xml" is damaged`)
}

func TestSecondSheetWithPaymentsNeedsSelection(t *testing.T) {
	const refusal = "error: select one with --sheet"
	table := formatTable(formatRow("@", "1"))
	for other, expected := range map[string]string{
		formatSheet(): "1",
		formatSheet(formatRow("Total", "1"), formatRow("Payer", "^")): "1",
		table: refusal,
		formatSheet(formatRow("Recipient", "Net pay"), formatRow("@", "7")):                  refusal,
		formatSheet(strings.Repeat(formatRow("note"), 99), formatRow("^", "2.50 €")):         refusal,
		formatSheet(formatRow("<c><f>Sheet1!A2</f><v/></c>", "<c><f>Sheet1!B2</f><v/></c>")): refusal,
	} {
		workbook := testWorkbook{sheets: []string{other, table}}
		workbook.requireReading(t, minorUnits, expected)
		options := minorUnits
		options.SheetName = "sheet2"
		require.Equal(t, []string{"Sheet1"}, workbook.requireReading(t, options, "1").IgnoredSheets)
		workbook.hiddenSheet = 1
		require.Equal(t, []string{"Sheet1"}, workbook.requireReading(t, minorUnits, "1").IgnoredSheets)
		options.SheetName = "June"
		workbook.requireReading(t, options, `error: --sheet is "June", expected one of ["Sheet1" "Sheet2"]`)
	}
}

// testdata/workbooks/generate.py wrote these files.
func TestReadFileReadsWorkbooksOfOtherPrograms(t *testing.T) {
	const payroll, uncalculated = "245050 Gehalt März; 3333 00042; 123400 2027-05-31", "error: its formula has no current result"
	for name, expected := range map[string]string{
		"openpyxl-values": payroll, "xlsxwriter-values": payroll, "xlsxwriter-results": payroll, "libreoffice-formulas": payroll,
		"openpyxl-formulas": uncalculated, "xlsxwriter-formulas": uncalculated, "xlsxwriter-wrong-results": uncalculated,
	} {
		t.Run(name, func(t *testing.T) {
			file, err := readWithOwnTotal("testdata/workbooks/"+name+".xlsx", majorUnits)
			if expectedError, isError := strings.CutPrefix(expected, "error: "); isError {
				require.ErrorContains(t, err, expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, expected, formatRows(t, file))
			require.Equal(t, []int{5}, file.RoundedLines)
			require.Equal(t, []string{"Notes"}, file.IgnoredSheets)
		})
	}
}

// payroll.xlsx is a workbook that LibreOffice saved, with a title, formulas, number formats and a total.
func TestReadFileReadsWorkbook(t *testing.T) {
	file, err := readWithOwnTotal("testdata/payroll.xlsx", majorUnits)
	require.NoError(t, err)
	require.Equal(t, "245050 Gehalt März; 30 00042; 123400 2027-05-31", formatRows(t, file))
	require.Equal(t, []int{7}, file.TotalLines)
}

func TestDamagedWorkbookIsNeverMisread(t *testing.T) {
	const path = "testdata/payroll.xlsx"
	original, err := readWithOwnTotal(path, majorUnits)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	damagedPath := filepath.Join(t.TempDir(), "damaged.xlsx")
	for offset := 0; offset < len(data); offset += 7 {
		damaged := slices.Clone(data)
		damaged[offset] ^= 1 << (offset % 8)
		require.NoError(t, os.WriteFile(damagedPath, damaged, 0o600))
		if file, err := payout.ReadFile(damagedPath, withTotal(majorUnits, original.Total)); err == nil {
			require.Equal(t, original.Rows, file.Rows, "offset %d", offset)
		}
	}
}

// FuzzReadWorkbook requires that a workbook is refused, or that its first row is paid as it is displayed.
func FuzzReadWorkbook(f *testing.F) {
	f.Add(formatRow("@", `<c s="1"><v>2</v></c>`, `<c s="1"><f>B2+1</f><v>2</v></c>`), `[$€-407]#,##0.00;(0);"-";@`)
	f.Add(formatRow("@", "2", formatTextCell("x", 1)), "yyyy-mm-dd")
	f.Fuzz(func(t *testing.T, rows, numberFormat string) {
		workbook := testWorkbook{
			sheets: []string{formatTable(formatRow("@", "1"), rows)}, numberFormat: numberFormat, settings: `<calcPr fullCalcOnLoad="1"/>`,
		}
		if file, err := readWithOwnTotal(workbook.writeFile(t), majorUnits); err == nil {
			require.Equal(t, payout.Row{Line: 2, Payment: payout.Payment{Recipient: recipient, Amount: 100}}, file.Rows[0])
		}
	})
}

func BenchmarkReadWorkbook(b *testing.B) {
	row := formatRow("@", `<c s="1"><v>2450.5</v></c>`, "invoice 1001", "Anna")
	path := testWorkbook{sheets: []string{formatTable(strings.Repeat(row, payout.MaxRows))}, numberFormat: "#,##0.00"}.writeFile(b)
	for b.Loop() {
		_, err := payout.ReadFile(path, withTotal(minorUnits, 245050*payout.MaxRows))
		require.NoError(b, err)
	}
}
