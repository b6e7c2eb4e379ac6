package cli_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// keyFixture is a proxy on a network of one validator, with a payee.
type keyFixture struct {
	*terminal
	network *runningDevnet
	proxy   *runningProxy
	payee   string
	body    string // Of a payment of 1 to payee.
}

func newKeyFixture(t *testing.T) *keyFixture {
	t.Parallel()
	f := &keyFixture{terminal: newTerminal(t)}
	f.network = f.startDevnet("--shards=1", "--validators=1", "--gateways=1")
	f.payee = f.createWallet("payee.key", "0")
	f.body = fmt.Sprintf(`{"recipient":%q,"amount":"1"}`, f.payee)
	return f
}

func getKeyPath(key string) string {
	return "/v1/keys/" + strings.ReplaceAll(url.PathEscape(key), "+", "%2B")
}

// callKeyRoutes returns the responses to a payment, a lookup and a cancellation of key.
func (f *keyFixture) callKeyRoutes(key string) []map[string]any {
	return []map[string]any{
		f.proxy.sendRequest(f.t, "/v1/payments", key, f.body),
		f.proxy.sendRequest(f.t, getKeyPath(key), "", ""),
		f.proxy.sendRequest(f.t, getKeyPath(key)+"/cancel", "", "{}"),
	}
}

func TestEveryRouteReadsAKeyTheSameWayOrRefusesIt(t *testing.T) {
	f := newKeyFixture(t)
	stateDirectory := t.TempDir()
	backdateProxyState(t, stateDirectory)
	f.proxy = f.startProxy("--state", stateDirectory)
	acceptedKeys := []string{"Müller-1", "Mu\u0308ller-1", "a b", "a+b", "a/../b?c#d", "50% off", `Anna's "rent"`, "a\tb", "A B", "請求"}
	for _, key := range acceptedKeys {
		responses := f.callKeyRoutes(key)
		for _, response := range responses {
			require.Subset(t, response, map[string]any{"status": "settled", "key": key, "id": responses[0]["id"]})
		}
		require.Equal(t, responses[0]["id"], f.runJSON("wallet", "status", "--key", key)["id"])
	}
	for _, key := range []string{"M\xfcller-2", "M\ufffdller-2", `"invoice-3"`, `"invoice-3";v=1`, "M%C3%BCller-4", "invoice-5\u00a0"} {
		for _, response := range f.callKeyRoutes(key) {
			require.Equal(t, "invalid_request", response["code"], "%q", key)
		}
		for _, arguments := range [][]string{{"send", f.payee, "1"}, {"sign", f.payee, "1"}, {"status"}, {"cancel"}} {
			f.requireFailure("invalid payment key", append([]string{"wallet", "--key=" + key}, arguments...)...)
		}
	}
	for _, key := range []string{"invoice-6, invoice-6", "invoice-6,other"} {
		require.Equal(t, "invalid_request", f.proxy.sendRequest(t, "/v1/payments", key, f.body)["code"], key)
	}
	for path, expectedCode := range map[string]string{
		"invoice-7%20": "invalid_request", "%09invoice-7": "invalid_request", "invoice%0D%0A%207": "invalid_request",
		"invoice+7": "invalid_request", "invoice-7/cancel?": "invalid_request",
		"/invoice-7": "unknown_endpoint", "a/../invoice-7": "unknown_endpoint",
	} {
		require.Equal(t, expectedCode, f.proxy.sendRequest(t, "/v1/keys/"+path+"/cancel", "", "{}")["code"], path)
	}
	f.requireFailure("expected it once", "wallet", "send", f.payee, "1", "--key", "a", "--key", "b")

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.proxy.URL+"/v1/payments", strings.NewReader(f.body))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + f.proxy.token}, "Idempotency-Key": {"invoice-8", "invoice-8"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.Len(t, f.runJSON("statement", "--format", "json")["entries"], len(acceptedKeys), "a refused request must use no key")
}

