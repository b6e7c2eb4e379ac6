package cli_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func readPublicKey(user *terminal, wallet string) string {
	return user.runJSON("wallet", "address", "--wallet", wallet)["public_key"].(string)
}

func getLeg(capture map[string]any, index int) map[string]any {
	return capture["legs"].([]any)[index].(map[string]any)
}

func TestHoldIsVerifiedSplitRefundedAndProved(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "1", "--fee", "1")
	payer, courier := user.createWallet("payer.key", "0"), user.createWallet("courier.key", "0")
	user.createWallet("shop.key", "1")
	user.runCommand("wallet", "send", payer, "1000")
	asPayer, asShop := []string{"wallet", "--wallet", "payer.key"}, []string{"wallet", "--wallet", "shop.key"}
	authorize := slices.Concat(asPayer, []string{"authorize", readPublicKey(user, "shop.key"), "300", "--key", "hotel", "--reference",
		"room 7"})
	created := user.runJSON(authorize...)
	id := created["authorization_id"].(string)
	require.Equal(t, created, user.runJSON(authorize...), "a repeat has a later default expiry")
	require.Equal(t, created, user.runJSON(append(authorize, "--state", "other-host")...))
	user.requireFailure("has other terms", append(authorize, "--payee", courier)...)
	require.Subset(t, user.runJSON(append(asPayer, "balance")...), map[string]any{"balance": "699", "reserved": "300"})
	require.Subset(t, user.runJSON(append(asShop, "authorizations", id)...),
		map[string]any{"state": "open", "type": "hold", "guaranteed": "300", "payer": payer, "reference": "room 7"})
	require.Equal(t, "0", user.runJSON("wallet", "authorizations", id, "--wallet", "courier.key")["guaranteed"])
	require.Len(t, user.runJSON(append(asPayer, "authorizations")...)["authorizations"], 1)

	user.requireFailure("only the payee can release", append(asPayer, "release", id)...)
	user.requireFailure("neither its payer nor", "wallet", "release", id, "--wallet", "courier.key")
	user.requireFailure("names another capture key", "wallet", "capture", id, "5", "--wallet", "courier.key")
	user.requireFailure("exceed the remaining amount", append(asShop, "capture", id, "301")...)
	user.requireFailure("the next one is 1", append(asShop, "capture", id, "5", "--number", "2")...)
	capture := slices.Concat(asShop, []string{"capture", id, "200", courier + "=20", "--reference", "2 nights"})
	captured := user.runJSON(capture...)
	require.Subset(t, getLeg(captured, 0), map[string]any{"status": "settled", "amount": "199", "fee": "1", "sender": payer})
	require.Equal(t, captured, user.runJSON(append(capture, "--state", "other-host")...))
	user.requireFailure("has other content", append(asShop, "capture", id, "201")...)
	user.requireFailure("has closed without this capture", append(asShop, "capture", id, "5", "--number", "2")...)
	require.Equal(t, "closed", user.runJSON(append(asShop, "release", id)...)["state"])
	require.Equal(t, created, user.runJSON(authorize...), "the receipt of a closed authorization decides a repeat")
	user.requireFailure("has other terms", append(authorize, "--payee", courier)...)
	require.Subset(t, user.runJSON(append(asPayer, "balance")...), map[string]any{"balance": "779", "reserved": "0"})
	require.Equal(t, []string{"199", "19"}, []string{user.readBalance("shop.key"), user.readBalance("courier.key")})

	for index, wallet := range []string{"shop.key", "courier.key"} {
		legID := getLeg(captured, index)["id"].(string)
		user.runCommand("proof", "export", legID, "-o", wallet+".json", "--wallet", wallet)
		require.Contains(t, user.runCommand("proof", "verify", wallet+".json"), "from "+payer)
		require.Equal(t, payer, user.runJSON("wallet", "refund", legID, "9", "--refund-id", "1", "--wallet", wallet)["recipient"])
	}
	var kinds []any
	statement := user.runJSON("statement", "--wallet", "payer.key")
	for _, entry := range statement["entries"].([]any) {
		kinds = append(kinds, entry.(map[string]any)["kind"])
	}
	require.Equal(t, []any{"credit", "authorization_opened", "authorization_closed", "debit", "debit", "credit", "credit"}, kinds)
	require.Contains(t, user.runCommand("statement", "--wallet", "payer.key"),
		",authorization_closed,,300,0,300,room 7,"+created["id"].(string)+",")
	require.Subset(t, statement["summary"], map[string]any{"opening_balance": "0", "closing_balance": "797"})
	require.Equal(t, getLeg(captured, 0)["id"], user.runJSON(append(asPayer, "status", "--nonce", "3000000000001")...)["id"])

	user.writeFile("firms.csv", fmt.Sprintf("address,firm\n%s,Shop\n%s,Courier\n", getLeg(captured, 0)["recipient"], courier))
	user.waitUntil("the export has the legs and their refunds", func() bool {
		require.NoError(t, os.RemoveAll(user.joinPath("export")))
		user.runCommand("audit", "net/gateway-0-0/config.toml", "net/gateway-1-0/config.toml", "--export", "export", "--accounts",
			"firms.csv")
		positions, err := os.ReadFile(user.joinPath("export", "positions.csv"))
		require.NoError(t, err)
		return strings.Contains(string(positions), ",Shop,1,9,1,199,190,1\n") && strings.Contains(string(positions),
			",Courier,1,9,1,19,10,1\n")
	})
}

