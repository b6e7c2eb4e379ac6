package cli_test

import (
	"bytes"
	"fmt"
	"image/png"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

func TestRequestIsPaidOnceFromAnyDevice(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "2", "--gateways", "1", "--fee", "1")
	shop, customer := user.createWallet("shop.key", "1"), user.createWallet("customer.key", "0")
	user.runCommand("wallet", "send", customer, "10")
	create := []string{"wallet", "request", "50", "--reference", "order 1", "--wallet", "shop.key"}
	request := user.runJSON(append(create, "--qr", "request.png")...)
	link, twinLink := request["link"].(string), strings.TrimSpace(user.runCommand(create...))
	require.Subset(t, request, map[string]any{"payee": shop, "amount": "50", "state": "open", "signer_verified": true})
	image, err := os.ReadFile(user.joinPath("request.png"))
	require.NoError(t, err)
	_, err = png.Decode(bytes.NewReader(image))
	require.NoError(t, err)
	user.requireFailure("is not a PNG file", append(create, "--qr", "shop.key")...)
	user.requireFailure("expected at most 39", append(create, "--reference", strings.Repeat("x", 40))...)

	pay := []string{"wallet", "pay-request", link, "--wallet", "customer.key"}
	user.requireFailure("pass 50 as AMOUNT", pay...)
	user.requireFailure("pass 50 as AMOUNT", append(pay, "5")...)
	user.requireFailure("this account is its payee", "wallet", "pay-request", link, "50", "--wallet", "shop.key")
	for attempt := range 2 { // Each call makes exactly one attempt, and pays its fee.
		user.requireFailure("insufficient_funds", append(pay, "50")...)
		require.Equal(t, fmt.Sprint(9-attempt), user.readBalance("customer.key"))
	}
	user.runCommand("wallet", "send", shop, "49", "--reference", request["payment_reference"].(string))
	user.runCommand("wallet", "send", shop, "50", "--reference", "order 1")
	status := user.runJSON("wallet", "request-status", link, "--wallet", "shop.key")
	require.Equal(t, "open", status["state"], "neither another amount nor the plain reference pays it")
	require.Len(t, status["other_payments"], 1)

	user.runCommand("wallet", "send", customer, "992")
	shopProxy := user.startProxy("--wallet", "shop.key")
	var awaited map[string]any
	var calls sync.WaitGroup
	calls.Go(func() { awaited = shopProxy.sendRequest(t, "/v1/requests/"+link+"?wait=true", "", "") })
	devices := []*runningProxy{
		user.startProxy("--wallet", "customer.key", "--state", "first"), user.startProxy("--wallet", "customer.key", "--state", "second"),
	}
	results := make([]map[string]any, 8)
	for index := range results {
		calls.Go(func() {
			results[index] = devices[index%2].sendRequest(t, "/v1/requests/"+link+"/pay", "", `{"amount":"50"}`)
		})
	}
	calls.Wait()
	paid := user.runJSON("wallet", "pay-request", strings.ToUpper(link), "50", "--wallet", "customer.key", "--state", "third")
	for _, result := range results {
		require.Subset(t, result, map[string]any{"http": http.StatusOK, "status": "settled", "id": paid["id"]})
	}
	require.Equal(t, "949", user.readBalance("customer.key"))
	require.Equal(t, "paid", awaited["state"])
	require.Subset(t, awaited["payment"], map[string]any{"id": paid["id"], "counterparty": customer})
	require.Equal(t, "paid", user.runJSON("wallet", "request-status", link, "--wallet", "customer.key")["state"])
	require.Equal(t, "open", shopProxy.sendRequest(t, "/v1/requests/"+twinLink, "", "")["state"])

	user.runCommand("wallet", "pay-request", link, "50") // Another account is another payer.
	status = user.runJSON("wallet", "request-status", link, "--wait", "--wallet", "shop.key")
	require.Subset(t, status["payment"], map[string]any{"id": paid["id"]})
	require.Len(t, status["other_payments"], 2)

	// This proxy's first request is newer than the payment, so it reads the earlier entries separately.
	restarted, newLink := user.startProxy("--wallet", "shop.key"), user.runJSON(create...)["link"].(string)
	require.Equal(t, "open", restarted.sendRequest(t, "/v1/requests/"+newLink, "", "")["state"])
	require.Subset(t, restarted.sendRequest(t, "/v1/requests/"+link, "", ""), status)
	for path, body := range map[string]string{
		"/v1/requests/" + link[:100]:       "",
		"/v1/requests/" + newLink + "/pay": `{"amount":"51"}`,
		"/v1/requests/" + link + "/pay":    fmt.Sprintf(`{"amount":"50","payee":%q}`, customer),
		"/v1/requests":                     `{"amount":"1","valid_for_seconds":4000000000}`,
	} {
		require.Equal(t, "invalid_request", devices[0].sendRequest(t, path, "", body)["code"], path)
	}
}

