package cli_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

type runningProxy struct {
	URL       string `json:"url"`
	TokenFile string `json:"token_file"`
	token     string
	command   *exec.Cmd
}

func (s *terminal) startProxy(flags ...string) *runningProxy {
	proxy := &runningProxy{}
	proxy.command = s.startCommand(proxy, append([]string{"proxy", "--listen", "127.0.0.1:0"}, flags...)...)
	token, err := os.ReadFile(proxy.TokenFile)
	require.NoError(s.t, err)
	proxy.token = strings.TrimSpace(string(token))
	return proxy
}

// sendRequest returns the first JSON value of the response, with the status code under "http". It posts a non-empty body.
func (p *runningProxy) sendRequest(t testing.TB, path, idempotencyKey, body string) (result map[string]any) {
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
	request, err := http.NewRequestWithContext(t.Context(), method, p.URL+path, strings.NewReader(body))
	assert.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + p.token}, "Idempotency-Key": {idempotencyKey}}
	response, err := http.DefaultClient.Do(request)
	if assert.NoError(t, err) && assert.NoError(t, json.NewDecoder(response.Body).Decode(&result)) {
		result["http"] = response.StatusCode
		assert.NoError(t, response.Body.Close())
	}
	return result
}

func TestProxy(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1")
	payee, proxy := user.createWallet("payee.key", "1"), user.startProxy()
	payment := fmt.Sprintf(`{"recipient":%q,"amount":"25","reference":"<invoice>"}`, payee)

	results := make([]map[string]any, 8)
	var requests sync.WaitGroup
	for index := range results {
		requests.Go(func() { results[index] = proxy.sendRequest(t, "/v1/payments", "first", payment) })
	}
	requests.Wait()
	require.NoError(t, proxy.command.Process.Kill())
	require.Error(t, proxy.command.Wait())
	proxy = user.startProxy()
	settled := proxy.sendRequest(t, "/v1/payments", "first", payment)
	require.Subset(t, settled, map[string]any{"http": http.StatusOK, "status": "settled", "iso20022": "ACCC", "reference": "<invoice>"})
	for _, result := range append(results,
		proxy.sendRequest(t, "/v1/keys/first", "", ""), proxy.sendRequest(t, "/v1/keys/first/cancel", "", "{}")) {
		require.Equal(t, settled, result)
	}
	delete(settled, "key") // The ledger has only its hash.
	require.Equal(t, settled, proxy.sendRequest(t, fmt.Sprintf("/v1/nonces/%.0f", settled["nonce"]), "", ""))
	require.Equal(t, settled, proxy.sendRequest(t, fmt.Sprint("/v1/payments/", settled["id"]), "", ""))
	require.Equal(t, "0", proxy.sendRequest(t, "/v1/tariff", "", "")["fee"])
	require.Equal(t, "25", user.readBalance("payee.key"))
	require.Equal(t, "999999999975", proxy.sendRequest(t, "/v1/balance", "", "")["balance"])
	require.Len(t, proxy.sendRequest(t, "/v1/statement?from=2020-01-01T00:00:00+01:00&balances=true", "", "")["entries"], 1)
	require.Equal(t, settled["id"], proxy.sendRequest(t, "/v1/feed?after=0", "", "")["id"])

	loaded, err := client.LoadNetwork(network.Network)
	require.NoError(t, err)
	wallet, err := client.LoadWalletFile(user.joinPath("payee.key"))
	require.NoError(t, err)
	overdraft := protocol.TransactionContent{
		Network:    loaded.ID,
		Sender:     wallet.Address,
		Recipient:  protocol.Address{},
		Amount:     26,
		Nonce:      1,
		ValidUntil: protocol.NewTimestamp(time.Now().Add(time.Hour)),
	}.Sign(wallet.Key)
	require.Subset(t, proxy.sendRequest(t, "/v1/transactions", "",
		fmt.Sprintf(`{"transaction":%q}`, base64.StdEncoding.EncodeToString(overdraft.Bytes()))),
		map[string]any{"http": http.StatusOK, "status": "rejected", "reason": "insufficient_funds"})

	cancelled := proxy.sendRequest(t, "/v1/keys/"+url.PathEscape("a/b c")+"/cancel", "", "{}")
	require.Subset(t, cancelled, map[string]any{"http": http.StatusOK, "status": "not_executed", "reason": "cancelled"})
	require.Equal(t, cancelled, proxy.sendRequest(t, "/v1/payments", "a/b c", payment))
	require.Equal(t, "not_executed", proxy.sendRequest(t, "/v1/nonces/1/cancel", "", "{}")["status"])

	for _, test := range []struct{ path, key, body, expectedCode string }{
		{"/v1/payments", "first", strings.Replace(payment, `"25"`, `"26"`, 1), "idempotency_conflict"},
		{"/v1/payments", "", payment, "invalid_request"},
		{"/v1/payments", "second", strings.Replace(payment, `"25"`, `"2.5"`, 1), "invalid_request"},
		{"/v1/payments", "second", strings.Replace(payment, `"25"`, `"0"`, 1), "invalid_request"},
		{"/v1/payments", "second", strings.Replace(payment, "reference", "memo", 1), "invalid_request"},
		{"/v1/payments", "second", strings.Repeat(" ", 20000) + payment, "invalid_request"},
		{"/v1/transactions", "", `{"transaction":"AAAA"}`, "invalid_request"},
		{"/v1/feed?after=4", "", "", "invalid_request"},
		{"/v1/statement?before=yesterday", "", "", "invalid_request"},
		{"/v1/statement?from=&before=", "", "", "invalid_request"},
		{"/v1/feed?after=", "", "", "invalid_request"},
		{"/v1/statement?form=2020-01-01", "", "", "invalid_request"},
		{"/v1/payments", "second", strings.Replace(payment, "invoice", "\xe9", 1), "invalid_request"},
		{"/v1/payments", "", "", "unknown_endpoint"},
		{"/v1/nonces/2", "", "", "not_found"},
		{"/v1/keys/second", "", "", "not_found"},
		{"/v1/keys/" + strings.Repeat("k", 256), "", "", "invalid_request"},
		{"/v1/payments", "second", strings.Replace(payment, `"amount"`, `"max_fee":"-1","amount"`, 1), "invalid_request"},
	} {
		require.Equal(t, test.expectedCode, proxy.sendRequest(t, test.path, test.key, test.body)["code"], "%s %.100s", test.path, test.body)
	}
	proxy.token = ""
	require.Equal(t, "unauthorized", proxy.sendRequest(t, "/v1/payments", "second", payment)["code"])
	require.Equal(t, "25", user.readBalance("payee.key"))
}
