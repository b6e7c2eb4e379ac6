package gateway_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	largeEntryCount = 1_000_000
	// gapCount is the number of unused nonces in an account that uses every second one.
	gapCount    = 100_000
	creditCount = 50_000
)

// benchmarkAccount is an account with its settled transfers.
type benchmarkAccount struct {
	*client.Account
	token        []byte
	transactions []*protocol.Transaction
	results      []client.Result
}

// fillAccount settles transferCount transfers to account 6, whose nonces are nonceStep apart.
func fillAccount(c *cluster, connected *client.Client, accountIndex, transferCount int, nonceStep uint64) *benchmarkAccount {
	key, address := c.Spec.DeriveAccount(accountIndex)
	_, recipient := c.Spec.DeriveAccount(6)
	account := &benchmarkAccount{
		Account: connected.OpenAccount(client.AccountConfig{
			Address: address,
			Signer:  client.NewKeySigner(key),
		}),
		results: make([]client.Result, transferCount),
	}
	var pending sync.WaitGroup
	for index := range transferCount {
		transaction, err := account.SignPayment(c.ctx, client.Payment{Recipient: recipient, Amount: 1, Nonce: uint64(index+1) * nonceStep})
		require.NoError(c.t, err)
		account.transactions = append(account.transactions, transaction)
		pending.Add(1)
		require.NoError(c.t, connected.Submit(c.ctx, client.Submission{Transaction: transaction, OnResult: func(result client.Result) {
			defer pending.Done()
			account.results[index] = result
			assert.Equal(c.t, client.StatusSettled, result.Status)
		}}))
	}
	pending.Wait()
	token, err := account.IssueToken(c.ctx, protocol.ScopeHistory)
	require.NoError(c.t, err)
	account.token = codec.Encode(token)
	return account
}

// drainStream reads a stream to its end, and fails on a refusal.
func drainStream[T any](stream *connect.ServerStreamForClient[T], err error) error {
	if err != nil {
		return err
	}
	for stream.Receive() {
		if message, ok := any(stream.Msg()).(interface{ GetRefusals() []*api.Refusal }); ok && len(message.GetRefusals()) > 0 {
			return errors.Join(message.GetRefusals()[0].BuildError(), stream.Close())
		}
	}
	return errors.Join(stream.Err(), stream.Close())
}

// BenchmarkEndpoints times one request at a time on a gateway that holds over two million receipts.
func BenchmarkEndpoints(b *testing.B) {
	c := startCluster(b, 10*time.Minute, func(*cluster) {})
	remote := c.ListNodes(devnet.RoleGateway)[3]
	c.startNodes(append(c.ListNodes(devnet.RoleValidator)[4:], c.gateways[0], remote)...)
	network, err := client.NewNetwork(c.Genesis, []client.Gateway{
		{URL: c.gateways[0].APIURL(), Operator: "a"}, {Shard: 1, URL: remote.APIURL(), Operator: "b"},
	})
	require.NoError(b, err)
	connected, err := client.New(network, client.Options{Witnesses: lightclient.NoWitnesses})
	require.NoError(b, err)
	b.Cleanup(connected.Close)
	small := fillAccount(c, connected, 0, 1, 1)
	large := fillAccount(c, connected, 2, largeEntryCount, 1)
	_, sparseAddress := c.Spec.DeriveAccount(4)
	_, err = small.Pay(c.ctx, client.Payment{Recipient: sparseAddress, Amount: 10 * gapCount})
	require.NoError(b, err)
	sparse := fillAccount(c, connected, 4, gapCount, 2)
	foreign := fillAccount(c, connected, 1, creditCount, 1)

	gateway := api.NewGatewayServiceClient(newHTTP2Client(), c.gateways[0].APIURL())
	random := rand.New(rand.NewPCG(1, 1))
	runRequest := func(name string, sendRequest func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, sendRequest())
			}
		})
	}
	discard := func(_ any, err error) error { return err }
	runRequest("GetStatus", func() error { return discard(gateway.GetStatus(c.ctx, &api.GetStatusRequest{})) })
	runRequest("GetPeerCommittee", func() error {
		return discard(gateway.GetPeerCommittee(c.ctx, &api.GetPeerCommitteeRequest{PeerShard: 1}))
	})
	for name, account := range map[string]*benchmarkAccount{"small": small, "large": large, "sparse": sparse} {
		drawTransaction := func() *protocol.Transaction { return account.transactions[random.IntN(len(account.transactions))] }
		runRequest("GetAccount/"+name, func() error {
			return discard(gateway.GetAccount(c.ctx, &api.GetAccountRequest{Token: account.token}))
		})
		runRequest("GetReceipt/"+name, func() error {
			return discard(gateway.GetReceipt(c.ctx, &api.GetReceiptRequest{TransactionId: drawTransaction().ID.String()}))
		})
		runRequest("GetNonceReceipt/"+name, func() error {
			return discard(gateway.GetNonceReceipt(c.ctx, &api.GetNonceReceiptRequest{
				Token: account.token,
				Nonce: drawTransaction().Nonce,
			}))
		})
		runRequest("VerifiedBalance/"+name, func() error { return discard(account.GetBalance(c.ctx)) })
		runRequest("VerifiedStatement/"+name, func() error {
			return discard(account.ReadStatement(c.ctx, client.Period{}, func(*protocol.Receipt) error { return nil }))
		})
	}
	runRequest("VerifiedStatement/one_block_of_large", func() error {
		start := large.results[random.IntN(largeEntryCount)].Receipt.Time.Time()
		return discard(large.ReadStatement(c.ctx, client.Period{Start: start, End: start.Add(time.Microsecond)},
			func(*protocol.Receipt) error { return nil }))
	})
	for _, count := range []int{1, api.MaxRequestElements} {
		runRequest(fmt.Sprint("SubmitRetries/", count), func() error {
			request := &api.SubmitRequest{}
			for range count {
				request.Transactions = append(request.Transactions, large.transactions[random.IntN(largeEntryCount)].Bytes())
			}
			return drainStream(gateway.Submit(c.ctx, request))
		})
		runRequest(fmt.Sprint("WatchPastCredits/", count), func() error {
			request := &api.WatchCreditsRequest{}
			for range count {
				result := &foreign.results[random.IntN(creditCount)]
				request.Credits = append(request.Credits, &api.CreditQuery{
					SourceShard:   1,
					OutboxIndex:   result.Receipt.OutboxIndex,
					TransactionId: result.ID[:],
				})
			}
			return drainStream(gateway.WatchCredits(c.ctx, request))
		})
	}
}
