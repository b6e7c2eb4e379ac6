package cli_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/keys"
	"github.com/nalora/nalora/internal/replica"
)

func TestValidatorThatWasDownForItsExitMayStop(t *testing.T) {
	const configPath, peerConfigPath = "joiner/config.toml", "net/validator-0-1/config.toml"
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1", "--epoch-duration", "2s")
	owner := user.createWallet("owner.key", "0")
	user.runCommand("wallet", "send", owner, "900000")
	user.initializeJoiner(owner)
	process := user.startCommand(nil, "node", "--config", configPath)
	user.runCommand("union", "propose", "admit.json", "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "1", "--admit", "joiner/identity.toml")
	user.runCommand("union", "approve", "admit.json", "--key", "net/union-0.key")
	user.runCommand("union", "approve", "admit.json", "--key", "net/union-1.key")
	user.runCommand("union", "submit", "admit.json")
	user.runCommand("validator", "join", "500000", "--wallet", "owner.key", "--config", configPath)
	var joinedStake uint64
	user.waitForStatus(configPath, "it is a member", func(status replica.Status) bool {
		joinedStake = status.TotalStake
		return status.OwnStake > 0
	})
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())

	user.runCommand("validator", "leave", "--wallet", "owner.key", "--config", configPath)
	var exitEpoch uint64
	user.waitForStatus(peerConfigPath, "it has left", func(status replica.Status) bool {
		exitEpoch = status.Epoch
		return status.TotalStake < joinedStake
	})
	user.waitForStatus(peerConfigPath, "peers no longer serve it", func(status replica.Status) bool { return status.Epoch > exitEpoch })
	user.startCommand(nil, "node", "--config", configPath)
	user.waitForStatus(configPath, "it may stop", func(status replica.Status) bool { return status.CanStop })
	require.NoFileExists(t, user.joinPath("joiner", "signer", keys.ConsensusKeyFile))
}
