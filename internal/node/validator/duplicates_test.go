package validator_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/internal/testnet/devnet"
)

// writeShard writes a shard of four validators on loopback, and a twin with the keys of the first.
func writeShard(t *testing.T) (validators []*devnet.Node, twin *devnet.Node) {
	spec, err := devnet.NewLocalSpec(devnet.LocalOptions{
		ShardCount: 1, ValidatorsPerShard: 4, GatewaysPerShard: 1, EpochDuration: time.Hour,
	})
	require.NoError(t, err)
	spec.Twins = []devnet.ValidatorID{{}}
	network, err := devnet.New(t.TempDir(), spec)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	require.NoError(t, network.PlaceLocally())
	for _, node := range network.Nodes {
		node.Config.LogLevel, node.Config.Followers = slog.LevelError, nil // The gateway never runs.
	}
	require.NoError(t, network.Write(network.Nodes))
	return network.ListNodes(devnet.RoleValidator), network.ListNodes(devnet.RoleTwin)[0]
}

func startValidator(t *testing.T, node *devnet.Node) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, validator.Run(ctx, node.Config, validator.Options{})) })
	t.Cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

// waitForStatus returns the first status of node that satisfies isExpected.
func waitForStatus(t *testing.T, node *devnet.Node, isExpected func(*validator.Status) bool) (status validator.Status) {
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.AdminURL()+"/status", nil)
		require.NoError(attempt, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(attempt, err)
		defer response.Body.Close()
		status = validator.Status{}
		require.NoError(attempt, json.NewDecoder(response.Body).Decode(&status))
		require.True(attempt, isExpected(&status), "%s is %s, with the conditions %v", node.Name, status.Phase, status.Conditions)
	}, time.Minute, 10*time.Millisecond)
	return status
}

func isRecovered(status *validator.Status) bool {
	return status.Phase == consensus.PhaseRecovered.String()
}

func isDuplicate(status *validator.Status) bool {
	return slices.ContainsFunc(status.Conditions, func(condition health.Condition) bool {
		return condition.Code == health.CodeDuplicateProcess
	})
}

func TestCopyWithTheSameHostAndAddressIsRefusedUntilTheOriginalStops(t *testing.T) {
	t.Parallel()
	validators, twin := writeShard(t)
	original := validators[0]
	stopOriginal := startValidator(t, original)
	for _, node := range validators[1:] {
		startValidator(t, node)
	}
	waitForStatus(t, original, isRecovered)
	twin.Config.Advertise = original.Config.Advertise
	startValidator(t, twin)
	assert.Equal(t, consensus.PhaseProbing.String(), waitForStatus(t, twin, isDuplicate).Phase)
	waitForStatus(t, original, isRecovered)
	stopOriginal()
	waitForStatus(t, twin, isRecovered)
}

func TestRollingRestartUnderNewPathsKeepsTheVoteLogsComplete(t *testing.T) {
	t.Parallel()
	validators, _ := writeShard(t)
	var stoppers []func()
	for _, node := range validators {
		stoppers = append(stoppers, startValidator(t, node))
	}
	for _, node := range validators {
		waitForStatus(t, node, isRecovered)
	}
	for index, node := range validators {
		stoppers[index]()
		movePath := []func(oldPath, newPath string) error{os.Rename, os.Symlink}[index%2]
		signerDirectory := filepath.Join(node.Directory, "moved-signer")
		require.NoError(t, movePath(node.Config.SignerDirectory, signerDirectory))
		node.Config.SignerDirectory = signerDirectory
		startValidator(t, node)
	}
	for _, node := range validators {
		waitForStatus(t, node, func(status *validator.Status) bool {
			assert.True(t, status.IsLogComplete && !isDuplicate(status), "%s has the conditions %v", node.Name, status.Conditions)
			return isRecovered(status)
		})
	}
}
