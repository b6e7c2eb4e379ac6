package cli_test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func hasExited(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || strings.Contains(string(status), "(zombie)")
}

func TestDefaultDevnetExitsAndRemovesItsDirectory(t *testing.T) {
	user := newTerminal(t)
	user.environment = []string{"TMPDIR=" + user.directory}
	result := user.runJSON("devnet", "--exit")
	require.Len(t, result["check"].(map[string]any)["transfers"], 2)
	require.Len(t, result["nodes"], 4*(4+3))
	for _, node := range result["nodes"].([]any) {
		require.ErrorIs(t, syscall.Kill(int(node.(map[string]any)["pid"].(float64)), 0), syscall.ESRCH)
	}
	entries, err := os.ReadDir(user.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestDevnetReopensAfterSIGKILL(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a child with its parent")
	}
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1")
	user.requireFailure("in use by another devnet", "devnet", "--dir", "net")
	payee := user.createWallet("payee.key", "1")
	user.runCommand("wallet", "fund", "40", "--wallet", "payee.key")
	user.runCommand("wallet", "send", payee, "2")

	require.NoError(t, network.command.Process.Kill())
	for _, node := range network.Nodes {
		user.waitUntil(node.Name+" has exited", func() bool { return hasExited(node.PID) })
	}
	user.requireFailure("--shards is 3, but the network in net was created with 2", "devnet", "--dir", "net", "--shards", "3")
	user.startDevnet()
	require.Equal(t, "42", user.readBalance("payee.key"))
}

func TestInvalidCommandLines(t *testing.T) {
	user := newTerminal(t)
	user.writeFile("config.toml", "shard = 0\nlisten_address = ':1'")
	for expected, arguments := range map[string]string{
		"expected at least 1 of each":                    "devnet --shards 0 --dir new",
		"at most 1024 nodes":                             "devnet --validators 1000000000 --dir new",
		"epoch duration":                                 "devnet --epoch-duration 1ms --dir new",
		"is not empty and has no devnet.toml":            "devnet --dir .",
		`config.toml:2: unknown key "listen_address"`:    "node",
		`{"error":"open absent.toml: no such file`:       "gateway --config absent.toml --json",
		`{"error":"unknown flag: --other`:                "version --other --json",
		"did you mean 'nalora wallet'?":                  "walet",
		"got 0 arguments, expected 'nalora pay FILE":     "pay",
		"expected a positive duration":                   "wallet balance --timeout 0",
		`unknown command "jion"`:                         "validator jion",
		"invalid address":                                "validator init new --address host:1 --owner nal1mistyped",
		"must name the host and port":                    "gateway init new --shard 0 --address :7400",
		"expected a loopback HOST:PORT":                  "proxy --listen :7410",
		`from is "31/01/2027", expected a date in UTC`:   "statement --from 31/01/2027",
		"unknown flag: --dryrun; see 'nalora pay --help": "pay file.csv --dryrun",
	} {
		user.requireFailure(expected, strings.Fields(arguments)...)
		require.NoDirExists(t, user.joinPath("new"))
	}
}
