package cli_test

import (
	"encoding/xml"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBankFilesPayAndReconcile(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	network := user.startDevnet("--shards=2", "--validators=1", "--gateways=1", "--fee=5", "--currency=EUR", "--currency-decimals=2")
	user.writeFile("accounts.csv",
		formatSampleAccounts(user.readAddress(network.Wallet), user.createWallet("first.key", "0"), user.createWallet("second.key", "1")))
	user.writeFile("erp.xml", readSampleMessage(t))
	user.writeFile("copy.xml", readSampleMessage(t))
	readXML := func(name string, target any) {
		data, err := os.ReadFile(user.joinPath(name))
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal(data, target))
	}

	user.requireFailure("the table that --accounts names", "pay", "erp.xml")
	user.requireFailure("whose MsgId names the batch", "pay", "erp.xml", "--accounts=accounts.csv", "--batch=other")
	user.requireFailure("pass another --status-report", "pay", "erp.xml", "--accounts=accounts.csv", "--status-report=copy.xml")
	user.requireFailure("has never received money", "pay", "erp.xml", "--accounts=accounts.csv")
	require.Equal(t, "erp.pain.002.xml", user.runJSON("pay", "erp.xml", "--accounts=accounts.csv", "--yes")["status_report"])
	user.runCommand("pay", "copy.xml", "--accounts=accounts.csv", "--state=other")
	require.Equal(t, []string{"1350", "99000"}, []string{user.readBalance("first.key"), user.readBalance("second.key")})

	var report struct {
		Status     string   `xml:"CstmrPmtStsRpt>OrgnlGrpInfAndSts>GrpSts"`
		References []string `xml:"CstmrPmtStsRpt>OrgnlPmtInfAndSts>TxInfAndSts>AcctSvcrRef"`
	}
	readXML("copy.pain.002.xml", &report)
	require.Equal(t, "ACCC", report.Status)
	for wallet, expected := range map[string][]string{
		network.Wallet: {"10000000000.00", "9999998996.30"}, "second.key": {"0.00", "990.00"},
	} {
		var statement struct {
			Balances    []string `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
			EndToEndIDs []string `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>Refs>EndToEndId"`
			References  []string `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>Refs>AcctSvcrRef"`
		}
		user.runCommand("statement", "--wallet", wallet, "--accounts=accounts.csv", "--output=camt053.xml")
		readXML("camt053.xml", &statement)
		require.Equal(t, expected, statement.Balances)
		require.Contains(t, statement.EndToEndIDs, "E-2")
		require.Contains(t, statement.References, report.References[1])
	}
	user.requireFailure("is not an output of this command", "statement", "--output=erp.xml")
}
