package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	address, err := protocol.ParseAddress(user.createWallet("padded.key", "010"))
	require.NoError(t, err)
	require.EqualValues(t, 10, address.Shard)
	for _, arguments := range [][]string{
		{"devnet", "--fee", "0x10"}, {"union", "propose", "--fee", "1_0"}, {"pay", "may.csv", "--decimals", "0b10"},
	} {
		user.requireFailure("expected a decimal integer", arguments...)
	}
	user.requireFailure("out of range for uint16", "wallet", "new", "--shard", "65536")
	require.NotContains(t, user.runCommand("devnet", "--help"), "(default 0)")
}
