package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
)

func TestAuditOfRunningDevnet(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1", "--epoch-duration", "1s")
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

	trusted, err := client.LoadNetwork(network.Network)
	require.NoError(t, err)
	require.Contains(t, user.runCommand("audit", validator), "Network "+trusted.ID.String())
	other := newTerminal(t).startDevnet("--shards", "1", "--gateways", "1")
	user.requireFailure("the node belongs to "+trusted.ID.String(), "audit", "--network", other.Network, validator)
}
