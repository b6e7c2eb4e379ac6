package cli_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/agenttest"
	"github.com/nalora/nalora/internal/verification/benchmark/authority"
)

func TestProxyWithTLSReadTokenAndMonitoring(t *testing.T) {
	const readToken = "token-that-only-reads"
	user, agent := newTerminal(t), agenttest.Start(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	issuer, err := authority.New(1)
	require.NoError(t, err)
	require.NoError(t, issuer.IssueCertificate("127.0.0.1", user.joinPath("tls.crt"), user.joinPath("tls.key")))
	user.writeFile("read.token", "\ufeff"+readToken+"\r\n")
	user.runCommand("wallet", "add-to-agent", "agent.key", "--agent", agent.Socket)
	user.requireFailure("can spend", "proxy", "--listen", "127.0.0.1:0", "--token-file", "read.token", "--read-token-file", "read.token")
	proxy := user.startProxy("--wallet", user.joinPath("agent.key"), "--agent", agent.Socket, "--read-token-file", "read.token",
		"--tls-certificate", "tls.crt", "--tls-key", "tls.key", "--request-log", "requests.log")
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: issuer.NewClientConfig()}}
	requireResponse := func(method, path, token, body string, expectedStatus int, expectedText string) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, proxy.URL+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {"first"}}
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(content), expectedText)
		require.Equal(t, expectedStatus, response.StatusCode)
	}
	payment := fmt.Sprintf(`{"recipient":%q,"amount":"5"}`, user.createWallet("payee.key", "0"))
	for _, path := range []string{"/v1/payments", "/v1/transactions", "/v1/keys/first/cancel", "/v1/nonces/1/cancel"} {
		requireResponse("POST", path, readToken, payment, 403, "read_only")
	}
	requireResponse("POST", "/v1/payments", proxy.token, payment, 200, "settled")
	requireResponse("GET", "/v1/statement", readToken, "", 200, `"amount":"5"`)
	requireResponse("GET", "/metrics", "", "", 401, "unauthorized")
	requireResponse("GET", "/metrics", readToken, "", 200, `count{route="POST /v1/payments",status="200"} 1`)
	requireResponse("GET", "/readyz", readToken, "", 200, "ready")
	agent.Stop()
	requireResponse("GET", "/readyz", readToken, "", 503, "SSH agent")
	requireResponse("GET", "/healthz", "", "", 200, "ok")
	log, err := os.ReadFile(user.joinPath("requests.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), `"path":"/v1/payments","key":"first","status":403`)
	require.NotContains(t, string(log), proxy.token)
}
