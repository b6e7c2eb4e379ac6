package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

var testAllocations = protocol.Allocations{{Balance: 1}}

func writeTestConfig(t *testing.T) *config.Node {
	root, key, settings := t.TempDir(), protocol.NewPrivateKey([32]byte{1}), config.NewNode(0)
	configfile.ResolvePaths(filepath.Join(root, "node.toml"), &settings.Genesis, &settings.DataDirectory, &settings.SignerDirectory)
	settings.Listen = "127.0.0.1:0"
	settings.AdminListen = "127.0.0.1:0"
	settings.Advertise = "node.invalid:7400"
	settings.LogLevel = slog.LevelError
	require.NoError(t, keys.CreateSigner(vfs.Default, settings.SignerDirectory, key, nil))
	require.NoError(t, genesis.Write(settings.Genesis, &protocol.Genesis{
		Parameters: protocol.Parameters{EpochDurationMicros: time.Hour.Microseconds()},
		Union:      protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{key.PublicKey()}},
		Shards: []protocol.GenesisShard{{
			Supply: 2, AllocationsHash: protocol.HashValue(&testAllocations),
			Validators: []protocol.GenesisValidator{{ConsensusKey: key.PublicKey(), NodeKey: key.PublicKey(), Stake: 1}},
		}},
	}))
	return settings
}

func openTestNode(t *testing.T, settings *config.Node) *Node {
	opened, err := Open(t.Context(), settings)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func requireResponse(t *testing.T, n *Node, method, path, body string, expectedStatus int, expectedText string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+n.GetAdminAddress()+path, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode)
	require.Contains(t, string(text), expectedText)
}

// openTestRole returns the role of the directory of n on an empty chain. n is the only member of its committee.
func openTestRole(t *testing.T, n *Node, listConditions func(time.Time) []health.Condition) (Role, *chain.Chain) {
	chainConfig := n.NewChainConfig()
	chainConfig.LoadAllocations = func() (protocol.AllocationReader, error) { return testAllocations, nil }
	blocks, err := chain.Open(chainConfig)
	require.NoError(t, err)
	require.NoError(t, n.ObserveChain(blocks))
	component, err := n.OpenDirectory(blocks)
	require.NoError(t, err)
	return Role{
		GetStorageHealth: n.observed.GetHealth,
		Name:             "gateway", Component: component, Directory: component, ListConditions: listConditions,
		BuildStatus: func(_ time.Time, summary *health.Summary) any { return []any{"role", summary} },
	}, blocks
}

func runTestNode(t *testing.T, n *Node, listConditions func(time.Time) []health.Condition) (context.CancelCauseFunc, <-chan error) {
	role, blocks := openTestRole(t, n, listConditions)
	ctx, cancel := context.WithCancelCause(t.Context())
	result := make(chan error, 1)
	go func() {
		defer close(result)
		result <- errors.Join(n.Run(ctx, role), blocks.Close())
	}()
	t.Cleanup(func() { require.NoError(t, <-result) })
	require.NoError(t, n.Loop.Call(ctx, func(time.Time) {}))
	return cancel, result
}

// idleComponent starts no work.
type idleComponent struct{ peer.Component }

func (idleComponent) Tick(time.Time) time.Time { return time.Time{} }

