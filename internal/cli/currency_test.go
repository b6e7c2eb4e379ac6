package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResolutionReplacesTheCurrencyOfTheGenesis(t *testing.T) {
	user := newTerminal(t)
	user.startReadyDevnet("--shards", "1", "--gateways", "1", "--epoch-duration", "2s", "--currency", "EUR", "--currency-decimals", "2")
	listArguments := func(path string, flags ...string) []string {
		return append([]string{"union", "propose", path, "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "1"}, flags...)
	}
	user.runCommand(listArguments("fee.json", "--fee", "10", "--epoch-duration", "2s")...)
	require.Contains(t, user.runCommand("union", "show", "fee.json", "--genesis", "net/genesis.json"), "fee to 10 minor units (0.10 EUR)")

	user.requireFailure("currency-decimals", listArguments("currency.json", "--currency", "KWD")...)
	user.requireFailure("letters from A to Z", listArguments("currency.json", "--currency", "kwd", "--currency-decimals", "3")...)
	proposed := user.runCommand(listArguments("currency.json", "--currency", "KWD", "--currency-decimals", "3")...)
	require.Contains(t, proposed, "1 minor unit is 0.001 KWD")
	for _, keyPath := range []string{"net/union-0.key", "net/union-1.key"} {
		user.runCommand("union", "approve", "currency.json", "--key", keyPath)
	}
	user.runCommand("union", "submit", "currency.json")
	user.waitUntil("stakes are shown in the new currency", func() bool {
		return strings.Contains(user.runCommand("validator", "status", "--config", "net/validator-0-0/config.toml"), "1000.000 KWD of")
	})
}
