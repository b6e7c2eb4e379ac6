package cli_test

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// executeResolution submits a resolution for shard 0 from the devnet's wallet.
func (s *terminal) executeResolution(nonce int, flags ...string) {
	path := fmt.Sprintf("resolution-%d.json", nonce)
	s.runCommand(append([]string{"union", "propose", path, "--genesis", "net/genesis.json", "--shard", "0", "--nonce",
		strconv.Itoa(nonce)}, flags...)...)
	for _, keyPath := range []string{"net/union-0.key", "net/union-1.key"} {
		s.runCommand("union", "approve", path, "--key", keyPath)
	}
	s.runCommand("union", "submit", path)
}

// createFirm returns the address of an account on shard 0 with the quorum officer.key and the operating key operating.key.
func (s *terminal) createFirm(dailyLimit int) string {
	firm := s.createWallet("first.key", "0")
	createKey := func(path string) string {
		return s.runJSON("wallet", "new", "--wallet", path, "--address", firm)["public_key"].(string)
	}
	s.runCommand("order", "propose", "quorum.json", "--account", firm, "--nonce", "1", "--threshold", "1",
		"--quorum-key", createKey("officer.key"), "--operating-key", createKey("operating.key"), "--daily-limit", strconv.Itoa(dailyLimit))
	s.runCommand("order", "approve", "quorum.json", "--wallet", "first.key")
	s.runCommand("order", "submit", "quorum.json")
	return firm
}

func TestProxiesExceedNeitherLimitNorFreeze(t *testing.T) {
	const proxyCount, requestsPerProxy, amount, dailyLimit = 3, 4, 9, 3000
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "2", "--fee", "1", "--epoch-duration", "2s", "--can-freeze")
	firm, payees := user.createFirm(dailyLimit), []string{user.createWallet("local.key", "0"), user.createWallet("remote.key", "1")}
	user.executeResolution(1, "--issue", firm, "--amount", "1000000", "--reference", "BANK-1")

	var settledCount, frozenCount, limitedCount atomic.Int64
	var isStopped atomic.Bool
	var payers sync.WaitGroup
	stopPayers := func() { isStopped.Store(true); payers.Wait() }
	defer stopPayers()
	for proxyIndex := range proxyCount {
		proxy := user.startProxy("--wallet", "operating.key", "--state", t.TempDir())
		for requestIndex := range requestsPerProxy {
			payers.Go(func() {
				for sequence := 0; !isStopped.Load(); sequence++ {
					result := proxy.sendRequest(t, "/v1/payments", fmt.Sprintf("%d-%d-%d", proxyIndex, requestIndex, sequence),
						fmt.Sprintf(`{"recipient":%q,"amount":"%d"}`, payees[sequence%2], amount))
					switch text := fmt.Sprint(result); {
					case result["status"] == "settled":
						settledCount.Add(1)
					case strings.Contains(text, "frozen"):
						frozenCount.Add(1)
					case strings.Contains(text, "daily_limit"):
						limitedCount.Add(1)
					}
				}
			})
		}
		if proxyIndex == 0 { // The other proxies start beside a frozen account.
			user.waitUntil("a payment settles", func() bool { return settledCount.Load() > 0 })
			user.executeResolution(2, "--freeze", firm)
		}
	}
	user.waitUntil("payments are refused as frozen", func() bool { return frozenCount.Load() >= proxyCount*requestsPerProxy })
	user.executeResolution(3, "--unfreeze", firm)
	user.executeResolution(4, "--freeze", firm)
	user.executeResolution(5, "--unfreeze", firm)
	user.waitUntil("payments reach the limit", func() bool { return limitedCount.Load() >= proxyCount*requestsPerProxy })
	stopPayers()

	spentByDay, isFrozen, debitCount := map[string]int{}, false, 0
	var statement struct {
		Entries []struct {
			Kind, Time    string
			BalanceChange int `json:"balance_change,string"`
		}
	}
	require.NoError(t, json.Unmarshal([]byte(user.runCommand("statement", "--wallet", "officer.key", "--format", "json")), &statement))
	for _, entry := range statement.Entries {
		if entry.Kind == "frozen" || entry.Kind == "unfrozen" {
			isFrozen = entry.Kind == "frozen"
		}
		if entry.BalanceChange < 0 {
			require.False(t, isFrozen, "%+v", entry)
			spentByDay[entry.Time[:len("2006-01-02")]] -= entry.BalanceChange
		}
		if entry.BalanceChange == -amount-1 {
			debitCount++
		}
	}
	highest := 0
	for _, spent := range spentByDay {
		highest = max(highest, spent)
	}
	require.LessOrEqual(t, highest, dailyLimit)
	require.Greater(t, highest, dailyLimit-amount-1)
	require.GreaterOrEqual(t, debitCount, int(settledCount.Load()))
	user.waitUntil("the payees have every debit", func() bool {
		local, _ := strconv.Atoi(user.readBalance("local.key"))
		remote, _ := strconv.Atoi(user.readBalance("remote.key"))
		return local+remote == debitCount*amount
	})
}

