package cli_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/validator"
)

func TestPausedMembersAreNamedAndPermitNoOtherPause(t *testing.T) {
	const configPath = "net/validator-0-0/config.toml"
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1", "--gateways", "1")
	defer user.signalNodes(network, syscall.SIGCONT, "validator-0-2", "validator-0-3") // The devnet stops before cleanup functions run.
	waitForAllVotes := func() {
		user.waitForStatus(configPath, "all members vote", func(status validator.Status) bool {
			return status.OnlineStake == status.TotalStake && status.CanPause
		})
	}
	waitForAllVotes()
	user.runCommand("validator", "status", "--can-pause", "--config", configPath)

	user.signalNodes(network, syscall.SIGSTOP, "validator-0-3")
	user.requireFailure("would stall its shard", "validator", "status", "--can-pause", "--config", configPath)
	require.Regexp(t, `(?s)certifying .* 75\.0%.*validator-0-3, .*: unreachable`, user.runCommand("status"))

	user.signalNodes(network, syscall.SIGSTOP, "validator-0-2")
	user.waitUntil("the stall is explained", func() bool {
		stdout, _, err := user.tryCommand("status")
		return err != nil && strings.Contains(stdout, "stalled") &&
			strings.Contains(stdout, "it lacks validator-0-2 (unreachable), validator-0-3 (unreachable)")
	})
	user.signalNodes(network, syscall.SIGCONT, "validator-0-2", "validator-0-3")
	waitForAllVotes()
}

func TestStatusIsNotCertifyingWithoutAVotingQuorum(t *testing.T) {
	user := newTerminal(t)
	network := user.startReadyDevnet("--shards", "1", "--gateways", "1")
	validators := []string{"validator-0-0", "validator-0-1", "validator-0-2", "validator-0-3"}
	defer user.signalNodes(network, syscall.SIGCONT, validators...) // A cleanup function would race with the devnet's shutdown.
	requireFailureAtVotingShare := func(votingShare string) {
		var stdout string
		var err error
		user.waitUntil("the voting share is "+votingShare, func() bool {
			stdout, _, err = user.tryCommand("status")
			return strings.Contains(stdout, votingShare)
		})
		require.NotContains(t, stdout, "certifying")
		require.Error(t, err)
	}
	// A gateway detects no stall in its first 4 s, and the newest block stays recent for 10 s.
	user.signalNodes(network, syscall.SIGKILL, "gateway-0-0")
	user.waitUntil("the gateway has exited", func() bool {
		stdout, _, _ := user.tryCommand("status", "--timeout", "200ms")
		return strings.Contains(stdout, "unavailable")
	})
	user.signalNodes(network, syscall.SIGSTOP, validators[2:]...)
	user.startCommand(nil, "gateway", "--config", "net/gateway-0-0/config.toml")
	requireFailureAtVotingShare("50.0%")

	user.signalNodes(network, syscall.SIGSTOP, validators[:2]...)
	requireFailureAtVotingShare("unknown")
}

func TestMemberWithoutItsKeyMayRestart(t *testing.T) {
	const configPath = "net/validator-0-3/config.toml"
	user := newTerminal(t)
	network := user.startReadyDevnet("--shards", "1", "--gateways", "1")
	user.signalNodes(network, syscall.SIGKILL, "validator-0-3")
	require.NoError(t, os.Remove(user.joinPath("net", "validator-0-3", "signer", "consensus.key")))
	user.waitUntil("the process has exited", func() bool {
		_, _, err := user.tryCommand("validator", "status", "--config", configPath)
		return err != nil
	})
	user.startCommand(nil, "node", "--config", configPath)
	user.waitForStatus(configPath, "it may pause", func(status validator.Status) bool { return status.CanPause })
	require.Contains(t, user.runCommand("validator", "status", "--can-pause", "--config", configPath), "key_missing")
	user.waitUntil("the gateway names the cause", func() bool { return strings.Contains(user.runCommand("status"), "key_missing") })
}
