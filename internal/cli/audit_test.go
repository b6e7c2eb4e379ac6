package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/crosscheck"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestAuditOfRunningDevnet(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1", "--epoch-duration", "1s")
	payee := user.createWallet("payee.key", "1")
	user.runCommand("wallet", "send", payee, "2")
	validator, gateway := "net/validator-0-0/config.toml", "net/gateway-1-0/config.toml"
	user.waitUntil("the gateway has written a block", func() bool {
		_, _, err := user.tryCommand("audit", gateway)
		return err == nil
	})
	require.Contains(t, user.runCommand("audit", validator), "Give one node of every shard")
	require.Contains(t, user.runCommand("audit", validator, gateway), "The audit passed.")
	require.Equal(t, true, user.runJSON("audit", gateway, validator)["complete"])
	user.requireFailure("give one node per shard", "audit", validator, validator)

	user.writeFile("firms.csv", "address,firm\n"+payee+",Shop\n")
	export := []string{"audit", validator, gateway, "--export", "export", "--accounts", "firms.csv", "--from", "2020-01-01"}
	user.waitUntil("the export has the payment", func() bool {
		require.NoError(t, os.RemoveAll(user.joinPath("export")))
		user.runCommand(export...)
		positions, err := os.ReadFile(user.joinPath("export", "positions.csv"))
		require.NoError(t, err)
		return strings.Contains(string(positions), ",Shop,0,0,1,2,2,0\n")
	})
	user.requireFailure("is not an empty directory", export...)
	user.requireFailure("need --export", "audit", validator, "--accounts", "firms.csv")

	trusted, err := client.LoadNetwork(network.Network)
	require.NoError(t, err)
	require.Contains(t, user.runCommand("audit", validator), "Network "+trusted.ID.String())
	other := newTerminal(t).startDevnet("--shards", "1", "--gateways", "1")
	user.requireFailure("the node belongs to "+trusted.ID.String(), "audit", "--network", other.Network, validator)
}

// The paused validator's tip is below the block from which shard 1 credits the payment.
func TestAuditOfAHaltedNodeFailsIfAnotherShardHasCreditedALaterBlock(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1")
	validator, gateway := "net/validator-0-3/config.toml", "net/gateway-1-0/config.toml"
	user.waitUntil("the validator has written a block", func() bool {
		_, _, err := user.tryCommand("audit", validator)
		return err == nil
	})
	user.signalNodes(network, syscall.SIGSTOP, "validator-0-3")
	defer user.signalNodes(network, syscall.SIGCONT, "validator-0-3")
	user.runCommand("wallet", "send", user.createWallet("payee.key", "1"), "2")
	user.waitUntil("the gateway has written the credit", func() bool {
		stdout, _, _ := user.tryCommand("audit", validator, gateway)
		return strings.Contains(stdout, "credited after the source's last block 2")
	})
	writeEvidenceLog := func(records ...[]byte) {
		log, _, err := store.OpenLog(vfs.Default, filepath.Join(user.directory, "net/validator-0-3/signer", crosscheck.EvidenceFileName))
		require.NoError(t, err)
		require.NoError(t, errors.Join(log.Rewrite(records), log.Close()))
	}
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1}).NewChain(t, 0)
	reference.AppendBlock(protocol.Body{})
	writeEvidenceLog(codec.Encode(&crosscheck.Evidence{First: reference.ProveHeader(1), Second: reference.ProveHeader(1)}))
	user.requireFailure("shard 0 has forked", "audit", validator, gateway)

	writeEvidenceLog() // As after a halted node has resumed.
	require.Contains(t, user.runCommand("audit", validator, gateway), "The audit passed.")
}
