package iso20022_test

import (
	"bytes"
	"encoding/xml"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/protocol"
)

type entry struct {
	Amount     string `xml:"Amt"`
	Indicator  string `xml:"CdtDbtInd"`
	Fee        string `xml:"Chrgs>Rcrd>Amt"`
	Date       string `xml:"ValDt>Dt"`
	EndToEndID string `xml:"NtryDtls>TxDtls>Refs>EndToEndId"`
	Creditor   string `xml:"NtryDtls>TxDtls>RltdPties>CdtrAcct>Id>IBAN"`
	Text       string `xml:"NtryDtls>TxDtls>RmtInf>Ustrd"`
}

func TestStatementBooksEveryChangeAndKeepsReferences(t *testing.T) {
	const iban, date, absent = "GB82WEST12345698765432", "2027-05-31", "NOTPROVIDED"
	payee := protocol.NewAddress(0, protocol.PublicKey{1})
	accounts, err := iso20022.ReadAccounts(strings.NewReader("iban,address\n" + iban + "," + payee.String()))
	require.NoError(t, err)
	start := time.Date(2027, 5, 31, 0, 0, 0, 0, time.FixedZone("", 2*3600))
	writer, err := iso20022.NewStatementWriter(accounts, protocol.Currency{Code: "EUR", Decimals: 2}, start, start.Location())
	require.NoError(t, err)
	defer writer.Close()
	for _, receipt := range []protocol.Receipt{
		{Kind: protocol.ReceiptDebit, Amount: 1250, Fee: 5, Reference: []byte("EREF+E-1|a|<b>&\n")},
		{Kind: protocol.ReceiptCredit, Amount: 7, Reference: []byte("EREF+" + strings.Repeat("x", 36))},
		{Kind: protocol.ReceiptCredit, Amount: 8, Reference: []byte("\xff\x01")},
		{Kind: protocol.ReceiptRejected, Amount: 900, Fee: 5, Reference: []byte("EREF+E-2"), Reason: protocol.ReasonInsufficientFunds},
		{Kind: protocol.ReceiptFrozen},
	} {
		receipt.Counterparty, receipt.TransactionID, receipt.Time = payee, protocol.Hash{9}, protocol.NewTimestamp(start)
		require.NoError(t, writer.AddEntry(&receipt))
	}
	var output bytes.Buffer
	require.NoError(t, writer.Finish(&output,
		iso20022.Statement{Start: start, End: start.AddDate(0, 0, 1), OpeningBalance: 2000, ClosingBalance: 755}, start))
	var statement struct {
		Balances []string `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
		Dates    []string `xml:"BkToCstmrStmt>Stmt>Bal>Dt>Dt"`
		DebitSum string   `xml:"BkToCstmrStmt>Stmt>TxsSummry>TtlDbtNtries>Sum"`
		Entries  []entry  `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	require.NoError(t, xml.Unmarshal(output.Bytes(), &statement))
	require.Equal(t, []string{"20.00", "7.55"}, statement.Balances)
	require.Equal(t, []string{date, date}, statement.Dates)
	require.Equal(t, "12.60", statement.DebitSum)
	require.Equal(t, []entry{
		{"12.55", "DBIT", "0.05", date, "E-1", iban, "a|<b>&\n"},
		{"0.07", "CRDT", "", date, absent, "", "EREF+" + strings.Repeat("x", 36)},
		{"0.08", "CRDT", "", date, absent, "", ""},
		{"0.05", "DBIT", "0.05", date, absent, "", ""},
	}, statement.Entries)
	require.Contains(t, output.String(), "reference_hex=ff01")
	require.Contains(t, output.String(), "reason=insufficient_funds")

	require.ErrorContains(t, writer.AddEntry(&protocol.Receipt{Kind: protocol.ReceiptIssued, Amount: protocol.MaxAmount}), "19 digits")
	_, err = iso20022.NewStatementWriter(accounts, protocol.Currency{Code: "TOKEN"}, start, time.UTC)
	require.ErrorContains(t, err, "admits 3 letters")
}

func TestStatementAcrossTheEndOfDaylightSavingTimeKeepsItsDates(t *testing.T) {
	start := time.Date(2026, 10, 1, 0, 0, 0, 0, time.FixedZone("", 2*3600))
	end := time.Date(2026, 11, 1, 0, 0, 0, 0, time.FixedZone("", 3600))
	writer, err := iso20022.NewStatementWriter(iso20022.Accounts{}, protocol.Currency{}, start, end.Location())
	require.NoError(t, err)
	defer writer.Close()
	for _, instant := range []time.Time{start.Add(time.Minute), end.Add(-time.Minute)} {
		credit := protocol.Receipt{Kind: protocol.ReceiptCredit, Amount: 1, Time: protocol.NewTimestamp(instant)}
		require.NoError(t, writer.AddEntry(&credit))
	}
	var output strings.Builder
	require.NoError(t, writer.Finish(&output, iso20022.Statement{Start: start, End: end, ClosingBalance: 2}, end))
	require.Equal(t, []string{"<Dt>2026-10-01", "<Dt>2026-10-31", "<Dt>2026-10-01", "<Dt>2026-10-31"},
		regexp.MustCompile(`<Dt>[\d-]+`).FindAllString(output.String(), -1))
}

func TestStatementBooksACaptureAsADirectDebitAndAHoldAsNoPayment(t *testing.T) {
	start := time.Date(2027, 5, 31, 0, 0, 0, 0, time.UTC)
	accounts, err := iso20022.ReadAccounts(strings.NewReader("iban,address\nGB82WEST12345698765432," + protocol.Address{}.String()))
	require.NoError(t, err)
	writer, err := iso20022.NewStatementWriter(accounts, protocol.Currency{Code: "EUR", Decimals: 2}, start, time.UTC)
	require.NoError(t, err)
	defer writer.Close()
	for _, receipt := range []protocol.Receipt{
		{Kind: protocol.ReceiptDebit, Operation: protocol.KindAuthorize},
		{Kind: protocol.ReceiptRelease, Operation: protocol.KindRelease},
		{Kind: protocol.ReceiptDebit, Nonce: protocol.CaptureNonceBase + 1},
		{Kind: protocol.ReceiptCredit, Nonce: protocol.CaptureNonceBase + 1},
	} {
		receipt.Amount, receipt.Reference = 5, []byte("EREF+E-1")
		receipt.TransactionID, receipt.Time = protocol.Hash{9}, protocol.NewTimestamp(start)
		require.NoError(t, writer.AddEntry(&receipt))
	}
	var output bytes.Buffer
	require.NoError(t, writer.Finish(&output, iso20022.Statement{Start: start, End: start.AddDate(0, 0, 1)}, start))
	var statement struct {
		Families    []string `xml:"BkToCstmrStmt>Stmt>Ntry>BkTxCd>Domn>Fmly>Cd"`
		EndToEndIDs []string `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>Refs>EndToEndId"`
	}
	require.NoError(t, xml.Unmarshal(output.Bytes(), &statement))
	require.Equal(t, []string{"NTAV", "NTAV", "RDDT", "IDDT"}, statement.Families)
	require.Equal(t, []string{"NOTPROVIDED", "NOTPROVIDED", "E-1", "E-1"}, statement.EndToEndIDs)
}
