package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// runWithoutResult runs a command while the validators are stopped, and returns its key once that has executed.
func (s *terminal) runWithoutResult(network *runningDevnet, arguments ...string) (key string) {
	s.t.Helper()
	validators := []string{"validator-0-0", "validator-0-1"}
	s.signalNodes(network, syscall.SIGSTOP, validators...)
	_, stderr, err := s.tryCommand(append(arguments, "--timeout", "2s")...)
	s.signalNodes(network, syscall.SIGCONT, validators...)
	require.Error(s.t, err)
	require.Contains(s.t, stderr, "no final result")
	key = regexp.MustCompile(`--key "(\w+)"`).FindStringSubmatch(stderr)[1]
	s.waitUntil("the transaction executes", func() bool {
		_, _, err := s.tryCommand("wallet", "status", "--key", key)
		return err == nil
	})
	return key
}

func (s *terminal) listPendingRecords() []string {
	paths, err := filepath.Glob(s.joinPath("net", "*.state", "*.pending", "*"))
	require.NoError(s.t, err)
	return paths
}

func TestRepeatedSendResumesThePaymentWithoutAResult(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1")
	send := []string{"wallet", "send", user.createWallet("payee.key", "0"), "10"}
	requireBalance := func(expected string) {
		t.Helper()
		user.waitUntil("the balance is at least "+expected, func() bool { return user.readBalance("payee.key") >= expected })
		require.Equal(t, expected, user.readBalance("payee.key"))
	}

	key := user.runWithoutResult(network, send...)
	user.runCommand(append(send, "--key", "deliberate")...)
	require.Equal(t, key, user.runJSON(send...)["key"])
	requireBalance("20")
	require.NotEqual(t, key, user.runJSON(send...)["key"], "the result was reported, so this is a new payment")
	requireBalance("30")

	key = user.runWithoutResult(network, send...)
	oldRecord, err := json.Marshal(map[string]any{"key": key, "last_run_at": time.Now().Add(-24 * time.Hour)})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(user.listPendingRecords()[0], oldRecord, 0o600))
	user.requireFailure("its payment is now settled", send...)
	user.runCommand(append(send, "--key", key)...)
	requireBalance("40")

	var commands errgroup.Group
	for range 4 {
		commands.Go(user.buildCommand(send...).Run)
	}
	require.NoError(t, commands.Wait())
	requireBalance("80")
	require.Empty(t, user.listPendingRecords())
}

func TestRepeatedBondResumesTheTransactionWithoutAResult(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1")
	user.environment = append(user.environment, "NALORA_WALLET=net/validator-0-3/owner.key")
	user.runCommand("wallet", "fund", "1000")
	bond := []string{"validator", "bond", "1", "--config", "net/validator-0-3/config.toml"}
	key := user.runWithoutResult(network, bond...)
	balance := user.readBalance("net/validator-0-3/owner.key")
	require.Equal(t, key, user.runJSON(bond...)["key"])
	require.Equal(t, balance, user.readBalance("net/validator-0-3/owner.key"))
}

func TestPayingCommandsWaitForAGateway(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1")
	payee := user.createWallet("payee.key", "0")
	require.NoError(t, network.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, network.command.Wait())
	for _, arguments := range [][]string{{"send", payee, "1"}, {"send", payee, "1", "--key", "first"}, {"cancel", "--key", "first"}} {
		user.requireFailure("--timeout of 1s passed", append(append([]string{"wallet"}, arguments...), "--timeout", "1s")...)
	}
	user.writeFile("rows.csv", "recipient,amount\n"+payee+",1\n")
	user.requireFailure("deadline exceeded", "pay", "rows.csv", "--total", "1", "--timeout", "1s")
}
