package service

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

func (f *fixture) countCachedResults() float64 {
	families, err := f.service.config.Registerer.(*prometheus.Registry).Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == "nalora_gateway_cached_results_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}

func TestRecentRetriesComeFromTheCacheAndOlderOnesFromTheStore(t *testing.T) {
	f := newFixture(t)
	var transfers []*protocol.Transaction
	for nonce := range uint64(3 * fixtureCacheBytes >> 10) { // A block takes more than 1 KiB.
		transfers = append(transfers, f.signTransfer(1, nonce+1))
		f.commitTransactions(transfers[nonce])
	}
	for index, response := range f.submit(transfers...)() {
		require.Equal(t, transfers[index].ID, response.receipt.TransactionID)
	}
	require.InDelta(t, len(transfers)/4, f.countCachedResults(), float64(len(transfers)/8))
}

func TestCacheGivesAnotherSigningsReceiptOnlyToTheSender(t *testing.T) {
	f := newFixture(t)
	executed, other := f.signTransfer(1, 1), f.signTransfer(1, 1, func(c *content) { c.Amount++ })
	f.commitTransactions(executed)
	responses := f.submit(other.AttachSignature(protocol.Signature{}), other.Sign(f.source.GetAccount(2).Key))()
	require.Equal(t, []elementResponse{{refusal: "INVALID_SIGNATURE"}, {refusal: "WRONG_KEY"}}, responses)
	require.Zero(t, f.countCachedResults())
	require.Equal(t, executed.ID, f.submit(other)()[0].receipt.TransactionID)
	require.EqualValues(t, 1, f.countCachedResults())
}

func TestRetryGetsItsReceiptWhileItsSenderHasNoCapacity(t *testing.T) {
	f := newFixture(t)
	executed := f.signTransfer(1, 1)
	f.commitTransactions(executed)
	const senderShare = 1 << 15
	for nonce := uint64(2); nonce < senderShare; {
		request := &api.SubmitRequest{}
		for range api.MaxRequestElements {
			request.Transactions, nonce = append(request.Transactions, f.signTransfer(1, nonce).Bytes()), nonce+1
		}
		go func() { _, _ = f.Submit(f.ctx, request) }() // The transactions stay in the pool.
	}
	require.Eventually(t, func() bool {
		return f.service.config.Follower.GetPoolStats().Size == senderShare
	}, testTimeout, time.Millisecond)
	conflicting := f.signTransfer(1, 1, func(c *content) { c.Amount++ })
	for isFull := false; !isFull; { // The limit is provisional until the pending transactions are verified.
		responses := f.submit(executed, conflicting)()
		require.Equal(t, executed.ID, responses[0].receipt.TransactionID)
		isFull = responses[1].refusal == "SENDER_LIMIT"
	}
}
