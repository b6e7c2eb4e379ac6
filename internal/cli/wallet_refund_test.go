package cli_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefundsFromSeveralHostsNeverExceedTheOriginal(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "1")
	shop := user.createWallet("shop.key", "1")
	user.runCommand("wallet", "send", shop, "1000") // Only the limit, and not the balance, may stop a refund.
	original := user.runJSON("wallet", "send", shop, "50")["id"].(string)
	var hosts []*runningProxy
	for index := range 3 {
		hosts = append(hosts, user.startProxy("--wallet", "shop.key", "--state", fmt.Sprint("host-", index)))
	}
	const refundCount = 12
	path, results := "/v1/payments/"+original+"/refunds", [refundCount][3]map[string]any{}
	var calls sync.WaitGroup
	for index := range refundCount {
		for hostIndex, host := range hosts {
			calls.Go(func() {
				results[index][hostIndex] = host.sendRequest(t, path, "", fmt.Sprintf(`{"refund_id":"return-%d","amount":"7"}`, index))
			})
		}
	}
	calls.Wait()
	settledIDs := map[any]bool{}
	for _, copies := range results {
		for _, result := range copies {
			if copies[0]["status"] == "settled" {
				require.Subset(t, result, map[string]any{"status": "settled", "id": copies[0]["id"], "original_id": original})
				settledIDs[result["id"]] = true
			} else {
				require.Subset(t, result, map[string]any{"http": http.StatusConflict, "code": "refund_limit"})
			}
		}
	}
	require.Len(t, settledIDs, 7)
	require.Equal(t, "1001", user.readBalance("shop.key"))

	refund := []string{"wallet", "refund", original, "--wallet", "shop.key", "--state", "empty"}
	user.requireFailure("so 1 remain", append(refund, "2", "--refund-id", "late")...)
	last := user.runJSON(refund...)
	require.Subset(t, last, map[string]any{"amount": "1", "refundable": "0", "reference": "refund " + original[:16] + " full"})
	require.Equal(t, last, user.runJSON(refund...))
	history := user.runJSON("wallet", "refunds", original, "--wallet", "shop.key")
	require.Subset(t, history, map[string]any{"amount": "50", "refunded": "50"})
	require.Len(t, history["refunds"], 8)
	require.Equal(t, "1000", user.readBalance("shop.key"))

	for body, expectedCode := range map[string]string{
		`{"refund_id":"full","amount":"2"}`:  "idempotency_conflict",
		`{"refund_id":"more"}`:               "refund_limit",
		`{"refund_id":"more","amount":"0"}`:  "invalid_request",
		`{"refund_id":"more","amount":null}`: "invalid_request",
		`{"refund_id":"a b"}`:                "invalid_request",
		`{"amount":"1"}`:                     "invalid_request",
	} {
		require.Equal(t, expectedCode, hosts[0].sendRequest(t, path, "", body)["code"], body)
	}
}

func TestRefundNeedsAPaymentToTheAccountAndSkipsFailedKeys(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1", "--fee", "1")
	shop, customer := user.createWallet("shop.key", "0"), user.createWallet("customer.key", "0")
	funding := user.runJSON("wallet", "send", customer, "53")["id"].(string)
	original := user.runJSON("wallet", "send", shop, "50", "--wallet", "customer.key")["id"].(string)
	user.requireFailure("insufficient_funds", "wallet", "send", shop, "900", "--key", "overdraft", "--wallet", "customer.key")
	rejected := user.runJSON("wallet", "status", "--key", "overdraft", "--wallet", "customer.key")["id"].(string)
	for _, id := range []string{funding, rejected} {
		user.requireFailure("is not a payment from another account", "wallet", "refund", id, "--wallet", "shop.key")
	}
	user.requireFailure("is not a payment from another account", "wallet", "refund", original, "--wallet", "customer.key")
	user.requireFailure("look up the original", "wallet", "refund", strings.Repeat("a", 64), "--wallet", "shop.key")

	refund := []string{"wallet", "refund", original, "--wallet", "shop.key"}
	user.requireFailure("AMOUNT needs --refund-id", append(refund, "5")...)
	user.requireFailure("so 50 remain", append(refund, "140", "--refund-id", "large")...)
	user.requireFailure("insufficient_funds", refund...) // The balance lacks the fee.
	user.runCommand("wallet", "send", shop, "100")
	user.requireFailure("insufficient_funds", refund...)
	user.runCommand("wallet", "cancel", "--key", "nalora:refund:"+original+":2", "--wallet", "shop.key")
	require.Subset(t, user.runJSON(append(refund, "--refund-id", "second")...),
		map[string]any{"amount": "50", "key": "nalora:refund:" + original + ":3"})
	require.Equal(t, "51", user.readBalance("customer.key"))
}
