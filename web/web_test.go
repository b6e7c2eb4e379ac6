//go:build external

package web_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
	"github.com/nalora/nalora/web"
)

const sleepEpochs = 548

func runScript(t *testing.T, name string, arguments ...string) []byte {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, "node", append([]string{filepath.Join("test", name)}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "this test needs Chromium and web/node_modules, which `make test-external` fetches:\n%s", output)
	return output
}

// historyGateway serves the wallet requests for a chain without consensus.
type historyGateway struct {
	api.UnimplementedGatewayServiceHandler
	shard              *clienttest.Shard
	corruptsSignatures bool
}

// alterHeader applies to every response, since a client that has verified a header in one accepts it in another.
func (g historyGateway) alterHeader(header *protocol.CertifiedHeader) {
	if g.corruptsSignatures {
		header.Certificate.Signatures[0][0]++
	}
}

func (g historyGateway) GetAccount(ctx context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	var token protocol.ReadToken
	if err := codec.Decode(request.GetToken(), &token); err != nil {
		return nil, err
	}
	g.shard.Update(func(chain *ledgertest.Chain) { chain.AppendBlockAt(protocol.NewTimestamp(time.Now()), protocol.Body{}) })
	view, err := g.shard.FetchAccount(ctx, &token, request.GetCheckpointHeight(), 0)
	g.alterHeader(&view.Header)
	return &api.GetAccountResponse{AccountView: codec.Encode(view)}, err
}

func (g historyGateway) GetTariff(context.Context, *api.GetTariffRequest) (response *api.GetTariffResponse, _ error) {
	g.shard.Update(func(chain *ledgertest.Chain) {
		proof, _ := chain.State.Head().ProveTariff(chain.CertifyTip())
		proof = codectest.CloneValue(proof)
		g.alterHeader(&proof.Header)
		response = &api.GetTariffResponse{TariffProof: codec.Encode(proof)}
	})
	return response, nil
}

func (g historyGateway) servePage(t *testing.T) (pageURL string) {
	mux := http.NewServeMux()
	mux.Handle(api.NewGatewayServiceHandler(g))
	g.shard.RegisterChainHandlers(mux)
	var gateways []client.Gateway
	for index := range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			request.Header.Set("Content-Type", request.URL.Query().Get("content_type")) // It responds to no CORS preflight.
			mux.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		gateways = append(gateways, client.Gateway{URL: server.URL, Operator: fmt.Sprint(index)})
	}
	network, err := client.NewNetwork(g.shard.Chain.Network.Genesis, gateways)
	require.NoError(t, err)
	web.RegisterWallet(mux, network)
	return gateways[0].URL + web.WalletPath
}

func TestExternalPageWakesAfterEighteenMonths(t *testing.T) {
	shard := clienttest.NewShards(t, ledgertest.NewNetwork(ledgertest.Options{
		Stakes: []uint64{20, 15, 7, 6, 5, 5, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1},
		Time:   protocol.NewTimestamp(time.Now().Add(-(sleepEpochs*24 + 1) * time.Hour)),
	}))[0]
	shard.CloseEpochs(sleepEpochs, clienttest.Turnover{Interval: 30, MemberCount: 3, KeyStepEpochs: 32})
	readVerdict := func(pageURL string) string {
		var report struct{ Verdict string }
		output := runScript(t, "wake.js", pageURL)
		require.NoError(t, json.Unmarshal(output, &report), "%s", output)
		t.Logf("%s: %s", pageURL, output)
		return report.Verdict
	}
	honestURL := historyGateway{shard: shard}.servePage(t)
	require.Contains(t, readVerdict(honestURL), "has no account yet at epoch 548")
	require.Contains(t, readVerdict(honestURL+"?strict"), "has no account yet at epoch 548")
	byzantineURL := historyGateway{shard: shard, corruptsSignatures: true}.servePage(t)
	require.Regexp(t, "(?s)^Not verified. The network gives no valid answer.*invalid signature", readVerdict(byzantineURL))
}

func TestExternalEvidenceSurvivesAnotherWalletWithTheSameStorage(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{Time: protocol.NewTimestamp(time.Now())})
	// The delay of a second block makes the histories differ even if both servers read one time from the clock.
	serveHistory := func(delay time.Duration) string {
		shard := clienttest.NewShards(t, network)[0]
		shard.Update(func(chain *ledgertest.Chain) {
			chain.AppendBlockAt(chain.State.Head().Header.Time.Add(delay), protocol.Body{})
		})
		return historyGateway{shard: shard}.servePage(t)
	}
	runScript(t, "fork.js", serveHistory(time.Millisecond), serveHistory(2*time.Millisecond))
	t.Run("reverted", func(t *testing.T) {
		runScript(t, "reverted.js", serveHistory(time.Millisecond), serveHistory(2*time.Millisecond))
	})
}

