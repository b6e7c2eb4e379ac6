package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/node/validator"
)

func TestRestartCeremonyEndsTheStallOfAMistakenRestoredFlag(t *testing.T) {
	user := newTerminal(t)
	network := user.startReadyDevnet("--shards", "2", "--gateways", "1")
	payee := user.createWallet("payee.key", "1")
	user.runCommand("wallet", "send", payee, "7")
	const configPath = "net/validator-0-0/config.toml"
	user.requireFailure("this validator is voting", "validator", "propose-restart", "--config", configPath)
	user.requireFailure("is not an output of this command", "validator", "propose-restart", "--config", configPath, "--output", "payee.key")
	absent, isRunning := user.readValidatorStatus("net/validator-0-3/config.toml")
	require.True(t, isRunning)

	var processes []*exec.Cmd
	startValidators := func(flags ...string) {
		for index := range 3 {
			path := fmt.Sprintf("net/validator-0-%d/config.toml", index)
			processes = append(processes, user.startCommand(nil, append([]string{"node", "--config", path}, flags...)...))
		}
	}
	user.signalNodes(network, syscall.SIGKILL, "validator-0-0", "validator-0-1", "validator-0-2", "validator-0-3")
	user.waitUntil("the validators have stopped", func() bool {
		return !slices.ContainsFunc(network.Nodes, func(node devnetNode) bool {
			return strings.HasPrefix(node.Name, "validator-0") && syscall.Kill(node.PID, 0) == nil
		})
	})
	startValidators("--restored")
	user.waitForStatus(configPath, "the stall is reported", func(status validator.Status) bool {
		codes := map[health.Code]bool{}
		for _, condition := range status.Conditions {
			codes[condition.Code] = true
		}
		return codes[health.CodeVoteLogsLost] && codes[health.CodeQuorumLost] && !codes[health.CodeBlocksMissing]
	})

	user.requireFailure(fmt.Sprintf("waits for the nodes [%s]", absent.NodeKey), "validator", "propose-restart", "--config", configPath)
	user.runCommand("validator", "propose-restart", "--config", configPath, "--lost-node", absent.NodeKey.String())
	user.runCommand("union", "approve-restart", "restart.json", "--key", "net/union-0.key")
	user.runCommand("union", "approve-restart", "restart.json", "--key", "net/union-2.key")
	content, err := os.ReadFile(user.joinPath("restart.json"))
	require.NoError(t, err)
	user.writeFile("edited.json", strings.Replace(string(content), `"epoch": 0`, `"epoch": 1`, 1))
	user.requireFailure("was edited after", "node", "--config", configPath, "--restart-order", "edited.json")
	for _, process := range processes {
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		require.NoError(t, process.Wait())
	}
	startValidators("--restart-order", "restart.json")
	user.runCommand("wallet", "send", payee, "5")
	require.Equal(t, "12", user.readBalance("payee.key"))
}
