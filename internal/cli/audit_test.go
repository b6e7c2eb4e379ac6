package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditOfRunningDevnet(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "1", "--epoch-duration", "1s")
	user.runCommand("wallet", "send", user.createWallet("payee.key", "1"), "2")
	validator, gateway := "net/validator-0-0/config.toml", "net/gateway-1-0/config.toml"
	user.waitUntil("the gateway has written a block", func() bool {
		_, _, err := user.tryCommand("audit", gateway)
		return err == nil
	})
	require.Contains(t, user.runCommand("audit", validator), "Give one node of every shard")
	require.Contains(t, user.runCommand("audit", validator, gateway), "The audit passed.")
	require.Equal(t, true, user.runJSON("audit", gateway, validator)["complete"])
	user.requireFailure("give one node per shard", "audit", validator, validator)
}
