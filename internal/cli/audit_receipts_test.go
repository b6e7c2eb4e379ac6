package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditFindsDamagedReceipts(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1", "--gateways", "1")
	require.NoError(t, errors.Join(network.command.Process.Signal(syscall.SIGTERM), network.command.Wait()))
	require.NotContains(t, user.runCommand("audit", "net/gateway-0-0/config.toml"), "receipts")
	paths, err := filepath.Glob(user.joinPath("net/gateway-0-0/data/archive/receipts/*"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[slices.Index(content, 'X')]++
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	_, output, err := user.tryCommand("audit", "net/gateway-0-0/config.toml")
	require.Error(t, err)
	require.Contains(t, output, "stored data is damaged: the receipts")
	// Without a sync marker, and without an index that covers the blocks, it is a torn write. The next start replaces it from the
	// blocks above the checkpoint. Which blocks the first flush of the index covered depends on timing.
	require.NoError(t, os.RemoveAll(user.joinPath("net/gateway-0-0/data/archive/index")))
	require.NoError(t, os.WriteFile(paths[0], []byte("damaged"), 0o600))
	require.Contains(t, user.runCommand("audit", "net/gateway-0-0/config.toml"), "Not checked in shard 0: the receipts of")
}
