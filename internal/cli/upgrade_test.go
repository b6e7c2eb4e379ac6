package cli_test

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var version1Program = flag.String("version1-program", "", "the nalora program of commit 1753165; see scripts/check-upgrade")

// extractSampleNetwork extracts archivePath, and locks it until the test ends. Two running copies of a network have the same keys and
// stored peer addresses, so they connect, detect a fork and halt. The other copy can be in another test process.
func (s *terminal) extractSampleNetwork(archivePath string) {
	archive, err := os.Open(archivePath)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = archive.Close() })
	require.NoError(s.t, syscall.Flock(int(archive.Fd()), syscall.LOCK_EX))
	output, err := exec.CommandContext(s.t.Context(), "tar", "-xzf", archivePath, "-C", s.directory).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// upgradeSampleNetwork starts this build on the files that testdata/write-version1 describes, as the firm.
func upgradeSampleNetwork(t *testing.T) *terminal {
	user := newTerminal(t)
	user.extractSampleNetwork("testdata/version1.tar.gz")
	network := user.startDevnet()
	user.environment = []string{"NALORA_NETWORK=" + network.Network, "NALORA_WALLET=" + user.joinPath("firm", "wallet.key")}
	return user
}

func (s *terminal) readAddress(walletPath string) string {
	return s.runJSON("wallet", "address", "--wallet", walletPath)["address"].(string)
}

func TestVersion1NetworkAndWalletsUpgradeWithNothingLost(t *testing.T) {
	t.Parallel()
	user := upgradeSampleNetwork(t)
	local, remote := user.readAddress("local/wallet.key"), user.readAddress("remote/wallet.key")
	user.waitUntil("the handoff that was in flight is credited", func() bool { return user.readBalance("remote/wallet.key") == "6210" })
	require.Equal(t, []string{"92593", "1200", "989"},
		[]string{user.readBalance("firm/wallet.key"), user.readBalance("local/wallet.key"), user.readBalance("phone/wallet.key")})
	require.Len(t, user.runJSON("statement", "--format", "json")["entries"], 8)

	require.EqualValues(t, 5, user.runJSON("wallet", "upgrade")["keys"])
	require.EqualValues(t, 0, user.runJSON("wallet", "upgrade")["keys"])
	stateDirectories, err := filepath.Glob(user.joinPath("firm", "*.state"))
	require.NoError(t, err)
	require.Len(t, stateDirectories, 1)
	require.NoError(t, os.RemoveAll(stateDirectories[0]))

	proxy := user.startProxy()
	for _, test := range []struct{ key, recipient, amount, expected string }{
		{"local", local, "1000", "settled"},
		{"remote", remote, "2000", "settled"},
		{"overdraft", local, "1000000", "rejected"},
		{"in-flight", remote, "4000", "settled"},
		{"unsent", local, "8000", "not_executed"}, // It has expired, which version 1 would report as final.
	} {
		result := proxy.sendRequest(t, "/v1/payments", test.key, fmt.Sprintf(`{"recipient":%q,"amount":%q}`, test.recipient, test.amount))
		require.Subset(t, result, map[string]any{"http": http.StatusOK, "status": test.expected}, test.key)
		require.Equal(t, result, proxy.sendRequest(t, "/v1/keys/"+test.key, "", ""))
	}
	require.Equal(t, "idempotency_conflict",
		proxy.sendRequest(t, "/v1/payments", "local", fmt.Sprintf(`{"recipient":%q,"amount":"1"}`, local))["code"])
	user.runCommand("pay", "payroll.csv", "--batch", "january")
	require.Equal(t, []string{"92592", "1200", "6210"}, // The cancellation has cost one fee.
		[]string{user.readBalance("firm/wallet.key"), user.readBalance("local/wallet.key"), user.readBalance("remote/wallet.key")})
}

func TestVersion1WalletWakesAndPays(t *testing.T) {
	if *version1Program == "" {
		t.Skip("it needs the program of version 1: run `make check-upgrade`")
	}
	user := upgradeSampleNetwork(t)
	networkPath := user.startVersion1Proxies() // The sample's first epoch has ended, so the wallet must follow an epoch change.
	runOldWallet := func(arguments ...string) string {
		arguments = append([]string{"wallet", "--wallet", "phone/wallet.key", "--network", networkPath}, arguments...)
		command := exec.CommandContext(t.Context(), *version1Program, arguments...)
		command.Dir, command.Env = user.directory, append(os.Environ(), user.environment...)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Regexp(t, `^989 \(verified`, runOldWallet("balance"))
	user.runCommand("wallet", "send", user.readAddress("phone/wallet.key"), "100", "--key", "from a new wallet")
	for _, payee := range []string{"local/wallet.key", "remote/wallet.key"} {
		require.Regexp(t, `^settled`, runOldWallet("send", user.readAddress(payee), "10"))
	}
	require.Regexp(t, `^1067 \(verified`, runOldWallet("balance", "--strict"))
	user.createWallet("absent.key", "0")
	require.Regexp(t, `^0 \(no account yet, verified`, runOldWallet("balance", "--wallet", "absent.key"))
}
