//go:build external

package cli_test

import (
	"bufio"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExternalShopExample(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "1", "--fee", "1")
	shopAddress := user.createWallet("shop.key", "1")
	script, err := filepath.Abs("../../examples/shop/shop.py")
	require.NoError(t, err)
	environment := os.Environ()
	buildShopCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "python3", append([]string{script}, arguments...)...)
		command.Dir, command.Env = user.directory, environment
		return command
	}
	runShop := func(arguments ...string) (result map[string]any) {
		output, err := buildShopCommand(arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.NoError(t, json.Unmarshal(output, &result))
		return result
	}

	server, endpoint := buildShopCommand("serve", "0", "webhook.secret"), struct{ URL string }{}
	stdout, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	require.NoError(t, json.NewDecoder(bufio.NewReader(stdout)).Decode(&endpoint))
	proxy := user.startProxy("--wallet", "shop.key", "--webhook-url", endpoint.URL, "--webhook-secret-file", "webhook.secret")
	environment = append(environment, "NALORA_PROXY_URL="+proxy.URL, "NALORA_PROXY_TOKEN_FILE="+proxy.TokenFile)
	unsigned, err := http.Post(endpoint.URL, "application/json", strings.NewReader(`{"type":"entry.credit"}`))
	require.NoError(t, err)
	require.NoError(t, unsigned.Body.Close())
	require.Equal(t, http.StatusUnauthorized, unsigned.StatusCode)

	underpaid := runShop("checkout", "order-1", "900")
	user.runCommand("wallet", "send", shopAddress, "899", "--reference", underpaid["payment_reference"].(string))
	var paymentID any
	for range 2 { // The customer reloads the page, and scans the code again.
		paymentID = user.runJSON("wallet", "pay-request", runShop("checkout", "order-2", "1250")["link"].(string), "1250")["id"]
	}
	user.waitUntil("the order is paid", func() bool { return runShop("order", "order-2")["payment_id"] == paymentID })
	require.Nil(t, runShop("order", "order-1")["payment_id"])

	require.Equal(t, runShop("refund", "order-2", "return-1", "250"), runShop("refund", "order-2", "return-1", "250"))
	output, err := buildShopCommand("refund", "order-2", "return-2", "1001").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "refund_limit")

	requireShopFailure := func(expected string, arguments ...string) {
		output, err := buildShopCommand(arguments...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	authorize := func(order string, arguments ...string) string {
		command := []string{"wallet", "authorize", readPublicKey(user, "shop.key"), "--reference", order}
		return user.runJSON(append(command, arguments...)...)["authorization_id"].(string)
	}
	hold := authorize("order-3", "5000")
	requireShopFailure("is not for order", "hold", "order-4", "5000", hold)
	requireShopFailure("guarantees 0", "hold", "order-3", "5000", authorize("order-3", "5000", "--mandate"))
	runShop("hold", "order-3", "5000", hold)
	require.Equal(t, runShop("capture", "order-3", "4201"), runShop("capture", "order-3", "4201"))
	require.Equal(t, "0", user.runJSON("wallet", "balance")["reserved"])
	runShop("refund", "order-3", "return-1", "100")

	seller := user.createWallet("seller.key", "0")
	runShop("hold", "order-4", "1000", authorize("order-4", "1000"))
	runShop("split", "order-4", "101", seller, "899")
	require.Equal(t, "898", user.readBalance("seller.key"))

	mandate := authorize("plan-1", "11", "--period", "2s")
	runShop("subscribe", "plan-1", mandate)
	require.Equal(t, runShop("bill", "plan-1", "1", "11"), runShop("bill", "plan-1", "1", "11"))
	user.waitUntil("the next period begins", func() bool { return user.runJSON("wallet", "authorizations", mandate)["remaining"] == "11" })
	requireShopFailure("exceed the remaining amount", "bill", "plan-1", "2", "12")
	runShop("bill", "plan-1", "2", "11")
	user.runCommand("wallet", "release", mandate)
	requireShopFailure("not_executed", "bill", "plan-1", "3", "11")

	report := runShop("reconcile", "2020-01-01", time.Now().Add(time.Second).Format(time.RFC3339Nano))
	require.Subset(t, report, map[string]any{
		"opening_balance": 0.0, "sales": 5570.0, "refunds": -350.0, "fees": -2.0, "unmatched": 899.0, "closing_balance": 6117.0,
	})
	require.Len(t, report["unmatched_entries"], 1)
}
