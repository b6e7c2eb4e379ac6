package cli_test

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/node/validator"
)

// The validator restarts in epoch 0, whose consensus key it has erased.
func TestValidatorWithEmptyDataReportsNoMissingKey(t *testing.T) {
	const directory, configPath = "net/validator-0-3", "net/validator-0-3/config.toml"
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1", "--gateways", "1", "--epoch-duration", "2s")
	keyPath := user.joinPath(directory, "signer", keys.ConsensusKeyFile)
	genesisKey, err := keys.ReadFile(vfs.Default, keyPath)
	require.NoError(t, err)
	user.runCommand("validator", "rotate-keys", "--config", configPath, "--wallet", directory+"/owner.key")
	user.waitUntil("it has erased the key of epoch 0", func() bool {
		storedKey, err := keys.ReadFile(vfs.Default, keyPath)
		return err == nil && storedKey.PublicKey() != genesisKey.PublicKey()
	})
	user.signalNodes(network, syscall.SIGKILL, "validator-0-3")
	user.waitUntil("the process has exited", func() bool {
		_, _, err := user.tryCommand("validator", "status", "--config", configPath)
		return err != nil
	})
	require.NoError(t, os.RemoveAll(user.joinPath(directory, "data")))

	var log bytes.Buffer
	process := user.buildCommand("node", "--config", configPath)
	process.Stderr = &log
	require.NoError(t, process.Start())
	user.waitForStatus(configPath, "it votes", func(status validator.Status) bool {
		return status.Phase == "recovered" && status.Height > 0
	})
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())
	require.Contains(t, log.String(), "epoch started")
	require.NotContains(t, log.String(), "key_missing")
}
