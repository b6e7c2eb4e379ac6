package gateway_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// flooder builds requests of one kind each for a gateway of the test's own network.
type flooder struct {
	url     string
	key     *protocol.PrivateKey
	content protocol.TransactionContent // Valid, apart from its nonce.
}

func newHTTP2Client() *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

func submitAndDrain(ctx context.Context, gateway api.GatewayServiceClient, request *api.SubmitRequest) {
	if stream, err := gateway.Submit(ctx, request); err == nil {
		for stream.Receive() {
		}
		_ = stream.Close()
	}
}

// listFloods returns functions that send one request of transactionCount transactions, or one read. Each ignores retry delays.
func (f flooder) listFloods(transactionCount int) map[string]func(context.Context) {
	valid, forged := &api.SubmitRequest{}, &api.SubmitRequest{}
	for index := range uint64(transactionCount) {
		content := f.content
		content.Nonce += index
		transaction := content.Sign(f.key)
		valid.Transactions = append(valid.Transactions, transaction.Bytes())
		content = transaction.TransactionContent
		content.Nonce += uint64(transactionCount)
		forged.Transactions = append(forged.Transactions,
			content.AttachSignature(*(*protocol.Signature)(transaction.NewBatchItem().Signature)).Bytes())
	}
	token := codec.Encode(protocol.NewReadToken(protocol.ReadGrant{
		Network: f.content.Network, Address: f.content.Sender, Scope: protocol.ScopeHistory, ExpiresAt: f.content.ValidUntil,
	}, f.key))
	shared := api.NewGatewayServiceClient(newHTTP2Client(), f.url)
	return map[string]func(context.Context){
		"retries":        func(ctx context.Context) { submitAndDrain(ctx, shared, valid) },
		"bad signatures": func(ctx context.Context) { submitAndDrain(ctx, shared, forged) },
		"bad signatures on new connections": func(ctx context.Context) {
			connection := newHTTP2Client()
			defer connection.CloseIdleConnections()
			submitAndDrain(ctx, api.NewGatewayServiceClient(connection, f.url), forged)
		},
		"status polls":  func(ctx context.Context) { _, _ = shared.GetStatus(ctx, &api.GetStatusRequest{}) },
		"balance reads": func(ctx context.Context) { _, _ = shared.GetAccount(ctx, &api.GetAccountRequest{Token: token}) },
		"unread feeds": func(ctx context.Context) {
			_, _ = shared.StreamEntries(ctx, &api.StreamEntriesRequest{Token: token, Follow: true})
		},
	}
}

func TestPaymentsSettleDuringFloodsAndRetriesPayOnce(t *testing.T) {
	const transactionCount, minRequestCount = 128, 10
	c := newCluster(t, func(*cluster) {})
	c.startNodes(c.gateways[0])
	account := c.openAccount(c.gateways[0], client.Options{})
	before, err := account.GetBalance(c.ctx)
	require.NoError(t, err)
	key, sender := c.Spec.DeriveAccount(2)
	floods := flooder{url: c.gateways[0].APIURL(), key: key, content: protocol.TransactionContent{
		Network: c.Genesis.ComputeNetworkID(), Sender: sender, Recipient: account.GetAddress(), Amount: 1, Nonce: 1,
		ValidUntil: protocol.NewTimestamp(time.Now().Add(time.Hour)),
	}}.listFloods(transactionCount)

	ctx, stopFloods := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stopFloods()
	var sustainedCount atomic.Int64
	for _, sendRequest := range floods {
		running.Go(func() {
			for requestCount := 1; ctx.Err() == nil; requestCount++ {
				sendRequest(ctx)
				if requestCount == minRequestCount {
					sustainedCount.Add(1)
				}
			}
		})
	}
	var paidAmount uint64
	for paymentCount := 0; paymentCount < minRequestCount || sustainedCount.Load() < int64(len(floods)); paymentCount++ {
		paidAmount += c.settlePayment(account).Receipt.Amount
	}
	stopFloods()
	after, err := account.GetBalance(c.ctx)
	require.NoError(t, err)
	require.Equal(t, before.Account.Balance+transactionCount-paidAmount, after.Account.Balance)
}
