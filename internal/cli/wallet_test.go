package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWalletCommands(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.requireFailure("pass --network", "wallet", "balance")
	network := user.startDevnet("--shards=2", "--validators=1", "--epoch-duration=2s", "--fee=1")
	alice, bob := user.createWallet("alice.key", "0"), user.createWallet("bob.key", "1")
	asAlice := func(arguments ...string) []string {
		return append([]string{"wallet", "--wallet", "alice.key"}, arguments...)
	}
	user.requireFailure("file exists", asAlice("new")...)
	user.requireFailure("unknown shard 2", "wallet", "new", "--wallet", "other.key", "--shard", "2")
	require.Equal(t, false, user.runJSON(asAlice("balance", "--strict")...)["exists"])
	user.requireFailure("unknown_sender", asAlice("send", bob, "1")...)
	user.runCommand(asAlice("fund", "1000")...)

	// Invalid input changes nothing.
	for _, amount := range []string{"0", "1.50", "1,000", "9223372036854775808"} {
		user.requireFailure("invalid amount", asAlice("send", bob, amount)...)
	}
	user.requireFailure("invalid address", asAlice("send", bob[:len(bob)-1], "1")...)
	user.requireFailure("the limit is 64", asAlice("send", bob, "1", "--reference", strings.Repeat("x", 65))...)
	user.requireFailure("expected a positive integer", asAlice("send", bob, "1", "--nonce", "0")...)
	user.requireFailure("no receipt found", asAlice("status", strings.Repeat("0", 64))...)
	require.Equal(t, "1000", user.readBalance("alice.key"))

	// A payment can be repeated and looked up from both sides.
	sent := user.runJSON(asAlice("send", bob, "100", "--reference", "\x1b[31mred")...)
	require.Equal(t, "settled", sent["status"])
	id, key := sent["id"].(string), sent["key"].(string)
	require.Equal(t, sent, user.runJSON(asAlice("send", bob, "100", "--reference", "\x1b[31mred", "--key", key, "--state", "empty")...))
	require.Equal(t, sent, user.runJSON(asAlice("status", "--key", key)...))
	require.Equal(t, id, user.runJSON(asAlice("status", "--nonce", fmt.Sprintf("%.0f", sent["nonce"]))...)["id"])
	require.Contains(t, user.runCommand("wallet", "status", id, "--wallet", "bob.key"), `reference "\x1b[31mred"`)
	user.requireFailure("has not paid it; only the wallet of its payer or of its payee shows it", "wallet", "status", id)
	user.requireFailure("names another payment", asAlice("send", bob, "101", "--key", key)...)
	user.requireFailure("the payment came first", asAlice("cancel", "--key", key)...)
	user.requireFailure("the value is empty", asAlice("send", bob, "1", "--key", "")...)
	user.requireFailure("fee_above_limit", asAlice("send", bob, "1", "--max-fee", "0")...)
	user.requireFailure("insufficient_funds", asAlice("send", bob, "5000")...)
	require.Equal(t, []string{"898", "100"}, []string{user.readBalance("alice.key"), user.readBalance("bob.key")})

	// A key rotation revokes a delegation.
	bobKey := user.runJSON("wallet", "address", "--wallet", "bob.key")["public_key"].(string)
	readAsBob := []string{
		"wallet", "balance", "--wallet", "bob.key", "--delegation", strings.TrimSpace(user.runCommand(asAlice("delegate", bobKey)...)),
	}
	require.Equal(t, alice, user.runJSON(readAsBob...)["address"])
	user.requireFailure("expected "+alice, asAlice("rotate-key", "bob.key")...)
	user.runCommand("wallet", "new", "--wallet", "next.key", "--address", alice)
	recoveryKey := user.runJSON("wallet", "new", "--wallet", "recovery.key", "--address", alice)["public_key"].(string)
	user.runCommand(asAlice("rotate-key", "next.key", "--recovery-key", recoveryKey)...)
	user.requireFailure("only the account's recovery key", "wallet", "rotate-key", "alice.key", "--wallet", "next.key")
	require.Equal(t, recoveryKey, user.runJSON("wallet", "balance", "--wallet", "next.key")["recovery_key"])
	require.Equal(t, "897", user.readBalance("next.key"))
	user.waitUntil("every gateway refuses the delegation", func() bool {
		_, stderr, _ := user.tryCommand(readAsBob...)
		return regexp.MustCompile(`invalid_token.*\([^,]+, [^,]+, [^,]+\)`).MatchString(stderr) // It names all three.
	})

	// A stalled destination leaves a payment debited.
	user.signalNodes(network, syscall.SIGSTOP, "validator-1-0")
	stdout, stderr, err := user.tryCommand("wallet", "send", bob, "7", "--wallet", "next.key", "--timeout", "5s", "--nonce", "100")
	user.signalNodes(network, syscall.SIGCONT, "validator-1-0")
	require.Error(t, err)
	require.Contains(t, stdout, "debited")
	require.Contains(t, stderr, "do not send it again")
	user.runCommand("wallet", "send", bob, "7", "--wallet", "next.key", "--nonce", "100", "--valid-for", "1m")

	user.runCommand("wallet", "rotate-key", "alice.key", "--wallet", "recovery.key")
	require.Equal(t, "888", user.readBalance("alice.key"))
	require.Equal(t, 2, strings.Count(user.runCommand("status"), "certifying"))
	user.signalNodes(network, syscall.SIGKILL, "gateway-1-0", "gateway-1-1", "gateway-1-2")
	user.requireFailure("shard 1: ", "status", "--timeout", "5s")
}

func TestExamplePaysAnInvoiceOnce(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.startDevnet("--shards=1", "--validators=1")
	payee := user.createWallet("payee.key", "0")
	for range 2 {
		example := exec.CommandContext(t.Context(), "go", "run", "../../examples/payment", "invoice-7", payee, "250")
		example.Env = append(os.Environ(), user.environment...)
		output, err := example.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "invoice-7 is settled (ACCC)")
		require.Equal(t, 1, strings.Count(string(output), `-250 "invoice-7"`))
	}
	require.Equal(t, "250", user.readBalance("payee.key"))
}

func TestRepeatedSendPaysOnce(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.startDevnet("--shards=1", "--validators=1", "--gateways=1")
	payee := user.createWallet("payee.key", "0")

	sent := user.runJSON("wallet", "send", payee, "100", "--nonce", "7")
	require.Equal(t, sent, user.runJSON("wallet", "send", payee, "100", "--nonce", "7"))
	require.Equal(t, sent, user.runJSON("wallet", "status", "--nonce", "7"))
	user.requireFailure("not_executed", "wallet", "send", payee, "101", "--nonce", "7")

	// The flag that send prints names the same payment after a shell has parsed it.
	for _, key := range []string{"rent May", "fee $5", `Anna's "rent"`, "a\tb"} {
		_, stderr, err := user.tryCommand("wallet", "send", payee, "1", "--key", key)
		require.NoError(t, err, stderr)
		_, printedKey, _ := strings.Cut(strings.TrimSuffix(stderr, ".\n"), "--key ")
		parsedKey, err := exec.CommandContext(t.Context(), "sh", "-c", "printf %s "+printedKey).Output()
		require.NoError(t, err)
		user.runCommand("wallet", "send", payee, "1", "--key", string(parsedKey))
	}
	require.Equal(t, "104", user.readBalance("payee.key"))
}
