package cli_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/health"
)

// runCeremonies restarts the validators of shards from a stopped devnet of three shards with --restored. Each shard then holds its
// ceremony in turn, with an order that names the later ones as stalled. It stops all nodes once whileRunning has returned.
func (s *terminal) runCeremonies(shards []int, whileRunning func()) {
	processes := map[string]*exec.Cmd{}
	stopNode := func(configPath string) {
		require.NoError(s.t, processes[configPath].Process.Signal(syscall.SIGTERM))
		require.NoError(s.t, processes[configPath].Wait())
	}
	startNode := func(configPath string, flags ...string) {
		processes[configPath] = s.startCommand(nil, append([]string{"node", "--config", configPath}, flags...)...)
	}
	listValidators := func(shard int) (configPaths []string) {
		for index := range 4 {
			configPaths = append(configPaths, fmt.Sprintf("net/validator-%d-%d/config.toml", shard, index))
		}
		return configPaths
	}
	for shard := range 3 {
		gatewayPath := fmt.Sprintf("net/gateway-%d-0/config.toml", shard)
		processes[gatewayPath] = s.startCommand(nil, "gateway", "--config", gatewayPath)
		for _, configPath := range listValidators(shard) {
			startNode(configPath, "--restored="+strconv.FormatBool(slices.Contains(shards, shard)))
		}
	}
	for index, shard := range shards {
		validators := listValidators(shard)
		s.waitUntil(fmt.Sprintf("shard %d reports vote_logs_lost and one restart_block", shard), func() bool {
			blocks := map[string]bool{}
			for _, configPath := range validators {
				status, _ := s.readValidatorStatus(configPath)
				if !slices.ContainsFunc(status.Conditions, func(c health.Condition) bool { return c.Code == health.CodeVoteLogsLost }) {
					return false
				}
				blocks[fmt.Sprint(status.NotarizedView, status.RestartBlock)] = true
			}
			return len(blocks) == 1
		})
		arguments := []string{"validator", "propose-restart", "--config", validators[0]}
		for _, stalled := range shards[index+1:] {
			arguments = append(arguments, "--stalled-shard", strconv.Itoa(stalled))
		}
		s.runCommand(arguments...)
		s.runCommand("union", "approve-restart", "restart.json", "--key", "net/union-0.key")
		s.runCommand("union", "approve-restart", "restart.json", "--key", "net/union-1.key")
		for _, configPath := range validators {
			stopNode(configPath)
			startNode(configPath, "--restart-order", "restart.json")
		}
		for _, configPath := range validators {
			s.waitUntil(configPath+" has recovered", func() bool {
				status, _ := s.readValidatorStatus(configPath)
				return status.Phase == consensus.PhaseRecovered.String()
			})
		}
	}
	s.waitUntil("all shards are certifying", func() bool {
		_, _, err := s.tryCommand("status")
		return err == nil
	})
	whileRunning()
	for configPath := range processes {
		stopNode(configPath)
	}
}

func TestVersion4NetworkUpgradesBetweenCeremonies(t *testing.T) {
	if *version4Program == "" {
		t.Skip("it needs a released program: run `make check-upgrade`")
	}
	old := newTerminal(t)
	old.program = *version4Program
	network := old.startReadyDevnet("--shards", "3", "--gateways", "1", "--epoch-duration", "6s")
	var wallets, addresses []string
	for shard := range 3 {
		wallets = append(wallets, fmt.Sprintf("shard-%d.key", shard))
		addresses = append(addresses, old.createWallet(wallets[shard], strconv.Itoa(shard)))
		old.runCommand("wallet", "fund", "1000", "--wallet", wallets[shard])
	}
	require.NoError(t, network.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, network.command.Wait())

	// The old wallets pay over every channel, and each gets back what it has paid.
	payInEveryDirection := func() {
		for source, wallet := range wallets {
			old.runCommand("wallet", "send", addresses[(source+1)%3], "1", "--wallet", wallet)
			old.runCommand("wallet", "send", addresses[(source+2)%3], "2", "--wallet", wallet)
		}
		for _, wallet := range wallets {
			require.Equal(t, "1000", old.readBalance(wallet))
		}
	}
	upgraded := &terminal{t: t, directory: old.directory, environment: old.environment}
	old.runCeremonies([]int{0, 1}, payInEveryDirection)
	upgraded.runCeremonies(nil, payInEveryDirection)
	upgraded.runCeremonies([]int{1, 0}, payInEveryDirection)
	for _, node := range []string{"gateway-%d-0", "validator-%d-0"} {
		arguments := []string{"audit"}
		for shard := range 3 {
			arguments = append(arguments, "net/"+fmt.Sprintf(node, shard)+"/config.toml")
		}
		require.Contains(t, upgraded.runCommand(arguments...), "The audit passed.")
	}
}