func TestMandateHashLockAndExpiry(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	payer := user.createWallet("payer.key", "0")
	user.createWallet("shop.key", "0")
	user.runCommand("wallet", "send", payer, "15")
	authorize := func(arguments ...string) string {
		command := []string{"wallet", "authorize", readPublicKey(user, "shop.key"), "--wallet", "payer.key"}
		return user.runJSON(append(command, arguments...)...)["authorization_id"].(string)
	}
	capture := []string{"wallet", "capture", "--wallet", "shop.key"}

	mandate := authorize("20", "--period", "1mo")
	require.Subset(t, user.runJSON("wallet", "authorizations", mandate, "--wallet", "shop.key"),
		map[string]any{"type": "mandate", "remaining": "20", "guaranteed": "0", "period_months": 1.0})
	user.requireFailure("needs its number", append(capture, mandate, "10")...)
	user.runCommand(append(capture, mandate, "10", "--number", "1")...)
	user.requireFailure("insufficient funds", append(capture, mandate, "10", "--number", "2")...)
	user.runCommand("wallet", "send", payer, "95")
	user.runCommand(append(capture, mandate, "10", "--number", "2")...)
	user.requireFailure("exceed the remaining amount", append(capture, mandate, "1", "--number", "3")...)
	user.runCommand("wallet", "release", mandate, "--wallet", "payer.key")

	preimage := strings.Repeat("ab", 32)
	hash := sha256.Sum256([]byte(strings.Repeat("\xab", 32)))
	locked := authorize("30", "--hash-lock", hex.EncodeToString(hash[:]))
	// The new authorization has the slot of the closed one.
	require.Equal(t, map[string]any{"authorization_id": mandate, "state": "closed", "remaining": "0", "guaranteed": "0"},
		user.runJSON("wallet", "authorizations", mandate, "--wallet", "shop.key"))
	user.requireFailure("has closed without this capture", append(capture, mandate, "1", "--number", "3")...)
	user.requireFailure("preimage does not match", append(capture, locked, "30")...)
	user.runCommand(append(capture, locked, "30", "--preimage", preimage)...)
	require.Contains(t, user.runCommand("statement", "--wallet", "payer.key"), preimage)

	expiring := authorize("60", "--valid-for", "5s")
	user.waitUntil("the hold has expired", func() bool { return user.readBalance("payer.key") == "60" })
	user.requireFailure("has closed without this capture", append(capture, expiring, "60")...)
	user.requireFailure("at most 366 days", "wallet", "authorize", readPublicKey(user, "shop.key"), "1", "--valid-for", "9000h")
	user.requireFailure("public key, and not its address", "wallet", "authorize", payer, "1")
}

