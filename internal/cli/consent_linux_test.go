package cli_test

import (
	"encoding/binary"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

func TestInteractivePaymentToAMissingAccountNeedsConsent(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2")
	payee := user.createWallet("payee.key", "1")
	sendAtTerminal := func(input string) error {
		command, device := user.buildCommand("wallet", "send", payee, "5"), openPseudoterminal(t, input)
		command.Stdin, command.Stdout, command.Stderr = device, device, device
		return command.Run()
	}
	require.Error(t, sendAtTerminal("\n"))
	require.Equal(t, "0", user.readBalance("payee.key"))
	require.NoError(t, sendAtTerminal("y\n"))
	require.NoError(t, sendAtTerminal("n\n"), "the account exists now, so there is no prompt")

	connection, account := openDevnetAccount(t, network)
	recipients, expected := make([]protocol.Address, 100_000), make([]client.RecipientStatus, 100_000)
	for index := range recipients {
		binary.BigEndian.PutUint32(recipients[index].KeyHash[:], uint32(index))
		recipients[index].Shard, expected[index] = protocol.ShardID(index%2), client.RecipientMissing
		if index%997 == 0 {
			recipients[index], expected[index] = account.GetAddress(), client.RecipientReady
		}
	}
	startedAt := time.Now()
	statuses, err := connection.CheckRecipients(t.Context(), recipients)
	require.NoError(t, err)
	t.Logf("checked %d recipients in %s", len(recipients), time.Since(startedAt))
	require.Equal(t, expected, statuses)
}

func TestEqualCommandAtATerminalIsRefusedWhileTheFirstRuns(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1")
	send := []string{"wallet", "send", user.createWallet("payee.key", "0"), "10", "--yes"}
	user.signalNodes(network, syscall.SIGSTOP, "validator-0-0", "validator-0-1")
	first := user.startCommand(nil, append(send, "--timeout", "5m")...)
	user.waitUntil("the first command holds its lock and its record", func() bool { return len(user.listPendingRecords()) == 2 })
	var stderr strings.Builder
	second, device := user.buildCommand(send...), openPseudoterminal(t, "")
	second.Stdin, second.Stdout, second.Stderr = device, device, &stderr
	require.Error(t, second.Run())
	require.Contains(t, stderr.String(), "wait for its result")
	user.signalNodes(network, syscall.SIGCONT, "validator-0-0", "validator-0-1")
	require.NoError(t, first.Wait())
	require.Equal(t, "10", user.readBalance("payee.key"))
}
