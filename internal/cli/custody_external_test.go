//go:build external

package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/agenttest"
)

func TestExternalCommandsSignThroughOpenSSHAgent(t *testing.T) {
	user, socket := newTerminal(t), agenttest.StartOpenSSH(t)
	for _, arguments := range [][]string{
		{"ssh-keygen", "-t", "ed25519", "-N", "", "-f", "id"}, {"ssh-keygen", "-t", "ecdsa", "-N", "", "-f", "ecdsa"}, {"ssh-add", "id"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir, command.Env = user.directory, append(os.Environ(), "SSH_AUTH_SOCK="+socket)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.NoError(t, os.Remove(user.joinPath("id")))
	user.requireFailure("expected ssh-ed25519", "wallet", "new", "--ssh-key", "ecdsa.pub")
	checkAgentCommands(t, user, socket)
}

// BenchmarkAgentPayments measures the highest rate of one proxy for each location of its key. Run it with -benchtime 1x.
func BenchmarkAgentPayments(b *testing.B) {
	user := newTerminal(b)
	user.startDevnet("--shards", "2", "--fee", "1")
	user.runCommand("wallet", "add-to-agent", "agent.key", "--agent", agenttest.Start(b).Socket)
	startAgentProxy := func(sockets ...string) paymentSender {
		var flags []string
		for _, socket := range sockets {
			flags = append(flags, "--agent", socket)
		}
		user.runCommand(append([]string{"wallet", "add-to-agent"}, flags...)...)
		return newProxySender(user.startProxy(append(flags, "--wallet", user.joinPath("agent.key"))...))
	}
	startOpenSSH := func() string { return agenttest.StartOpenSSH(b) }
	tests := []struct {
		name         string
		paymentCount int
		sender       paymentSender
	}{
		{"wallet file", 40_000, newProxySender(user.startProxy())},
		{"Go keyring", 40_000, startAgentProxy(agenttest.Start(b).Socket)},
		{"one ssh-agent", 2000, startAgentProxy(startOpenSSH())},
		{"four ssh-agents", 6000, startAgentProxy(startOpenSSH(), startOpenSSH(), startOpenSSH(), startOpenSSH())},
	}
	for round := range 3 {
		for _, test := range tests {
			b.Run(fmt.Sprint(test.name, " round ", round), func(b *testing.B) {
				sendPayments(b, []paymentSender{test.sender}, 1, 0) // The proxy first downloads the keys that the others have used.
				startTime := time.Now()
				sendPayments(b, []paymentSender{test.sender}, test.paymentCount, 0)
				b.ReportMetric(float64(test.paymentCount)/time.Since(startTime).Seconds(), "payments/s")
			})
		}
	}
}