func TestCapturesAndReleasesFromSeveralHostsAgree(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "2")
	user.createWallet("shop.key", "1")
	payer, key := user.startProxy(), readPublicKey(user, "shop.key")
	hosts := []*runningProxy{user.startProxy("--wallet", "shop.key", "--state", "a"), user.startProxy("--wallet", "shop.key", "--state",
		"b")}
	const holdCount = 20 // More than one page of the list.
	var paths [holdCount]string
	var calls sync.WaitGroup
	for index := range holdCount {
		calls.Go(func() {
			created := payer.sendRequest(t, "/v1/authorizations", fmt.Sprint(index), `{"type":"hold","amount":"9","capture_key":"`+key+`"}`)
			paths[index] = fmt.Sprint("/v1/authorizations/", created["authorization_id"])
		})
	}
	calls.Wait()
	require.Len(t, payer.sendRequest(t, "/v1/authorizations", "", "")["authorizations"], holdCount)
	var results [holdCount][3]map[string]any
	for index, path := range paths {
		for position, host := range hosts {
			calls.Go(func() {
				results[index][position] = host.sendRequest(t, path+"/captures", "", `{"legs":[{"amount":"7"}]}`)
			})
		}
		calls.Go(func() { results[index][2] = hosts[index%2].sendRequest(t, path+"/release", "", "{}") })
	}
	calls.Wait()
	settledCount := 0
	for _, copies := range results {
		require.Equal(t, "closed", copies[2]["state"])
		if require.Equal(t, copies[0], copies[1]); copies[0]["status"] == "settled" {
			settledCount++
		} else {
			require.Subset(t, copies[0], map[string]any{"http": http.StatusOK, "status": "not_executed"})
		}
	}
	require.Equal(t, fmt.Sprint(7*settledCount), user.readBalance("shop.key"))
	require.Equal(t, "0", payer.sendRequest(t, "/v1/balance", "", "")["reserved"])
	for _, body := range []string{
		`{}`, `{"legs":[{"amount":"0"}]}`, `{"legs":[{"amount":"1","recipient":null}]}`, `{"legs":[{"amount":"1"}],"number":0}`,
		`{"legs":[{"amount":"1"}],"final":false}`, `{"legs":[{"amount":"1"}],"number":65536}`,
	} {
		require.Equal(t, "invalid_request", hosts[0].sendRequest(t, paths[0]+"/captures", "", body)["code"], body)
	}
	body := fmt.Sprintf(`{"type":"hold","capture_key":%q,"amount":"1","payees":[null]}`, readPublicKey(user, "shop.key"))
	require.Equal(t, "invalid_request", payer.sendRequest(t, "/v1/authorizations", "null payee", body)["code"])
}

func TestQuorumGivesAndRevokesAMandateThatOutlastsItsLimit(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	firm := user.createWallet("firm.key", "0")
	user.createWallet("officer.key", "0")
	user.createWallet("shop.key", "0")
	user.runCommand("wallet", "send", firm, "1000")
	executeOrder := func(path, approver string) {
		user.runCommand("order", "approve", path, "--wallet", approver)
		user.runCommand("order", "submit", path)
	}
	user.runCommand("order", "propose", "quorum.json", "--account", firm, "--nonce", "1", "--threshold", "1",
		"--quorum-key", readPublicKey(user, "officer.key"), "--operating-key", readPublicKey(user, "firm.key"), "--daily-limit", "10")
	executeOrder("quorum.json", "firm.key")
	authorize := []string{"wallet", "authorize", readPublicKey(user, "shop.key"), "500", "--wallet", "firm.key"}
	user.requireFailure("daily_limit", authorize...)
	limited := user.runJSON(append(authorize, "--mandate")...)["authorization_id"].(string)
	user.requireFailure("exceeds the daily limit", "wallet", "capture", limited, "11", "--wallet", "shop.key")
	user.runCommand("wallet", "release", limited, "--wallet", "shop.key")

	require.Contains(t, user.runCommand(append(authorize, "--period", "1mo", "--order", "mandate.json")...),
		"authorize a mandate of 500 minor units every 1 month for the key "+readPublicKey(user, "shop.key"))
	executeOrder("mandate.json", "officer.key")
	given := user.runJSON("wallet", "authorizations", "--wallet", "firm.key")["authorizations"].([]any)
	id := given[0].(map[string]any)["authorization_id"].(string)
	user.runCommand("wallet", "capture", id, "400", "--number", "1", "--wallet", "shop.key")
	require.Contains(t, user.runCommand("wallet", "release", id, "--order", "release.json", "--wallet", "firm.key"),
		"release the authorization "+id)
	executeOrder("release.json", "officer.key")
	require.Equal(t, "closed", user.runJSON("wallet", "authorizations", id)["state"])
}

func TestHoldOfAFrozenPayerGuaranteesNothing(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "1", "--can-freeze")
	payer := user.createWallet("payer.key", "0")
	user.createWallet("shop.key", "1")
	user.runCommand("wallet", "send", payer, "1000")
	id := user.runJSON("wallet", "authorize", readPublicKey(user, "shop.key"), "300", "--wallet", "payer.key")["authorization_id"].(string)
	verify := []string{"wallet", "authorizations", id, "--wallet", "shop.key"}

	user.executeResolution(1, "--freeze", payer)
	require.Subset(t, user.runJSON(verify...), map[string]any{"state": "open", "remaining": "300", "guaranteed": "0", "payer_frozen": true})
	user.executeResolution(2, "--unfreeze", payer)
	unfrozen := user.runJSON(verify...)
	require.Equal(t, "300", unfrozen["guaranteed"])
	require.NotContains(t, unfrozen, "payer_frozen")
	require.Equal(t, "settled", user.runJSON("wallet", "capture", id, "300", "--wallet", "shop.key")["status"])
}
