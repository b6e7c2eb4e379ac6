package cli_test

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

var checkoutHistoryCount = flag.Int("checkout-history", 0, "the credits that follow the first request of BenchmarkCheckout")

// BenchmarkCheckout prints the time of each operation through the command and the proxy. Run it with -benchtime 1x.
func BenchmarkCheckout(b *testing.B) {
	const repeatCount = 21
	user := newTerminal(b)
	network := user.startDevnet("--shards", "2", "--gateways", "1")
	shop, err := protocol.ParseAddress(user.createWallet("shop.key", "1"))
	require.NoError(b, err)
	measure := func(name string, count int, run func(index int)) {
		durations := make([]time.Duration, count)
		for index := range durations {
			startedAt := time.Now()
			run(index)
			durations[index] = time.Since(startedAt).Round(100 * time.Microsecond)
		}
		fmt.Printf("%-40s first %-8v ", name, durations[0])
		slices.Sort(durations)
		fmt.Printf("median %-8v max %v\n", durations[count/2], durations[count-1])
	}
	runShop := func(arguments ...string) map[string]any {
		return user.runJSON(append(arguments, "--wallet", "shop.key")...)
	}
	oldLink := runShop("wallet", "request", "5000")["link"].(string)
	user.runCommand("wallet", "pay-request", oldLink, "5000")
	_, payer := openDevnetAccount(b, network)
	var payments sync.WaitGroup
	for index := range *checkoutHistoryCount {
		payments.Add(1)
		payment := client.Payment{Key: fmt.Sprint(index), Recipient: shop, Amount: 1, Reference: fmt.Appendf(nil, "req:%020d", index)}
		require.NoError(b, payer.SubmitPayment(b.Context(), payment, client.Callbacks{OnResult: func(client.Result) { payments.Done() }}))
	}
	payments.Wait()

	links, ids := make([]string, repeatCount), make([]string, repeatCount)
	measure("command: send", repeatCount, func(index int) {
		user.runCommand("wallet", "send", shop.String(), "1", "--key", fmt.Sprint("c", index))
	})
	measure("command: request", repeatCount, func(index int) { links[index] = runShop("wallet", "request", "5000")["link"].(string) })
	measure("command: pay-request", repeatCount, func(index int) {
		ids[index] = user.runJSON("wallet", "pay-request", links[index], "5000")["id"].(string)
	})
	measure("command: status", repeatCount, func(index int) { runShop("wallet", "request-status", links[index]) })
	measure("command: status of the oldest", 3, func(int) {
		require.Equal(b, "paid", runShop("wallet", "request-status", oldLink)["state"])
	})
	measure("command: refund", repeatCount, func(index int) { runShop("wallet", "refund", ids[index]) })
	measure("command: proof export", repeatCount, func(index int) { runShop("proof", "export", ids[index], "-o", "proof.json") })
	measure("command: proof verify", repeatCount, func(int) { user.runCommand("proof", "verify", "proof.json") })

	shopProxy, payerProxy := user.startProxy("--wallet", "shop.key"), user.startProxy()
	call := func(proxy *runningProxy, path, key, body string) map[string]any {
		response := proxy.sendRequest(b, path, key, body)
		require.Equal(b, http.StatusOK, response["http"], response)
		return response
	}
	measure("proxy: status of the oldest", repeatCount, func(int) {
		require.Equal(b, "paid", call(shopProxy, "/v1/requests/"+oldLink, "", "")["state"])
	})
	measure("proxy: payment", repeatCount, func(index int) {
		call(payerProxy, "/v1/payments", fmt.Sprint("p", index), fmt.Sprintf(`{"recipient":%q,"amount":"1"}`, shop))
	})
	measure("proxy: 64 callers of 20 payments", 3, func(round int) {
		for caller := range 64 {
			payments.Go(func() {
				for index := range 20 {
					call(payerProxy, "/v1/payments", fmt.Sprint(round, caller, index), fmt.Sprintf(`{"recipient":%q,"amount":"1"}`, shop))
				}
			})
		}
		payments.Wait()
	})
	measure("proxy: request", repeatCount, func(index int) {
		links[index] = call(shopProxy, "/v1/requests", "", `{"amount":"5000"}`)["link"].(string)
	})
	measure("proxy: pay request", repeatCount, func(index int) {
		ids[index] = call(payerProxy, "/v1/requests/"+links[index]+"/pay", "", `{"amount":"5000"}`)["id"].(string)
	})
	measure("proxy: status", repeatCount, func(index int) { call(shopProxy, "/v1/requests/"+links[index], "", "") })
	measure("proxy: QR code", repeatCount, func(index int) { shopProxy.discardResponse(b, "/v1/requests/"+links[index]+"/qr") })
	measure("proxy: proof export", repeatCount, func(index int) { call(shopProxy, "/v1/payments/"+ids[index]+"/proof", "", "") })
	refund := func(id string, index int) {
		call(shopProxy, "/v1/payments/"+id+"/refunds", "", fmt.Sprintf(`{"refund_id":"%d","amount":"1"}`, index))
	}
	measure("proxy: refund", repeatCount, func(index int) { refund(ids[index], 0) })
	measure("proxy: 200 refunds of one payment, 20 at once", 10, func(round int) {
		for index := range 20 {
			payments.Go(func() { refund(ids[0], 1+20*round+index) })
		}
		payments.Wait()
	})
	measure("proxy: refund after 200", 3, func(index int) { refund(ids[0], 500+index) })

	var deliveredCount atomic.Int64
	endpoint := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { deliveredCount.Add(1) }))
	defer endpoint.Close()
	entryCount := int64(call(shopProxy, "/v1/statement", "", "")["summary"].(map[string]any)["entry_count"].(float64))
	measure(fmt.Sprintf("webhooks of %d entries", entryCount), 1, func(int) {
		user.startProxy("--wallet", "shop.key", "--webhook-url", endpoint.URL, "--webhook-secret-file", "secret")
		user.waitUntil("all entries have arrived", func() bool { return deliveredCount.Load() >= entryCount })
	})
	audit := []string{"audit", "net/gateway-0-0/config.toml", "net/gateway-1-0/config.toml"}
	user.writeFile("firms.csv", fmt.Sprintf("address,firm\n%s,Shop\n", shop))
	measure("audit", 3, func(int) { user.runCommand(audit...) })
	measure("audit --export", 3, func(index int) {
		user.runCommand(append(audit, "--export", fmt.Sprint(index), "--accounts", "firms.csv")...)
	})
}

func (p *runningProxy) discardResponse(t testing.TB, path string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, p.URL+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+p.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}
