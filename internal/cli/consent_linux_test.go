package cli_test

import (
	"encoding/binary"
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
