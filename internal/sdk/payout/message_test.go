package payout_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
)

const (
	messageRows = "1250 EREF+E-1|März & <April>; 99000 EREF+E-2|RF18539007547034; 100 Parking"
	longText    = "Invoices 2027-0001, 2027-0002, 2027-0003 and 2027-0004, less credit note 17"
)

var version03Edits = []string{"001.09", "001.03", "<Dt>", "", "</Dt>", ""}

// editMessage returns the sample message after the replacements in edits, which are pairs.
func editMessage(t testing.TB, edits ...string) string {
	data, err := os.ReadFile("../iso20022/testdata/pain.001.001.09.xml")
	require.NoError(t, err)
	return strings.NewReplacer(edits...).Replace(string(data))
}

func newMessageOptions(t testing.TB) payout.FileOptions {
	accounts, err := iso20022.ReadAccounts(strings.NewReader(expandAddresses(
		"IBAN;Address\nDE89 3704 0044 0532 0130 00;^\ngb82west12345698765432;@\nSupplier-7;@\n")))
	require.NoError(t, err)
	return payout.FileOptions{Accounts: accounts, Currency: euro, ShardCount: 2, Payer: otherAddress}
}

func readMessage(t testing.TB, text string, options payout.FileOptions) (*payout.File, error) {
	path := filepath.Join(t.TempDir(), "erp.xml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return payout.ReadFile(path, options)
}

func TestMessageIsReadInEveryForm(t *testing.T) {
	latin, err := charmap.ISO8859_1.NewEncoder().String(editMessage(t, "UTF-8", "ISO-8859-1"))
	require.NoError(t, err)
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(editMessage(t, "UTF-8", "UTF-16"))
	require.NoError(t, err)
	for index, text := range []string{
		editMessage(t), editMessage(t, version03Edits...), "\ufeff" + editMessage(t, "\n", "\r\n"), latin, wide,
		"\ufeff" + editMessage(t, "UTF-8", "ISO-8859-1"),
		editMessage(t, "<?", "<?", "</", "</p:", "<", "<p:", "xmlns=", "xmlns:p="),
		editMessage(t, "März &amp; &lt;April&gt;", "<![CDATA[März & <April>]]>", ">990<", ">\n+990.00 <!-- net --><"),
		editMessage(t, "<Id>supplier-7</Id></Othr></Id>", "<Id>NOTPROVIDED</Id></Othr></Id><Prxy><Id>"+recipient.String()+"</Id></Prxy>"),
	} {
		file, err := readMessage(t, text, newMessageOptions(t))
		require.NoError(t, err, index)
		require.Equal(t, messageRows, formatRows(t, file), index)
		require.Equal(t, "pain.001 MAY-2027", file.GetMessageBatchName())
		require.Equal(t, []string{"Dbtr", "DbtrAgt", "Cdtr", "RmtInf/Strd/CdtrRefInf/Tp"}, file.IgnoredElements)
	}
}

func TestSupplementaryDataIsListedAsIgnored(t *testing.T) {
	const end = "</CstmrCdtTrfInitn>"
	file, err := readMessage(t, editMessage(t, end, "<SplmtryData><Envlp><PmtInf/></Envlp></SplmtryData>"+end), newMessageOptions(t))
	require.NoError(t, err)
	require.Equal(t, messageRows, formatRows(t, file))
	require.Contains(t, file.IgnoredElements, "SplmtryData")
}

func TestInvalidMessageIsRefused(t *testing.T) {
	for _, test := range [][3]string{
		{"1003.5", "1003.51", "line 4: CtrlSum is"},
		{"1002.50", "1002", "line 11: CtrlSum is"},
		{"<NbOfTxs>3", "<NbOfTxs>4", "line 4: NbOfTxs is"},
		{"<NbOfTxs>2", "<NbOfTxs>1", "line 11: NbOfTxs is"},
		{"<CtrlSum>1003.5</CtrlSum>", "", "needs a control total"},
		{`"EUR">990`, `"USD">990`, `line 27: the currency is "USD"`},
		{">12.50<", ">12,50<", "line 20: invalid amount"},
		{">1.000<", ">1.001<", "at most 2 decimals"},
		{">990<", ">-990<", "expected a positive number"},
		{">990<", ">0<", "expected a positive number"},
		{`<InstdAmt Ccy="EUR">990</InstdAmt>`, `<EqvtAmt><Amt Ccy="EUR">990</Amt></EqvtAmt>`, "converts no currency"},
		{"990</InstdAmt>", `990</InstdAmt><InstdAmt Ccy="EUR">990</InstdAmt>`, "a second Amt/InstdAmt"},
		{"E-2<", "E-1<", `line 20 has the EndToEndId "E-1" too`},
		{"E-2<", "E|2<", "has the character |"},
		{"E-2<", strings.Repeat("9", 36) + "<", "expected 1 to 35 characters"},
		{"MAY-2027", "", "MsgId is"},
		{"supplier-7", "supplier-8", `transfer "E-2": the account "supplier-8" has no address`},
		{"</Othr></Id>", "</Othr></Id><Prxy><Id>" + otherAddress.String() + "</Id></Prxy>", "but the message states"},
		{"DE89370400440532013000", "GB82WEST12345698765432", "but the wallet's account is"},
		{"2020-05-31", "2999-05-31", "pass --pay-early"},
		{"2020-05-31", "31.05.2020", "ReqdExctnDt is"},
		{">TRF<", ">CHK<", "expected TRF"},
		{"März &amp;", longText, "pass --omit-long-remittance"},
		{"Parking", "Par<b>k</b>ing", "inside the text"},
		{"pain.001.001.09", "pain.008.001.02", "expected a <Document> of pain.001"},
		{"</Document>", "", "unexpected EOF"},
		{"</Document>", "</Document><Document/>", "a second root element"},
		{"Parking", "&secret;", "invalid character entity"},
	} {
		_, err := readMessage(t, editMessage(t, test[0], test[1]), newMessageOptions(t))
		require.ErrorContains(t, err, test[2], test)
	}
	_, err := readMessage(t, editMessage(t), withTotal(newMessageOptions(t), 100_000))
	require.ErrorContains(t, err, "more than the total")
	_, err = readMessage(t, editMessage(t, "<CtrlSum>1003.5</CtrlSum>", ""), withTotal(newMessageOptions(t), 100_350))
	require.NoError(t, err)
}

func TestInvalidAccountTableIsRefused(t *testing.T) {
	for rows, expected := range map[string]string{
		"DE89370400440532013001,@": "wrong check digits", "a,@\nA,^": "line 3: an earlier line maps A", ",@": "the IBAN is empty",
		"a,@x": "invalid address", strings.Repeat("7", 35) + ",@": "at most 34",
	} {
		_, err := iso20022.ReadAccounts(strings.NewReader(expandAddresses("iban,address\n" + rows)))
		require.ErrorContains(t, err, expected)
	}
}

type statusReport struct {
	XMLName   xml.Name
	MessageID string   `xml:"CstmrPmtStsRpt>OrgnlGrpInfAndSts>OrgnlMsgId"`
	Status    string   `xml:"CstmrPmtStsRpt>OrgnlGrpInfAndSts>GrpSts"`
	Statuses  []string `xml:"CstmrPmtStsRpt>OrgnlPmtInfAndSts>TxInfAndSts>TxSts"`
	Reasons   []string `xml:"CstmrPmtStsRpt>OrgnlPmtInfAndSts>TxInfAndSts>StsRsnInf>Rsn>Cd"`
	Texts     []string `xml:"CstmrPmtStsRpt>OrgnlPmtInfAndSts>TxInfAndSts>OrgnlTxRef>RmtInf>Ustrd"`
}

// runMessage runs file on a new host, and returns its status report.
func runMessage(t *testing.T, file *payout.File, ledger *mockLedger, options payout.Options) (report statusReport, _ error) {
	disk := vfs.NewMem()
	options.IsBatchExplicit = true
	if _, err := runBatch(t, disk, file, file.GetMessageBatchName(), ledger, options); err != nil {
		return report, err
	}
	journal, err := payout.OpenJournal(diskstore.New(disk, "/state"), file, file.GetMessageBatchName())
	require.NoError(t, err)
	defer journal.Close()
	var text bytes.Buffer
	require.NoError(t, journal.WriteStatusReport(&text))
	return report, xml.Unmarshal(text.Bytes(), &report)
}

func TestMessageIsPaidOnceAndReported(t *testing.T) {
	for reportName, test := range map[string]struct {
		edits      []string
		paidStatus string
	}{"pain.002.001.10": {nil, "ACCC"}, "pain.002.001.03": {version03Edits, "ACSC"}} {
		options, ledger := newMessageOptions(t), newMockLedger()
		options.OmitsLongRemittance = true
		readEdited := func(edits ...string) *payout.File {
			file, err := readMessage(t, editMessage(t, append(append(edits, "RF18539007547034", longText), test.edits...)...), options)
			require.NoError(t, err)
			return file
		}
		file := readEdited()
		require.Equal(t, []string{"E-2"}, file.OmittedRemittanceIDs)
		ledger.beforeReply = func() error {
			ledger.setStatus(client.StatusRejected)
			return nil
		}
		report, err := runMessage(t, file, ledger, payout.Options{})
		require.NoError(t, err)
		require.Equal(t, "PART", report.Status)
		require.ElementsMatch(t, []string{test.paidStatus, "RJCT", "RJCT"}, report.Statuses)
		require.Len(t, report.Reasons, 2)

		ledger.beforeReply = func() error { return nil }
		ledger.setStatus(client.StatusSettled)
		for range 2 {
			report, err = runMessage(t, file, ledger, payout.Options{RetryRejected: true})
			require.NoError(t, err)
			require.Equal(t, []string{"MAY-2027", test.paidStatus}, []string{report.MessageID, report.Status})
			require.Contains(t, report.XMLName.Space, reportName)
			require.Equal(t, []string{"März & <April>", longText, "Parking"}, report.Texts)
		}
		_, err = runMessage(t, readEdited("E-1<", "E-9<"), ledger, payout.Options{AllowDuplicates: true})
		require.ErrorIs(t, err, payout.ErrBatchConflict)
		_, err = runMessage(t, readEdited("MAY-2027", "COPY"), ledger, payout.Options{})
		require.ErrorIs(t, err, payout.ErrDuplicates)
		for _, text := range []string{"May &amp;", ""} {
			reworded := readEdited("MAY-2027", "REWORDED", "März &amp; &lt;April&gt;", text, "E-2<", "G-2<", "NOTPROVIDED", "G-3")
			_, err = runMessage(t, reworded, ledger, payout.Options{})
			require.ErrorContains(t, err, "resemble 1 of the 3 unpaid rows", "the ID, the recipient and the amount are those of a payment")
		}
		nextMonth := time.Now().AddDate(0, 1, 0).Format(time.RFC3339)
		_, err = runMessage(t, readEdited("2020-05-30T09:00:00", nextMonth), ledger, payout.Options{})
		require.ErrorContains(t, err, "Give a new payout a new MsgId")
		require.Equal(t, map[string]int{"EREF+E-1|März & <April>": 1, "EREF+E-2": 1, "Parking": 1}, ledger.paymentCounts)

		// Equal amounts and texts under new IDs are next month's payments.
		_, err = runMessage(t, readEdited("MAY-2027", "JUNE", "E-", "F-", "NOTPROVIDED", "F-3"), ledger, payout.Options{})
		require.NoError(t, err)
		require.Len(t, ledger.debits, 6)
	}
}

// FuzzReadMessage requires that a message is refused, or has the sum that its header states.
func FuzzReadMessage(f *testing.F) {
	f.Add(`<Amt><InstdAmt Ccy="EUR">990</InstdAmt></Amt>`)
	f.Fuzz(func(t *testing.T, amount string) {
		file, err := readMessage(t, editMessage(t, `<Amt><InstdAmt Ccy="EUR">990</InstdAmt></Amt>`, amount), newMessageOptions(t))
		require.True(t, err != nil || file.Total == 100_350)
	})
}

func BenchmarkReadMessage(b *testing.B) {
	const count = 100_000
	head, rest, _ := strings.Cut(editMessage(b), "<CdtTrfTxInf>")
	transfer, _, _ := strings.Cut(rest, "</CdtTrfTxInf>")
	var text strings.Builder
	text.WriteString(strings.NewReplacer(">3<", ">100000<", ">2<", ">100000<", "1003.5", "1250000", "1002.50", "1250000").Replace(head))
	for index := range count {
		text.WriteString("<CdtTrfTxInf>" + strings.Replace(transfer, "E-1", fmt.Sprint(index), 1) + "</CdtTrfTxInf>")
	}
	options := newMessageOptions(b)
	file, err := readMessage(b, text.String()+"</PmtInf></CstmrCdtTrfInitn></Document>", options)
	for b.Loop() {
		require.NoError(b, err)
		file, err = payout.ReadFile(file.Path, options)
	}
}