// Earlier proxies used the bytes of the header as the key, as the SDK does. Version 1 imported them unchanged.
func TestKeyThatAnEarlierProxyPaidIsNotPaidAgain(t *testing.T) {
	f := newKeyFixture(t)
	_, account := openDevnetAccount(t, f.network)
	recipient, err := protocol.ParseAddress(f.payee)
	require.NoError(t, err)
	intendedKeys := map[string]string{
		"M\xfcller-1": "Müller-1", `"invoice-2"`: "invoice-2", "invoice-3, invoice-3": "invoice-3", "M%C3%BCller%204": "Müller 4",
		"M%C3%BCller+5": "Müller 5",
	}
	ids := map[string]string{}
	for sentKey := range intendedKeys {
		result, err := account.Pay(t.Context(), client.Payment{Key: sentKey, Recipient: recipient, Amount: 1})
		require.NoError(t, err)
		ids[sentKey] = result.ID.String()
	}
	f.proxy = f.startProxy()
	for sentKey, intendedKey := range intendedKeys {
		for _, response := range f.callKeyRoutes(sentKey) {
			require.Subset(t, response, map[string]any{"status": "settled", "id": ids[sentKey]}, "%q", sentKey)
		}
		require.Equal(t, ids[sentKey], f.runJSON("wallet", "send", f.payee, "1", "--key", sentKey)["id"])
		for _, response := range f.callKeyRoutes(intendedKey) {
			require.Equal(t, "idempotency_conflict", response["code"], intendedKey)
			require.Contains(t, response["error"], getKeyPath(sentKey))
		}
		f.requireFailure("in the encoding", "wallet", "send", f.payee, "1", "--key", intendedKey)
		f.requireFailure("in the encoding", "wallet", "cancel", "--key", intendedKey)
	}
	require.Len(t, f.runJSON("statement", "--format", "json")["entries"], len(intendedKeys))
}

func TestRunningProxyFindsAKeyThatAnotherHostPaidInAnotherEncoding(t *testing.T) {
	f := newKeyFixture(t)
	f.proxy = f.startProxy()
	require.Equal(t, "not_found", f.proxy.sendRequest(t, getKeyPath("invoice"), "", "")["code"]) // The proxy has loaded its index.
	_, account := openDevnetAccount(t, f.network)
	_, err := account.Pay(t.Context(), client.Payment{Key: `"invoice"`, Recipient: account.GetAddress(), Amount: 1})
	require.NoError(t, err)
	for _, response := range f.callKeyRoutes("invoice") {
		require.Equal(t, "idempotency_conflict", response["code"])
	}
}

func TestAmbiguousKeyIsNotRefusedWhileItsPaymentCanBePending(t *testing.T) {
	f := newKeyFixture(t)
	stateDirectory := t.TempDir()
	backdateProxyState(t, stateDirectory)
	f.proxy = f.startProxy("--timeout=5s", "--state", stateDirectory)
	_, account := openDevnetAccount(t, f.network)
	require.NoError(t, account.SyncKeys(t.Context()))
	f.signalNodes(f.network, syscall.SIGSTOP, "validator-0-0")
	payment := client.Payment{Key: `"invoice"`, Recipient: account.GetAddress(), Amount: 1}
	require.NoError(t, account.SubmitPayment(t.Context(), payment, client.Callbacks{}))
	response := f.proxy.sendRequest(t, "/v1/payments", payment.Key, f.body)
	f.signalNodes(f.network, syscall.SIGCONT, "validator-0-0")
	require.Equal(t, "unavailable", response["code"])
}

// backdateProxyState makes the first start of a proxy in stateDirectory older than any pending signing.
func backdateProxyState(t *testing.T, stateDirectory string) {
	path, upgradedAt := filepath.Join(stateDirectory, "proxy.upgraded"), time.Now().Add(-client.DefaultValidity)
	require.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, upgradedAt, upgradedAt)))
}

func TestAmbiguousKeyIsNotRefusedUntilEarlierSigningsHaveExpired(t *testing.T) {
	f, stateDirectory := newKeyFixture(t), t.TempDir()
	for _, expectedCode := range []string{"unavailable", "unavailable", "invalid_request"} {
		if expectedCode == "invalid_request" {
			backdateProxyState(t, stateDirectory)
		}
		proxy := f.startProxy("--state", stateDirectory)
		require.Equal(t, expectedCode, proxy.sendRequest(t, "/v1/payments", `"invoice"`, f.body)["code"])
	}
}

