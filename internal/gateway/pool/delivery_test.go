package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

const busyBlockInterval = 50 * time.Millisecond

var undeliveredOutcomes = []subscription.Outcome{{Err: ErrUndelivered}}

// commitOtherBatches finalizes count blocks, interval apart, that consume no batch of the pool.
func (f *fixture) commitOtherBatches(count int, interval time.Duration) {
	for range count {
		f.advanceTime(interval)
		f.FinishCommit(f.now, []protocol.Hash{{1}})
		f.advanceTime(0)
	}
}

// sendUntilUndelivered sends one transaction that no leader proposes, and returns it once its waiter is released.
func (f *fixture) sendUntilUndelivered() *protocol.Transaction {
	transaction := newContent(1, 1).Sign(signingKey)
	target := f.submit(transaction)
	f.advanceTime(0)
	f.commitOtherBatches(int(deliveryTimeout/busyBlockInterval)-1, busyBlockInterval)
	require.Empty(f.t, target.TakeOutcomes())
	f.commitOtherBatches(2, busyBlockInterval)
	require.Equal(f.t, undeliveredOutcomes, target.TakeOutcomes())
	return transaction
}

func TestPoolThatReachesNoLeaderReleasesWaitersAndKeepsTheirTransactions(t *testing.T) {
	f := newFixture(t)
	repeated := f.submit(f.sendUntilUndelivered())
	added := f.submit(newContent(2, 1).Sign(signingKey))
	f.advanceTime(batchTimeout)
	require.Len(t, f.commitBlock(2).Receipts, 2)
	require.Equal(t, undeliveredOutcomes, repeated.TakeOutcomes())
	require.Equal(t, undeliveredOutcomes, added.TakeOutcomes())

	f.advanceTime(0)
	target := f.submit(newContent(3, 1).Sign(signingKey))
	f.advanceTime(batchTimeout)
	block := f.commitBlock(1)
	require.Equal(t, []subscription.Outcome{{Block: block}}, target.TakeOutcomes(), "a consumed batch ends the condition")
}

func TestForwardingPoolWithoutReceiptsReleasesWaiters(t *testing.T) {
	newFixture(t, firstMember).sendUntilUndelivered()
}

func TestForgedTransactionLearnsNothingFromAnUndeliveredPool(t *testing.T) {
	f := newFixture(t)
	f.sendUntilUndelivered()
	content := newContent(1, 2)
	content.Key = signingKey.PublicKey()
	forged := content.AttachSignature(protocol.Signature{1})
	targets := []*subscription.Subscription{f.submit(forged), f.submit(forged)}
	f.advanceTime(0)
	for _, target := range targets {
		require.Equal(t, []subscription.Outcome{{Err: protocol.ErrInvalidSignature}}, target.TakeOutcomes())
	}
}

func TestStallReleasesNoWaiter(t *testing.T) {
	f := newFixture(t)
	target := f.submit(newContent(1, 1).Sign(signingKey))
	f.advanceTime(0)
	f.commitOtherBatches(minUndeliveredCommits-1, time.Minute)
	require.Empty(t, target.TakeOutcomes())

	f = newFixture(t)
	transaction := f.sendUntilUndelivered()
	f.advanceTime(stallTimeout + time.Millisecond)
	target = f.submit(transaction)
	f.advanceTime(time.Minute)
	require.Empty(t, target.TakeOutcomes())
	f.commitOtherBatches(1, 0)
	require.Equal(t, undeliveredOutcomes, target.TakeOutcomes())
}

func TestBacklogReleasesNoWaiter(t *testing.T) {
	const transactionCount, slowBlockInterval = baseWindowCost + 2*mempool.MaxBatchTransactions, 700 * time.Millisecond
	f := newFixture(t)
	target := f.submitVerified(1, 1, transactionCount)
	f.advanceTime(0)
	for len(slices.Collect(f.entries.listEntries)) > 0 {
		f.commitOtherBatches(minUndeliveredCommits-1, slowBlockInterval)
		f.commitBlock(1)
		f.advanceTime(0)
	}
	for _, outcome := range target.TakeOutcomes() {
		require.NoError(t, outcome.Err)
	}
}

func TestBacklogAtTheUpstreamReleasesNoWaiter(t *testing.T) {
	const transactionCount = 100
	f := newFixture(t, firstMember)
	target := f.submitVerified(1, 1, transactionCount)
	f.advanceTime(0)
	for _, transaction := range f.received[0].Transactions {
		receipt := protocol.Receipt{Account: transaction.Sender, Nonce: transaction.Nonce, TransactionID: transaction.ID}
		f.ResolveReceipt(f.now, &subscription.Block{Receipts: []protocol.Receipt{receipt}}, 0)
		f.commitOtherBatches(1, busyBlockInterval)
	}
	for _, outcome := range target.TakeOutcomes() {
		require.NoError(t, outcome.Err)
	}
}

func TestBlocksThatPrecedeABatchDoNotReleaseItsWaiters(t *testing.T) {
	f := newFixture(t)
	blockTime := f.now.Add(-time.Second)
	f.config.GetBlockTime = func() time.Time { return blockTime }
	target := f.submit(newContent(1, 1).Sign(signingKey))
	f.advanceTime(0)
	f.commitOtherBatches(10, deliveryTimeout/2)
	require.Empty(t, target.TakeOutcomes())

	blockTime = blockTime.Add(time.Second + deliveryTimeout)
	f.commitOtherBatches(1, deliveryTimeout/2)
	require.Equal(t, undeliveredOutcomes, target.TakeOutcomes())
}