func TestRequestExpiryAndSigner(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1")
	user.createWallet("shop.key", "1")
	_, payer := openDevnetAccount(t, network)
	shopClient, shop := openDevnetAccount(t, &runningDevnet{Network: network.Network, Wallet: user.joinPath("shop.key")})
	ctx := t.Context()
	createRequest := func(account *client.Account, validFor time.Duration) *protocol.PaymentRequest {
		request, err := account.CreateRequest(ctx, client.RequestTerms{Amount: 5, ValidFor: validFor})
		require.NoError(t, err)
		return request
	}

	paidRequest, unpaidRequest := createRequest(shop, 4*time.Second), createRequest(shop, 4*time.Second)
	paid, err := payer.PayRequest(ctx, paidRequest, client.RequestPaymentOptions{})
	require.NoError(t, err)
	user.requireFailure("the request is expired", "wallet", "request-status", unpaidRequest.String(), "--wait", "--wallet", "shop.key")
	status, err := payer.NewRequestTracker().AwaitStatus(ctx, unpaidRequest)
	require.NoError(t, err)
	require.Equal(t, client.RequestExpired, status.State)
	_, err = payer.PayRequest(ctx, unpaidRequest, client.RequestPaymentOptions{})
	require.ErrorIs(t, err, client.ErrRequestExpired)
	require.Equal(t, paid.ID.String(), user.runJSON("wallet", "pay-request", paidRequest.String(), "5")["id"])
	require.Equal(t, "5", user.readBalance("shop.key"))

	otherKey := client.NewKeySigner(protocol.GeneratePrivateKey())
	foreignLink := createRequest(shopClient.OpenAccount(client.AccountConfig{Address: shop.GetAddress(), Signer: otherKey}), 0).String()
	user.requireFailure("pass --accept-unverified-signer", "wallet", "pay-request", foreignLink, "5")
	user.runCommand("wallet", "pay-request", foreignLink, "5", "--accept-unverified-signer")

	require.Equal(t, false, user.runJSON("wallet", "request-status", foreignLink, "--wallet", "shop.key")["signer_verified"])

	rotation := protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: otherKey.PublicKey()})
	rotated, err := shop.ExecuteOperation(ctx, rotation)
	require.NoError(t, err)
	require.Equal(t, client.StatusSettled, rotated.Status)
	shop = shopClient.OpenAccount(client.AccountConfig{Address: shop.GetAddress(), Signer: otherKey})
	require.Equal(t, true, user.runJSON("wallet", "request-status", foreignLink)["signer_verified"])
	user.runCommand("wallet", "pay-request", createRequest(shop, 0).String(), "5")

	stalledRequest, validators := createRequest(shop, 0), []string{"validator-1-0", "validator-1-1"}
	user.signalNodes(network, syscall.SIGSTOP, validators...)
	user.requireFailure("debited", "wallet", "pay-request", stalledRequest.String(), "5", "--timeout", "2s")
	user.signalNodes(network, syscall.SIGCONT, validators...)
	user.runCommand("wallet", "pay-request", stalledRequest.String(), "5")
	status, err = shop.NewRequestTracker().AwaitStatus(ctx, stalledRequest)
	require.NoError(t, err)
	require.Equal(t, client.RequestPaid, status.State)
	balance, err := shop.GetBalance(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 20, balance.Account.Balance)
}
