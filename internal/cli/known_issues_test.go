//go:build external

package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestKnownIssueOldBalanceAfterShardRestart(t *testing.T) {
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
	for trial := 1; trial <= 6 && !t.Failed(); trial++ {
		result, err := payer.Pay(t.Context(), client.Payment{Recipient: recipient, Amount: 1})
		user.signalNodes(network, syscall.SIGKILL, slices.Concat(returning, absent)...)
		require.Equal(t, client.StatusSettled, result.Status, err)
		time.Sleep(500 * time.Millisecond)
		startNodes(returning...)
		time.Sleep(2500 * time.Millisecond)
		stdout, _, err := user.tryCommand("wallet", "balance", "--wallet", "payee.key", "--state", t.TempDir(), "--timeout", "5s", "--json")
		if err == nil {
			assert.Contains(knownissue.ExpectFailure(t), stdout, fmt.Sprintf(`"balance":"%d"`, trial))
		}
		startNodes(absent...)
	}
}

func TestKnownIssueStatusTrustsLaggingGateway(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1")
	user.replaceFirstGateway(func(gateway http.Handler) http.HandlerFunc {
		var firstResponses sync.Map
		return func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != api.GatewayServiceGetStatusProcedure {
				gateway.ServeHTTP(writer, request)
				return
			}
			current := httptest.NewRecorder()
			gateway.ServeHTTP(current, request)
			stored, _ := firstResponses.LoadOrStore(request.Header.Get("Accept-Encoding"), current)
			first := stored.(*httptest.ResponseRecorder)
			for _, name := range []string{"Content-Type", "Content-Encoding"} {
				writer.Header()[name] = first.Header()[name]
			}
			_, _ = writer.Write(first.Body.Bytes())
		}
	})
	deadline := time.Now().Add(3 * lightclient.DefaultMaxHeaderAge)
	for ; time.Now().Before(deadline) && !t.Failed(); time.Sleep(time.Second / 4) {
		stdout, _, _ := user.tryCommand("status")
		user.runCommand("wallet", "balance") // It needs a current header.
		assert.NotContains(knownissue.ExpectFailure(t), stdout, "stale")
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

func TestKnownIssueStatusFollowsRedirects(t *testing.T) {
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
	assert.Zero(knownissue.ExpectFailure(t), requestCount.Load())
}

// The size is checked before the keys, so the network needs neither this union nor this quorum.
func TestKnownIssueOversizedOrderFailsAfterSigning(t *testing.T) {
	const unionThreshold, quorumThreshold = 28, 14
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	firm := user.createWallet("firm.key", "0")
	user.runCommand("union", "propose", "redeem.json", "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "1",
		"--redeem", firm, "--amount", "1000", "--reference", "SEPA-7802")
	for index := range unionThreshold {
		keyPath := fmt.Sprintf("union-%d.key", index)
		user.runCommand("union", "new-key", keyPath)
		user.runCommand("union", "approve", "redeem.json", "--key", keyPath)
	}
	user.runCommand("order", "propose", "consent.json", "--account", firm, "--nonce", "1", "--redeem", "redeem.json")
	for index := range quorumThreshold {
		walletPath := fmt.Sprintf("officer-%d.key", index)
		user.runCommand("wallet", "new", "--address", firm, "--wallet", walletPath)
		user.runCommand("order", "approve", "consent.json", "--wallet", walletPath)
	}
	_, stderr, _ := user.tryCommand("order", "submit", "consent.json")
	assert.NotContains(knownissue.ExpectFailure(t), stderr, fmt.Sprint("the limit is ", protocol.MaxPayloadBytes))
}

func TestKnownIssueProxyTokenInStateDirectory(t *testing.T) {
	user, stateDirectory := newTerminal(t), t.TempDir()
	user.startDevnet("--shards", "1", "--gateways", "1")
	assert.NotEqual(knownissue.ExpectFailure(t), stateDirectory, filepath.Dir(user.startProxy("--state", stateDirectory).TokenFile))
}

func TestKnownIssueAuditIgnoresReceipts(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1", "--gateways", "1")
	require.NoError(t, errors.Join(network.command.Process.Signal(syscall.SIGTERM), network.command.Wait()))
	user.runCommand("audit", "net/gateway-0-0/config.toml")
	damagedCount := 0
	require.NoError(t, filepath.WalkDir(user.joinPath("net/gateway-0-0/data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, "/receipts/") {
			return err
		}
		damagedCount++
		return os.WriteFile(path, []byte("damaged"), 0o600)
	}))
	require.Positive(t, damagedCount)
	_, _, err := user.tryCommand("audit", "net/gateway-0-0/config.toml")
	assert.Error(knownissue.ExpectFailure(t), err)
}

// A restart ceremony derives its first view from the time.
func TestKnownIssueLargeViewsRoundInJSON(t *testing.T) {
	var status validator.Status
	status.NotarizedView = 1<<53 + 1
	encoded, err := json.Marshal(status)
	require.NoError(t, err)
	var decoded map[string]any // Numbers become float64, as in jq and JavaScript.
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	reencoded, err := json.Marshal(decoded["notarized_view"])
	require.NoError(t, err)
	assert.Contains(knownissue.ExpectFailure(t), string(reencoded), fmt.Sprint(status.NotarizedView))
}
