package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
)

func TestTemplateSuppliesTheArchiveAndNamesItsSecretFiles(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	var template, created config.Node
	require.NoError(t, configfile.DecodeFile(user.joinPath("net/gateway-0-0/config.toml"), &template))
	template.Archive = config.Archive{Identity: "identity.txt", Copies: []config.ArchiveCopy{
		{Directory: "../store"}, {Endpoint: "https://s3.example.org", Bucket: "history", Credentials: "s3.toml"},
	}}
	require.NoError(t, configfile.EncodeFile(user.joinPath("net/gateway-0-0/template.toml"), &template))
	output := user.runCommand("gateway", "init", "added", "--shard", "0", "--address", reserveAddress(t),
		"--template", "net/gateway-0-0/template.toml")
	require.Contains(t, output, "added/identity.txt")
	require.Contains(t, output, "added/s3.toml")
	require.NoError(t, configfile.DecodeFile(user.joinPath("added/config.toml"), &created))
	template.Archive.Copies[0].Directory = user.joinPath("net/store")
	require.Equal(t, template.Archive, created.Archive)
}
