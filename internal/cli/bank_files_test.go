package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/mobile"
)

func readSampleMessage(t *testing.T) string {
	message, err := os.ReadFile("../sdk/iso20022/testdata/pain.001.001.09.xml")
	require.NoError(t, err)
	return string(message)
}

// formatSampleAccounts returns the table for readSampleMessage.
func formatSampleAccounts(payer, firstPayee, secondPayee string) string {
	return fmt.Sprintf("iban,address\nDE89370400440532013000,%s\nGB82WEST12345698765432,%s\nsupplier-7,%s\n",
		payer, firstPayee, secondPayee)
}

// requireResponse posts a non-empty body. The content type of the response must be JSON exactly for an error.
func (p *runningProxy) requireResponse(t *testing.T, path, body string, expectedStatus int, expectedText string) {
	t.Helper()
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
	request, err := http.NewRequestWithContext(t.Context(), method, p.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+p.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(content), expectedText)
	require.Equal(t, expectedStatus, response.StatusCode)
	require.Equal(t, map[bool]string{true: "application/json", false: "application/xml"}[expectedStatus >= http.StatusBadRequest],
		response.Header.Get("Content-Type"))
}

func TestProxyAndCommandPayAMessageOnce(t *testing.T) {
	t.Parallel()
	user, message := newTerminal(t), readSampleMessage(t)
	network := user.startDevnet("--shards=2", "--validators=1", "--gateways=1", "--fee=5", "--currency=EUR", "--currency-decimals=2")
	payer, first, second := user.readAddress(network.Wallet), user.createWallet("first.key", "0"), user.createWallet("second.key", "1")
	user.requireFailure("--accounts", "proxy", "--accounts=accounts.csv")
	user.writeFile("accounts.csv", "iban,address\nDE89370400440532013000,"+payer)
	proxy := user.startProxy("--accounts=accounts.csv", "--read-token-file=read.token")
	require.Equal(t, "missing", proxy.sendRequest(t, "/v1/recipients/"+second, "", "")["status"])
	require.Equal(t, "invalid_request", proxy.sendRequest(t, "/v1/recipients/"+second[:20], "", "")["code"])
	proxy.requireResponse(t, "/v1/payouts", message, 400, "has no address")
	user.writeFile("accounts.csv", formatSampleAccounts(payer, first, second))

	readToken, err := os.ReadFile(user.joinPath("read.token"))
	require.NoError(t, err)
	reader := &runningProxy{URL: proxy.URL, token: strings.TrimSpace(string(readToken))}
	reader.requireResponse(t, "/v1/payouts?yes=true", message, 403, "read_only")
	for _, query := range []string{"dryrun=true", "dry_run=maybe", "total=0", "total=1", "duplicate_days=9999", "ignore_batch=x"} {
		proxy.requireResponse(t, "/v1/payouts?yes=true&"+query, message, 400, "invalid_request")
	}
	proxy.requireResponse(t, "/v1/payouts?yes=true", message[:len(message)-30], 400, "invalid_request")
	proxy.requireResponse(t, "/v1/payouts", message, 409, "unready_recipients")
	proxy.requireResponse(t, "/v1/payouts?yes=true&max_fee=4", message, 409, "payout_refused")
	proxy.requireResponse(t, "/v1/payouts?withdraw=true", message, 409, "nothing to withdraw")
	proxy.requireResponse(t, "/v1/payouts?yes=true&dry_run=true", message, 202, "<GrpSts>PDNG<")
	require.Equal(t, "0", user.readBalance("second.key"))

	padded := strings.Replace(message, "<GrpHdr>", strings.Repeat(" ", 1<<20)+"<GrpHdr>", 1)
	proxy.requireResponse(t, "/v1/payouts?yes=true", padded, 200, "<GrpSts>ACCC<")
	proxy.requireResponse(t, "/v1/payouts", message, 200, "<GrpSts>ACCC<")
	user.writeFile("erp.xml", message)
	user.runCommand("pay", "erp.xml", "--accounts=accounts.csv")
	proxy.requireResponse(t, "/v1/payouts", strings.Replace(message, "Parking", "Fuel", 1), 409, "the batch has other rows")
	proxy.requireResponse(t, "/v1/payouts", strings.Replace(message, "MAY-2027", "JUNE-2027", 1), 409, "recent payments resemble")
	require.Equal(t, []string{"1350", "99000"}, []string{user.readBalance("first.key"), user.readBalance("second.key")})
	require.Equal(t, "ready", proxy.sendRequest(t, "/v1/recipients/"+second, "", "")["status"])

	reader.requireResponse(t, "/v1/statement?format=camt.053", "", 200, "<IBAN>GB82WEST12345698765432<")
	reader.requireResponse(t, "/v1/statement?format=xml", "", 400, "expected json or camt.053")
	user.writeFile("accounts.csv", "iban,address\n")
	reader.requireResponse(t, "/v1/statement?format=camt.053", "", 503, "--accounts")
}

func TestMobileWalletPaysAMessageOnce(t *testing.T) {
	t.Parallel()
	user, message := newTerminal(t), []byte(readSampleMessage(t))
	network, err := client.LoadNetwork(user.startDevnet("--shards=2", "--validators=1", "--gateways=1", "--fee=5", "--currency=EUR",
		"--currency-decimals=2").Network)
	require.NoError(t, err)
	networkJSON, err := json.Marshal(map[string]any{"genesis": network.Genesis, "gateways": network.Gateways})
	require.NoError(t, err)
	words, err := mobile.GeneratePhrase()
	require.NoError(t, err)
	signer, err := mobile.CreatePhraseSigner(words)
	require.NoError(t, err)
	wallet, err := mobile.OpenWallet(&mobile.Options{NetworkJSON: string(networkJSON), StateDirectory: user.joinPath("app")}, signer)
	require.NoError(t, err)
	defer wallet.Close()
	user.runCommand("wallet", "send", wallet.GetAddress(), "200000")
	accounts := formatSampleAccounts(wallet.GetAddress(), user.createWallet("first.key", "0"), user.createWallet("second.key", "1"))
	options := &mobile.MessageOptions{Accounts: []byte(accounts), MaxFee: 5}

	_, err = wallet.PayMessage(message, nil)
	require.Regexp(t, "^invalid_input: .*has no address", err)
	_, err = wallet.PayMessage(message, options)
	require.Regexp(t, "^unready_recipients: ", err)
	options.AcceptsUnreadyRecipients = true
	for range 2 {
		report, err := wallet.PayMessage(message, options)
		require.NoError(t, err)
		require.Contains(t, report.StatusReport, "<GrpSts>ACCC<")
		report.StatusReport = ""
		require.Equal(t, &mobile.MessageReport{
			MessageID: "MAY-2027", IsFinal: true, TransferCount: 3, SettledCount: 3, SettledAmount: 100350, Fees: 20,
		}, report)
	}
	statement, err := wallet.ExportStatement("", "", options.Accounts)
	require.NoError(t, err)
	require.Regexp(t, `CLBD[^\n]*>996\.30<`, statement)
}
