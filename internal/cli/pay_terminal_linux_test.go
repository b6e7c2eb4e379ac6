package cli_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPayoutAsksForTotalAndConsent(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	network := user.startDevnet("--shards=2", "--validators=1", "--gateways=1", "--currency=EUR", "--currency-decimals=2")
	payee := user.createWallet("payee.key", "1")
	payAtTerminal := func(name, input string) (prompts string, err error) {
		user.writeFile(name, "recipient,amount,reference\n"+payee+",1234,"+name+"\n")
		var stderr bytes.Buffer
		command, device := user.buildCommand("pay", name), openPseudoterminal(t, input)
		command.Stdin, command.Stdout, command.Stderr = device, device, &stderr
		err = command.Run()
		return stderr.String(), err
	}
	for input, expected := range map[string]string{
		"\n": "needs a control total", "1000 EUR\n": "no column adds up", "1234 EUR\n\n": "the recipients were not confirmed",
	} {
		prompts, err := payAtTerminal("may.csv", input)
		require.Error(t, err)
		require.Contains(t, prompts, expected)
		require.True(t, strings.HasPrefix(input, "1234") || !strings.Contains(prompts, "1234"), "no total is suggested: %s", prompts)
	}
	require.Empty(t, user.runJSON("statement")["entries"], "nothing was signed")
	prompts, err := payAtTerminal("may.csv", "1234 EUR\ny\n")
	require.NoError(t, err, prompts)
	prompts, err = payAtTerminal("june.csv", "12.34 EUR\nn\n")
	require.NoError(t, err, "the account exists now, so there is no question: %s", prompts)
	require.Equal(t, "124634", user.readBalance("payee.key"))

	user.signalNodes(network, syscall.SIGSTOP, "validator-1-0")
	defer user.signalNodes(network, syscall.SIGCONT, "validator-1-0")
	user.writeFile("july.csv", "recipient,amount,reference\n"+payee+",1,july\n")
	user.waitUntil("the payout reports the stalled shard", func() bool {
		_, stderr, err := user.tryCommand("pay", "july.csv", "--total=1 EUR", "--dry-run")
		return err != nil && strings.Contains(stderr, "does not certify")
	})
	_, stderr, err := user.tryCommand("pay", "july.csv", "--total=1 EUR", "--yes", "--timeout=3s")
	require.Error(t, err)
	require.Contains(t, stderr, "has not yet credited 1 debited row")
	require.NotContains(t, stderr, "--withdraw")
}
