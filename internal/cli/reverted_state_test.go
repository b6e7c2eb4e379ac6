package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

func TestWalletOnAnAbandonedBranchIsToldTheRemedy(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1")
	user.environment = append(user.environment, "NALORA_STATE=state")
	payee := user.createWallet("payee.key", "0")
	user.runCommand("wallet", "balance")
	loaded, err := client.LoadNetwork(network.Network)
	require.NoError(t, err)
	store := client.NewFileStore(user.joinPath("state"))
	checkpoint, err := store.LoadCheckpoint(loaded.ID, 0)
	require.NoError(t, err)
	checkpoint.HeaderHash, checkpoint.Header = protocol.Hash{1}, nil
	require.NoError(t, store.SaveCheckpoint(checkpoint))

	for _, arguments := range [][]string{{"wallet", "balance"}, {"wallet", "send", payee, "1"}, {"statement"}} {
		user.requireFailure("A restart ceremony or a fork may have reverted", arguments...)
	}
	require.NoError(t, os.Rename(user.joinPath("state"), filepath.Join(t.TempDir(), "state")))
	user.runCommand("wallet", "send", payee, "1")
}
