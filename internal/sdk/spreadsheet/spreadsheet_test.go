package spreadsheet_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

var columns = []spreadsheet.Column{
	{Names: []string{"recipient", "payee"}, IsRequired: true},
	{Names: []string{"amount"}, IsRequired: true}, {Names: []string{"reference"}},
}

func readRows(text string) (rows []string, err error) {
	err = spreadsheet.Read(strings.NewReader(text), columns, func(row spreadsheet.Row) error {
		if row.Cells[0] == "invalid" {
			return errors.New("invalid recipient")
		}
		if row.Cells[0] == "excess" {
			return spreadsheet.ErrTooManyRows
		}
		rows = append(rows, fmt.Sprint(row.Line, ":", strings.Join(row.Cells, "/")))
		return nil
	})
	return rows, err
}

func TestReadAcceptsSpreadsheetExports(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("recipient\tamount\treference\r\na\t1\té\r\n")
	require.NoError(t, err)
	for text, expected := range map[string][]string{
		"recipient,amount\na,1": {"2:a/1/"},
		"\ufeff\"Recipient\";\"AMOUNT\";Reference\r\na;1,5;x,y\r\n":    {"2:a/1,5/x,y"},
		"sep=;\nPayouts, \"May\";;\n\n Payee ;Amount;\n;;\n\nb;2;\n":   {"7:b/2/"},
		"\n\nname,reference,amount,recipient\nAnn,\"x\ny\", \"3\",c\n": {"4:c/3/x\ny"},
		"recipient,amount\ra,1\r":                                      {"2:a/1/"},
		utf16Text:                                                      {"2:a/1/é"},
	} {
		rows, err := readRows(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, rows)
	}
}

func TestReadNamesInvalidLines(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                "the file is empty",
		"recipient,amount\n,\n":           "no rows follow the header",
		"a,1\n":                           "no header with the columns recipient and amount",
		"recipient,payee,amount\na,b,1\n": "two recipient columns",
		"recipient,amount,\na,1,234\n":    "line 2: the row has more cells",
		"title\nrecipient,amount\na,\"":   "line 3: a quotation mark",
		"recipient,amount\nM\xe4rz,1\n":   "pass its --encoding",
		"recipient,amount\n\xe8,1":        "line 2: cell \"\ufffd\" is not UTF-8",
		"recipient,amount\ninvalid,1\na,1\ninvalid,1":            "line 2: invalid recipient\nline 4: invalid recipient",
		"recipient,amount\n" + strings.Repeat("invalid,1\n", 99): "line 21: invalid recipient\nstopped after 20",
	} {
		_, err := readRows(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestReadStopsAtRowLimit(t *testing.T) {
	_, err := readRows("recipient,amount\nexcess,1\nexcess,1\n")
	require.EqualError(t, err, "line 2: too many rows")
}

func TestParseAmount(t *testing.T) {
	minor, major := spreadsheet.AmountFormat{}, spreadsheet.AmountFormat{Decimals: 2}
	point := spreadsheet.AmountFormat{Decimals: 2, DecimalSeparator: "."}
	comma := spreadsheet.AmountFormat{Decimals: 2, DecimalSeparator: ","}
	for _, test := range []struct {
		format        spreadsheet.AmountFormat
		text          string
		expected      uint64
		expectedError string
	}{
		{minor, "9223372036854775807", protocol.MaxAmount, ""},
		{minor, "1,234,567", 1234567, ""},
		{minor, "1\u00a0234", 1234, ""},
		{minor, "1'234", 1234, ""},
		{major, "12", 1200, ""},
		{major, "12.5", 1250, ""},
		{major, "0,05", 5, ""},
		{major, "1.234,50", 123450, ""},
		{major, "1,234.50", 123450, ""},
		{major, "1,25,000.00", 12500000, ""},
		{major, "12,-", 1200, ""},
		{point, "1,230", 123000, ""},
		{comma, "1,230", 123, ""},
		{minor, "1,234", 0, "ambiguous"},
		{major, "1.230", 0, "ambiguous"},
		{minor, "100.00", 0, "whole minor units"},
		{major, "0.125", 0, "more than 2 decimals"},
		{point, "12,50", 0, "expected the decimal separator"},
		{minor, "1,234 567", 0, "expected a number"},
		{minor, "1.2E+07", 0, "scientific notation"},
		{minor, "-5", 0, "expected a positive number"},
		{minor, "$5", 0, "expected a number"},
		{minor, "", 0, "the cell is empty"},
		{minor, "0", 0, "expected 1 to"},
		{major, "92233720368547758.08", 0, "expected 1 to"},
	} {
		amount, err := test.format.ParseAmount(test.text)
		require.Equal(t, test.expected, amount, test.text)
		if test.expectedError != "" {
			require.ErrorIs(t, err, protocol.ErrInvalidAmount)
			require.ErrorContains(t, err, test.expectedError, test.text)
		}
	}
}

// FuzzParseAmount requires that an amount accepted without a declared separator has no other reading.
func FuzzParseAmount(f *testing.F) {
	f.Add("1,234.50", uint8(2))
	f.Add("1.000", uint8(3))
	f.Fuzz(func(t *testing.T, text string, decimals uint8) {
		amount, err := spreadsheet.AmountFormat{Decimals: int(decimals % 19)}.ParseAmount(text)
		for _, separator := range []string{".", ","} {
			declared, declaredErr := spreadsheet.AmountFormat{Decimals: int(decimals % 19), DecimalSeparator: separator}.ParseAmount(text)
			require.True(t, err != nil || declaredErr != nil || declared == amount)
		}
	})
}

func FuzzRead(f *testing.F) {
	f.Add("title\nrecipient;amount\n\"a\";1\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := readRows(text)
		require.LessOrEqual(t, len(rows), strings.Count(text, "\n")+strings.Count(text, "\r"))
	})
}

func TestEscapeText(t *testing.T) {
	for value, expected := range map[string]string{
		"": "", "invoice 7": "invoice 7", "Märzlohn": "Märzlohn", "market-1a": "market-1a",
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "'x": "''x",
		"007": "'007", "1e5": "'1e5", "MAR1": "'MAR1", "May 2027": "'May 2027", "TRUE": "'TRUE",
		"Mai 2027": "'Mai 2027", "janv.-27": "'janv.-27", "Mrz 27": "'Mrz 27", "май 2027": "'май 2027", "WAHR": "'WAHR", "CHF 5": "'CHF 5",
		"Monday, May 3": "'Monday, May 3", "Gehalt Mai 2027": "Gehalt Mai 2027", "PO 4500": "PO 4500", "May": "May",
		"a;=1+1": "a;'=1+1", "a\n=1\x1b\xff": "a\ufffd=1\ufffd\ufffd",
	} {
		require.Equal(t, expected, spreadsheet.EscapeText(value))
	}
}

func TestLocalNumbersDatesAndBooleansAreEscaped(t *testing.T) {
	for _, value := range []string{"R2027", "RM100", "Rp1000", "R$ 100", "kr 100", "S/ 100", "lei 100", "Mo 1.5.", "BENAR", "ІСТИНА"} {
		require.Equal(t, "'"+value, spreadsheet.EscapeText(value))
	}
	require.Equal(t, "PO 2027-001", spreadsheet.EscapeText("PO 2027-001"))
}