func TestProxyCreatesNoTokenInItsStateDirectory(t *testing.T) {
	f, stateDirectory := newKeyFixture(t), t.TempDir()
	require.NotContains(t, f.startProxy("--state", stateDirectory).TokenFile, stateDirectory)
	const legacyToken = "the token of an earlier release"
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, "proxy.token"), []byte(legacyToken), 0o600))
	require.Equal(t, legacyToken, f.startProxy("--state", stateDirectory).token)
}

func TestBodyWithTwoReadingsIsRefused(t *testing.T) {
	f := newKeyFixture(t)
	f.proxy = f.startProxy()
	start := fmt.Sprintf(`{"recipient":%q,`, f.payee)
	for _, end := range []string{
		`"amount":"1","Amount":"9"}`, `"amount":"1","amount":"9"}`, `"amount":"1","\u0061mount":"9"}`, `"AMOUNT":"1"}`,
		`"amount":"1","maxFee":"0"}`, `"amount":"1"}}`, `"amount":"1"}]`, `"amount":"1"} {}`, `"amount":"1","reference":"\ud800"}`,
		`"amount":"1","reference":"\udc00a"}`, `"amount":"010"}`, `"amount":"+1"}`, `"amount":1e2}`, `"amount":1.0}`, `"amount":null}`,
		`"amount":"18446744073709551616"}`, `"amount":"1","max_fee":""}`, `"amount":"\"1\""}`,
	} {
		require.Equal(t, "invalid_request", f.proxy.sendRequest(t, "/v1/payments", "invoice", start+end)["code"], end)
	}
	for _, path := range []string{"/v1/transactions", "/v1/keys/invoice/cancel", "/v1/nonces/1/cancel"} {
		for _, body := range []string{`{"transaction":"","Transaction":""}`, `{"max_fee":"0"}`} {
			require.Equal(t, "invalid_request", f.proxy.sendRequest(t, path, "", body)["code"], path)
		}
	}
	body := start + `"amount": 7, "max_fee": null, "reference":"\ud83d\ude00"}` + "\n"
	require.Subset(t, f.proxy.sendRequest(t, "/v1/payments", "invoice", body),
		map[string]any{"status": "settled", "amount": "7", "reference": "😀"})
}

func TestCancellationIsReconciledByItsPaymentKeyHash(t *testing.T) {
	f := newKeyFixture(t)
	f.proxy = f.startProxy()
	cancelled, paid := f.proxy.sendRequest(t, "/v1/keys/first/cancel", "", "{}"), f.proxy.sendRequest(t, "/v1/payments", "second", f.body)
	hashes := f.runJSON("wallet", "hash-key", "first", "second")["payment_key_hashes"].([]any)
	require.Equal(t, hashes, []any{cancelled["payment_key_hash"], paid["payment_key_hash"]})
	require.Equal(t, hashes, f.runJSON("wallet", "hash-key", "first", "second", "--wallet", "absent.key",
		"--address", paid["sender"].(string))["payment_key_hashes"])
	require.Subset(t, f.proxy.sendRequest(t, "/v1/feed", "", ""), map[string]any{"kind": "cancelled", "payment_key_hash": hashes[0]})
	require.Subset(t, f.proxy.sendRequest(t, "/v1/statement", "", "")["entries"].([]any)[1], map[string]any{"payment_key_hash": hashes[1]})
	require.NotContains(t, f.runJSON("statement", "--wallet", "payee.key", "--format", "json")["entries"].([]any)[0], "payment_key_hash")

	const earlierHeader = "sequence,time,kind,counterparty,amount,fee,balance_change,reference,id,nonce,reason"
	require.NoError(t, os.WriteFile(f.joinPath("statement.csv"), []byte(earlierHeader+"\n"), 0o600))
	f.runCommand("statement", "--output", "statement.csv")
	content, err := os.ReadFile(f.joinPath("statement.csv"))
	require.NoError(t, err)
	require.Regexp(t, fmt.Sprintf("%s,payment_key_hash\n1,.*,cancelled,.*,%s\n2,.*,debit,.*,%s\n$", earlierHeader, hashes[0], hashes[1]),
		string(content))
}
