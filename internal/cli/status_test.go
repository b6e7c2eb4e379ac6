package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestBalanceAfterShardRestartHasSettledPayment(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1")
	payee := user.createWallet("payee.key", "0")
	_, payer := openDevnetAccount(t, network)
	var recipient protocol.Address
	require.NoError(t, recipient.UnmarshalText([]byte(payee)))
	startNodes := func(names ...string) {
		for index, node := range network.Nodes {
			if slices.Contains(names, node.Name) {
				command := map[bool]string{true: "gateway", false: "node"}[strings.HasPrefix(node.Name, "gateway")]
				network.Nodes[index].PID = user.startCommand(nil, command, "--config", "net/"+node.Name+"/config.toml").Process.Pid
			}
		}
	}
	returning := []string{"validator-0-0", "validator-0-1", "gateway-0-0", "gateway-0-1", "gateway-0-2"}
	absent := []string{"validator-0-2", "validator-0-3"}
	// The kill must precede the nodes' next write, which one trial can miss.
	for trial := 1; trial <= 2; trial++ {
		result, err := payer.Pay(t.Context(), client.Payment{Recipient: recipient, Amount: 1})
		user.signalNodes(network, syscall.SIGKILL, slices.Concat(returning, absent)...)
		require.Equal(t, client.StatusSettled, result.Status, err)
		time.Sleep(500 * time.Millisecond)
		startNodes(returning...)
		time.Sleep(2500 * time.Millisecond)
		// readBalance repeats the read until it has a current balance, or its output matches acceptedError.
		readBalance := func(acceptedError string) {
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
				stdout, stderr, err := user.tryCommand(
					"wallet", "balance", "--wallet", "payee.key", "--state", t.TempDir(), "--timeout", "3s", "--json")
				if err == nil && !strings.Contains(stdout, `"stale":true`) {
					require.Contains(t, stdout, fmt.Sprintf(`"balance":"%d"`, trial))
					return
				}
				if acceptedError != "" && regexp.MustCompile(acceptedError).MatchString(stdout+stderr) {
					return
				}
				require.True(t, time.Now().Before(deadline), "no balance: %s%s", stdout, stderr)
			}
		}
		readBalance("no recent block|stale")
		startNodes(absent...)
		readBalance("")
	}
}

func TestStatusIgnoresLaggingGateway(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1")
	var firstResponse atomic.Pointer[httptest.ResponseRecorder]
	user.replaceFirstGateway(func(gateway http.Handler) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			// Only the request for the report accepts compression.
			if request.URL.Path != api.GatewayServiceGetStatusProcedure || request.Header.Get("Accept-Encoding") == "gzip" {
				gateway.ServeHTTP(writer, request)
				return
			}
			current := httptest.NewRecorder()
			gateway.ServeHTTP(current, request)
			firstResponse.CompareAndSwap(nil, current)
			first := firstResponse.Load()
			for _, name := range []string{"Content-Type", "Content-Encoding"} {
				writer.Header()[name] = first.Header()[name]
			}
			_, _ = writer.Write(first.Body.Bytes())
		}
	})
	for firstResponse.Load() == nil {
		user.runCommand("status")
	}
	time.Sleep(lightclient.DefaultMaxHeaderAge + time.Second)
	for range 20 {
		user.runCommand("status")
	}
}

// replaceFirstGateway points the devnet's network file at a server with the result of wrapGateway.
func (s *terminal) replaceFirstGateway(wrapGateway func(gateway http.Handler) http.HandlerFunc) {
	const networkPath = "net/network.toml"
	network, err := client.LoadNetwork(s.joinPath(networkPath))
	require.NoError(s.t, err)
	target, err := url.Parse(network.Gateways[0].URL)
	require.NoError(s.t, err)
	server := httptest.NewServer(wrapGateway(httputil.NewSingleHostReverseProxy(target)))
	s.t.Cleanup(server.Close)
	content, err := os.ReadFile(s.joinPath(networkPath))
	require.NoError(s.t, err)
	s.writeFile(networkPath, strings.Replace(string(content), target.String(), server.URL, 1))
}

func TestStatusFollowsNoRedirect(t *testing.T) {
	var requestCount atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer service.Close()
	user := newTerminal(t)
	user.startDevnet("--shards", "1")
	user.replaceFirstGateway(func(http.Handler) http.HandlerFunc {
		return http.RedirectHandler(service.URL, http.StatusTemporaryRedirect).ServeHTTP
	})
	for range 30 {
		user.runCommand("status")
	}
	require.Zero(t, requestCount.Load())
}
