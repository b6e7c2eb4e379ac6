package cli_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/node/validator"
)

// joinAsValidator has the union admit the joiner with the resolution of nonce, and bonds its stake.
func (s *terminal) joinAsValidator(nonce string) {
	path := "admit-" + nonce + ".json"
	s.runCommand("union", "propose", path, "--genesis", "net/genesis.json",
		"--shard", "0", "--nonce", nonce, "--admit", "joiner/identity.toml")
	s.runCommand("union", "approve", path, "--key", "net/union-0.key")
	s.runCommand("union", "approve", path, "--key", "net/union-1.key")
	s.runCommand("union", "submit", path)
	s.runCommand("validator", "join", "400000", "--wallet", "owner.key", "--config", joinerConfigPath)
}

// leaveWhileStopped returns a network whose joiner was stopped as a member, and left two epochs ago.
func leaveWhileStopped(t *testing.T) *terminal {
	const peerConfigPath = "net/validator-0-1/config.toml"
	user, _ := startDevnetWithJoiner(t)
	process := user.startCommand(nil, "node", "--config", joinerConfigPath)
	user.joinAsValidator("1")
	var joinedStake uint64
	user.waitForStatus(joinerConfigPath, "it is a member", func(status validator.Status) bool {
		joinedStake = status.TotalStake
		return status.OwnStake > 0
	})
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.Wait())

	user.runCommand("validator", "leave", "--wallet", "owner.key", "--config", joinerConfigPath)
	var exitEpoch uint64
	user.waitForStatus(peerConfigPath, "it has left", func(status validator.Status) bool {
		exitEpoch = status.Epoch
		return status.TotalStake < joinedStake
	})
	user.waitForStatus(peerConfigPath, "peers no longer serve it", func(status validator.Status) bool { return status.Epoch > exitEpoch+3 })
	return user
}

func TestValidatorThatWasDownForItsExitMayStop(t *testing.T) {
	user := leaveWhileStopped(t)
	user.startCommand(nil, "node", "--config", joinerConfigPath)
	user.waitForStatus(joinerConfigPath, "it may stop", func(status validator.Status) bool { return status.CanStop })
	require.NoFileExists(t, user.joinPath("joiner", "signer", keys.ConsensusKeyFile))
}

func TestValidatorThatWasDownForItsExitKeepsKeyWithWhichItRejoins(t *testing.T) {
	user := leaveWhileStopped(t)
	user.joinAsValidator("2")
	user.startCommand(nil, "node", "--config", joinerConfigPath)
	user.waitForStatus(joinerConfigPath, "it votes again", func(status validator.Status) bool {
		require.FileExists(t, user.joinPath("joiner", "signer", keys.ConsensusKeyFile))
		return status.OwnStake > 0 && status.Phase == "recovered" && status.OnlineStake == status.TotalStake
	})
}
