package cli_test

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli"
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

func TestEveryFlagRefusesEmptyValue(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{cli.NewRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		path := strings.Fields(commands[0].CommandPath())[1:]
		checkFlag := func(flag *pflag.Flag) {
			var output strings.Builder
			root := cli.NewRootCommand()
			root.SetOut(&output)
			root.SetErr(&output)
			root.SetArgs(append(path, "--"+flag.Name+"=", "--help")) // With --help, a command that accepts the value does not run.
			if flagCount++; flag.Name == "reference" {
				require.Zero(t, cli.Execute(root))
				return
			}
			require.Equal(t, 1, cli.Execute(root), "%s --%s", path, flag.Name)
			require.Contains(t, output.String(), `invalid argument ""`)
		}
		commands[0].LocalFlags().VisitAll(checkFlag)
		commands[0].InheritedFlags().VisitAll(checkFlag)
	}
	require.Greater(t, flagCount, 100)
}

func TestProxyWithDelegationRefusesSignedTransactions(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.startDevnet("--shards=1", "--validators=1", "--gateways=1")
	readerKey := user.runJSON("wallet", "new", "--wallet", "reader.key")["public_key"].(string)
	delegation := strings.TrimSpace(user.runCommand("wallet", "delegate", readerKey))
	proxy := user.startProxy("--wallet", user.joinPath("reader.key"), "--delegation", delegation)
	require.Equal(t, 403, proxy.sendRequest(t, "/v1/transactions", "", `{"transaction":""}`)["http"])
}