func TestOrderCommandsRefuseBadInputAndRepeatSafely(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1", "--fee", "1")
	firm := user.createFirm(100)
	user.executeResolution(1, "--issue", firm, "--amount", "5000", "--reference", "BANK-1")
	proposeResolution := []string{"union", "propose", "bad.json", "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "2"}
	user.requireFailure("power to freeze", append(proposeResolution, "--freeze", firm)...)
	user.requireFailure("the bank's reference", append(proposeResolution, "--issue", firm, "--amount", "1")...)
	user.requireFailure("has a quorum", "wallet", "rotate-key", "first.key", "--wallet", "operating.key")
	user.requireFailure("not the current key", "wallet", "balance", "--wallet", "first.key")

	payee := user.createWallet("payee.key", "0")
	proposeOrder := func(path string, flags ...string) []string {
		return append([]string{"order", "propose", path, "--account", firm, "--nonce", "2"}, flags...)
	}
	user.requireFailure("--reference needs --pay", proposeOrder("bad.json", "--cancel", "--reference", "text")...)
	user.runCommand(proposeOrder("pay.json", "--pay", payee, "--amount", "4000")...)
	user.runCommand(proposeOrder("cancel.json", "--cancel")...)
	user.requireFailure("different orders", "order", "submit", "pay.json", "cancel.json")
	user.requireFailure("not_approved", "order", "submit", "pay.json")
	for _, path := range []string{"pay.json", "cancel.json"} {
		user.runCommand("order", "approve", path, "--wallet", "officer.key")
	}
	first := user.runJSON("order", "submit", "pay.json", "--wallet", "operating.key")
	require.Equal(t, "4000", first["amount"])
	require.Equal(t, first, user.runJSON("order", "submit", "pay.json"))
	require.Equal(t, first, user.runJSON("wallet", "status", "--nonce", "2000000000002", "--wallet", "officer.key"))
	user.requireFailure("order_nonce", "order", "submit", "cancel.json")
	user.requireFailure("order 2 has already executed", "order", "submit", "cancel.json", "--wallet", "operating.key")
	require.Equal(t, "4000", user.readBalance("payee.key"))

	proposed := user.runCommand("validator", "bond", "7", "--config", "net/validator-0-0/config.toml", "--wallet", "officer.key",
		"--order", "bond.json")
	require.Contains(t, proposed, "Order 3 of "+firm)
	require.Contains(t, proposed, "bond with 7 minor units")
	user.runCommand("order", "approve", "bond.json", "--wallet", "officer.key")
	user.requireFailure("not_owner", "order", "submit", "bond.json")
}

// The size does not depend on the keys, so the network needs neither this union nor this quorum.
func TestRedemptionOrderWithoutRoomIsRefusedBeforeSigning(t *testing.T) {
	const unionThreshold, room = 28, 13
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	firm := user.createWallet("firm.key", "0")
	user.runCommand("union", "propose", "redeem.json", "--genesis", "net/genesis.json", "--shard", "0", "--nonce", "1",
		"--redeem", firm, "--amount", "1000", "--reference", "SEPA-7802")
	for index := range unionThreshold {
		keyPath := fmt.Sprintf("union-%d.key", index)
		user.runCommand("union", "new-key", keyPath)
		user.runCommand("union", "approve", "redeem.json", "--key", keyPath)
	}
	propose := []string{"order", "propose", "consent.json", "--account", firm, "--nonce", "1", "--redeem", "redeem.json"}
	user.requireFailure(fmt.Sprint("has room for ", room), propose...)
	user.requireFailure("has room for", append(propose, "--approvals", fmt.Sprint(room+1))...)
	user.runCommand(append(propose, "--approvals", fmt.Sprint(room))...)
	for index := range room + 1 { // submit omits the surplus approval.
		walletPath := fmt.Sprintf("officer-%d.key", index)
		user.runCommand("wallet", "new", "--address", firm, "--wallet", walletPath)
		user.runCommand("order", "approve", "consent.json", "--wallet", walletPath)
	}
	user.requireFailure("the submission is rejected", "order", "submit", "consent.json")
}
