package cli_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestUnionCancelsASignedResolution(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	propose := func(name string, flags ...string) []string {
		return append([]string{"union", "propose", name, "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "1"}, flags...)
	}
	user.requireFailure("a transaction holds 4096",
		propose("large.json", slices.Repeat([]string{"--remove", protocol.PublicKey{1}.String()}, 125)...)...)
	user.requireFailure("cancel", propose("mixed.json", "--cancel", "--protocol-version", "2")...)
	user.runCommand(propose("signed.json", "--protocol-version", "2")...)
	user.runCommand(propose("cancel.json", "--cancel")...)
	require.NoError(t, os.Symlink("cancel.json", user.joinPath("link.json")))
	for _, name := range []string{"signed.json", "link.json"} { // An approval through a link must reach its target.
		user.runCommand("union", "approve", name, "--key", "net/union-0.key")
		user.runCommand("union", "approve", name, "--key", "net/union-1.key")
	}
	user.runCommand("union", "submit", "cancel.json", "--wallet", "net/validator-0-0/owner.key")
	user.requireFailure("resolution_nonce", "union", "submit", "signed.json", "--wallet", "net/validator-0-0/owner.key")
}