// A process that outlived a panic would never be restarted by its supervisor.
func TestPanicOnTheEventLoopDoesNotWaitForBackgroundWork(t *testing.T) {
	n := openTestNode(t, writeTestConfig(t))
	role, blocks := openTestRole(t, n, func(time.Time) []health.Condition { return nil })
	t.Cleanup(func() { require.NoError(t, blocks.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	// The directory's first Tick writes its cache in the background. After the panic only another Run, with ctx ended, waits for that.
	t.Cleanup(func() { n.Loop.Run(ctx, idleComponent{}) })
	n.Loop.Go(func() { <-ctx.Done() }, nil)
	n.Loop.Post(func(time.Time) { panic("unexpected") })
	require.PanicsWithValue(t, "unexpected", func() { _ = n.Run(ctx, role) })
	require.NoError(t, ctx.Err(), "the panic left Run only after its context had ended")
}

func TestNodeOpensAgainAfterAnUnreadableState(t *testing.T) {
	for name, schedule := range map[string]func(n *Node, work func()){
		"event loop": func(n *Node, work func()) { n.Loop.Post(func(time.Time) { work() }) },
		"job":        func(n *Node, work func()) { n.Loop.Go(work, nil) },
		"worker":     func(n *Node, work func()) { n.Compute.Go(work, nil) },
	} {
		for failureCount, expectedErr := range map[int]error{1: nil, 2: ledger.ErrUnreadableState} {
			runCount := 0
			err := OpenAndRun(t.Context(), writeTestConfig(t), func(ctx context.Context, n *Node, stop context.CancelCauseFunc) error {
				role, blocks := openTestRole(t, n, func(time.Time) []health.Condition { return nil })
				if runCount++; runCount <= failureCount {
					schedule(n, func() { panic(ledger.ErrUnreadableState) })
				} else {
					n.Loop.Post(func(time.Time) { stop(nil) })
				}
				return errors.Join(n.Run(ctx, role), blocks.Close())
			})
			require.ErrorIs(t, err, expectedErr, name)
			require.Equal(t, 2, runCount, name)
		}
	}
}

func TestAdminEndpointFollowsTheLifecycle(t *testing.T) {
	n := openTestNode(t, writeTestConfig(t))
	requireResponse(t, n, http.MethodGet, "/healthz", "", http.StatusOK, "healthy")
	requireResponse(t, n, http.MethodGet, "/readyz", "", http.StatusServiceUnavailable, "starting")
	conditions := []health.Condition{health.CodeCatchingUp.NewCondition("it is at height 7")}
	cancel, result := runTestNode(t, n, func(time.Time) []health.Condition { return conditions })

	requireResponse(t, n, http.MethodGet, "/readyz", "", http.StatusServiceUnavailable, conditions[0].String())
	requireResponse(t, n, http.MethodGet, "/metrics", "", http.StatusOK, `nalora_condition{code="catching_up",severity="unready"} 1`)
	require.NoError(t, n.Loop.Call(t.Context(), func(time.Time) { conditions = nil }))
	requireResponse(t, n, http.MethodGet, "/readyz", "", http.StatusOK, "ready")
	requireResponse(t, n, http.MethodGet, "/status", "", http.StatusOK, `["role",{"conditions":[],`)
	requireResponse(t, n, http.MethodGet, "/metrics", "", http.StatusOK, "nalora_peer_connections 0")
	requireResponse(t, n, http.MethodPut, "/faults", "[]", http.StatusNotFound, "")
	fatalErr := errors.New("disk failed")
	cancel(fatalErr)
	require.ErrorIs(t, <-result, fatalErr)
}

func TestFaultRulesAreValidated(t *testing.T) {
	settings := writeTestConfig(t)
	settings.Testing = config.Testing{AllowFaults: true, LinkFaults: filepath.Join(t.TempDir(), "faults.json")}
	n := openTestNode(t, settings)
	requireResponse(t, n, http.MethodPut, "/faults", `[{"drop_inbound":true}]`, http.StatusNoContent, "")
	requireResponse(t, n, http.MethodPut, "/faults", `[{"drop":true}]`, http.StatusBadRequest, `unknown field "drop"`)
	requireResponse(t, n, http.MethodPut, "/faults", `[{"delay_ns":-1}]`, http.StatusBadRequest, "negative")
	require.NoError(t, n.Close())
	require.NoError(t, os.WriteFile(settings.Testing.LinkFaults, []byte("{"), 0o600))
	_, err := Open(t.Context(), settings)
	require.ErrorContains(t, err, `key "testing.link_faults"`)
}

func TestOpenNamesTheInvalidKeyAndReleasesItsResources(t *testing.T) {
	valid, other := writeTestConfig(t), openTestNode(t, writeTestConfig(t))
	for expected, modify := range map[string]func(*config.Node){
		`key "genesis"`:             func(settings *config.Node) { settings.Genesis += ".absent" },
		`key "shard"`:               func(settings *config.Node) { settings.Shard = 1 },
		`key "signer_directory"`:    func(settings *config.Node) { settings.SignerDirectory += ".absent" },
		`key "listen"`:              func(settings *config.Node) { settings.Listen = other.Network.GetAddress() },
		`key "admin_listen"`:        func(settings *config.Node) { settings.AdminListen = other.GetAdminAddress() },
		`key "testing.region"`:      func(settings *config.Node) { settings.Testing.Region = "paris" },
		"is in use by another node": func(settings *config.Node) { settings.SignerDirectory = other.Config.SignerDirectory },
	} {
		settings := *valid
		modify(&settings)
		_, err := Open(t.Context(), &settings)
		require.ErrorContains(t, err, expected)
	}
	openTestNode(t, valid)
}