func buildProgram(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "nalora")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../cmd/nalora").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func TestExternalPageAndPackageOnTheDevnet(t *testing.T) {
	program := buildProgram(t)
	t.Run("input", func(t *testing.T) { runScript(t, "input.js") })
	t.Run("retention", func(t *testing.T) { runScript(t, "retention.js") })
	t.Run("currency", func(t *testing.T) {
		t.Parallel()
		network := startDevnet(t, program, "--currency=EUR", "--currency-decimals=2")
		t.Run("page", func(t *testing.T) { runScript(t, "page.js", network.pageURL) })
		t.Run("backup", func(t *testing.T) { runScript(t, "backup.js", network.pageURL, program, network.Network) })
		t.Run("discovery", func(t *testing.T) { runScript(t, "discovery.js", network.pageURL, filepath.Dir(network.Network)) })
		t.Run("intents", func(t *testing.T) { runScript(t, "intents.js", network.pageURL) })
		t.Run("authorizations", func(t *testing.T) { runScript(t, "authorizations.js", network.pageURL) })
		t.Run("checkout", func(t *testing.T) { runScript(t, "checkout.js", network.pageURL) })
		t.Run("bank files", func(t *testing.T) { runScript(t, "bank_files.js", network.pageURL) })
		t.Run("package", func(t *testing.T) { runScript(t, "package.js", network.pageURL, signTwice(t, network.pageURL)) })
	})
	t.Run("faults", func(t *testing.T) {
		t.Parallel()
		t.Run("upgrade", func(t *testing.T) { runScript(t, "upgrade.js", startDevnet(t, program).pageURL) })
		// Under a fast clock, witnesses must confirm that an epoch is open, so it must outlast several round trips.
		t.Run("clock", func(t *testing.T) { runScript(t, "clock.js", startDevnet(t, program, "--epoch-duration=20s").pageURL) })
		network := startDevnet(t, program, "--epoch-duration=24h")
		t.Run("links", func(t *testing.T) { runScript(t, "links.js", network.pageURL) })
		t.Run("stall", func(t *testing.T) { runScript(t, "stall.js", network.pageURL, string(network.Nodes)) })
	})
	t.Run("long epochs", func(t *testing.T) {
		t.Parallel()
		network := startDevnet(t, program, "--currency=EUR", "--currency-decimals=2", "--epoch-duration=24h")
		t.Run("restore", func(t *testing.T) { runScript(t, "restore.js", network.pageURL) })
		t.Run("keys", func(t *testing.T) { runScript(t, "keys.js", network.pageURL) })
		t.Run("requests", func(t *testing.T) { runScript(t, "requests.js", network.pageURL) })
		t.Run("delays", func(t *testing.T) { runScript(t, "delays.js", network.pageURL, string(network.Nodes)) })
	})
	t.Run("network page", func(t *testing.T) {
		t.Parallel()
		network := startDevnet(t, program, "--epoch-duration=24h", "--validators=4")
		runScript(t, "network_stall.js", network.pageURL, string(network.Nodes))
	})
}

// signTwice returns, as JSON, a new address and two signings of one payment from it under one nonce.
func signTwice(t *testing.T, pageURL string) string {
	response, err := http.Get(pageURL + "network.json")
	require.NoError(t, err)
	defer response.Body.Close()
	var network struct{ ID protocol.NetworkID }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&network))
	key := protocol.GeneratePrivateKey()
	content := protocol.TransactionContent{
		Network: network.ID, Sender: protocol.NewAddress(0, key.PublicKey()), Recipient: protocol.NewAddress(1, key.PublicKey()),
		Key: key.PublicKey(), Amount: 1, Nonce: 1, HasMaxFee: true, MaxFee: 10,
	}
	var signings []map[string]any
	for _, validity := range []time.Duration{time.Hour, 2 * time.Hour} {
		content.ValidUntil = protocol.NewTimestamp(time.Now().Add(validity))
		transaction := content.AttachSignature(key.Sign(codec.Encode(&content)))
		signings = append(signings, map[string]any{"id": transaction.ID, "transaction": transaction.Bytes()})
	}
	encoded, err := json.Marshal(map[string]any{"sender": content.Sender, "signings": signings})
	require.NoError(t, err)
	return string(encoded)
}

type runningDevnet struct {
	Faucet, Network string
	Nodes           json.RawMessage
	pageURL         string
}

func startDevnet(t *testing.T, program string, flags ...string) (started runningDevnet) {
	devnet := exec.CommandContext(t.Context(), program,
		append([]string{"devnet", "--json", "--shards=2", "--validators=1", "--epoch-duration=2s", "--fee=10"}, flags...)...)
	devnet.Stderr = os.Stderr
	devnet.Cancel = func() error { return devnet.Process.Signal(os.Interrupt) }
	stdout, err := devnet.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, devnet.Start())
	t.Cleanup(func() { _ = devnet.Wait() })
	require.NoError(t, json.NewDecoder(stdout).Decode(&started))
	started.pageURL = strings.TrimSuffix(started.Faucet, "/faucet") + web.WalletPath
	return started
}
