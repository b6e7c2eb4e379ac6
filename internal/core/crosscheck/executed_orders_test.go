package crosscheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// The tip is of a later epoch, and the order does not name this node.
func TestUnnamedNodeAsksWhetherAnOrderHasTakenEffectUntilItHasExecutedIt(t *testing.T) {
	f := newFixture(t, 1)
	order := f.buildOrderAt(1)
	f.Reference.CloseEpoch()
	chaintest.AppendTransfers(f.Reference, 0, 1)
	f.AdvanceToTip()
	f.checker.recordOrder(f.Now, order)
	require.NotEmpty(t, f.checker.listRevertingOrders())
	f.executeOrder(order)
	require.Empty(t, f.checker.listRevertingOrders())
}

// The order names a closing block, whose slice this validator's snapshot may have skipped.
func TestSliceOfALaterEpochBelowAnOrdersViewIsRefused(t *testing.T) {
	f := newFixture(t, 2)
	source := f.Reference.Network.NewChain(t, 1)
	source.CloseEpoch()
	closing := source.CertifyTip()
	f.Reference.ReceiveFrom(source)
	f.AdvanceToTip()
	order := f.buildOrderAt(1)
	order.Shard, order.BlockHash = 1, closing.Certificate.Vote.HeaderHash
	record := newOrderRecord(order)
	f.checker.orders = append(f.checker.orders, record)
	chaintest.AppendTransfers(source, 0, 1)
	abandoned := source.CertifyTip()
	require.True(t, f.checker.IsAbandoned(abandoned))
	f.checker.credited[1] = nil
	require.True(t, f.checker.IsAbandoned(abandoned))
	kept := *abandoned
	kept.Certificate.Vote.View = record.view
	require.True(t, f.checker.IsAbandoned(&kept), "it may follow a forgotten order")
	record.confirmedRegistries = registryHashes{kept.Header.RegistryHash}
	require.False(t, f.checker.IsAbandoned(&kept))
	require.True(t, f.checker.IsAbandoned(abandoned))

	record.revocations[1].isProved = true
	f.checker.saveOrders()
	f.RunJobs()
	f.openChecker(t)
	require.False(t, f.checker.IsAbandoned(abandoned), "a revocation outlasts a restart")
}

func (f *fixture) buildOtherOrder(counter ceremony.Counter, stalledShards ...protocol.ShardID) *ceremony.Order {
	return f.buildOrderAt(1, func(order *ceremony.Order) {
		order.Shard, order.Counter, order.StalledShards = 1, counter, stalledShards
	})
}

func (f *fixture) isConfirmed(order *ceremony.Order) bool {
	record := f.checker.recordOrder(f.Now, order)
	f.RunJobs()
	return f.checker.mayConfirm(record)
}

func TestOtherShardConfirmsOnlyTheHighestOrderOnceItHasExecutedIt(t *testing.T) {
	f := newFixture(t, 2)
	lower := f.buildOtherOrder(ceremony.MinCounter)
	higher := f.buildOtherOrder(lower.Counter.SelectNext(time.Time{}))
	require.False(t, f.isConfirmed(lower))
	notice, isFound := f.checker.FindUnexecutedOrder()
	require.True(t, isFound)
	require.Equal(t, codec.Encode(lower), notice.RestartOrder)
	f.executeOrder(lower)
	require.True(t, f.isConfirmed(lower))
	_, isFound = f.checker.FindUnexecutedOrder()
	require.False(t, isFound)

	require.False(t, f.isConfirmed(higher))
	require.False(t, f.isConfirmed(lower))
	f.executeOrder(higher)
	require.True(t, f.isConfirmed(higher))
	f.checker.orders = nil // As after the loss of the signer directory.
	require.Equal(t, higher.Counter, f.checker.GetHighestCounter())
	require.False(t, f.isConfirmed(f.buildOtherOrder(higher.Counter, 0)), "it has the same counter")
}

func TestStalledShardNeedsAnInboxProofUntilItHasExecutedTheOrder(t *testing.T) {
	f := newFixture(t, 2)
	order := f.buildOtherOrder(ceremony.MinCounter, 0)
	require.True(t, f.isConfirmed(order))
	require.Equal(t, []protocol.ShardID{1}, f.checker.ListRestartedShards(f.GetCommitted()))
	f.executeOrder(order)
	require.False(t, f.checker.IsNamedAsStalled())
}

// A validator that has lost its data replays blocks from before the keys that approved its stored orders.
func TestOrderOfOtherUnionKeysCountsAsExecutedOnlyAfterRecovery(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		f := newFixture(t, 2)
		f.checker.config.IsRecovered = func() bool { return isRecovered }
		own, other := newOrderRecord(f.buildOrderAt(1)), newOrderRecord(f.buildOtherOrder(ceremony.MinCounter, 0))
		own.Approvals, other.Approvals = nil, nil
		f.checker.orders = append(f.checker.orders, own, other)
		f.Reference.AppendTransactions()
		f.AdvanceToTip()
		require.Equal(t, isRecovered, own.isRevoked())
		require.Equal(t, !isRecovered, f.checker.IsNamedAsStalled())
		_, isFound := f.checker.FindUnexecutedOrder()
		require.False(t, isFound)
	}
}

// The shard would otherwise stop while the order's shard is unreachable.
func TestRunningShardNeedsNoProofOfTheInboxThatItHadWhenItRecordedTheOrder(t *testing.T) {
	f := newFixture(t, 2)
	f.checker.config.IsRecovered = func() bool { return true }
	f.checker.recordOrder(f.Now, f.buildOtherOrder(ceremony.MinCounter, 0))
	require.Empty(t, f.checker.ListRestartedShards(f.GetCommitted()))
	source := f.Reference.Network.NewChain(t, 1)
	chaintest.AppendTransfers(source, 0, 1)
	f.Reference.ReceiveFrom(source)
	require.NotEmpty(t, f.checker.ListRestartedShards(f.Reference.State.Head()))
}

// Before version 4 the epoch after a ceremony began with view 1. A replay of such an order must not stop the shard's credits.
func TestOrderThatWasUsedBeforeVersion4IsRevoked(t *testing.T) {
	f := newFixture(t, 2)
	f.AdvanceToTip()
	order := f.buildOrderAt(1)
	record, document := newOrderRecord(order), &f.GetCommitted().Committee.Document
	closing := f.Reference.CloseEpoch().Block
	vote := f.Reference.CertifyTip().Certificate.Vote
	vote.View = record.view + 1
	require.NoError(t, f.Import(closing))
	require.NoError(t, f.Finalize(f.Now, new(f.Reference.Network.SignVote(vote, document))))
	for _, isRevoked := range []bool{false, true} {
		f.checker.serveRevocation(gatewayID, order)
		f.RunJobs()
		require.Equal(t, isRevoked, f.sentMessages[gatewayID] != nil)
		f.Reference.AppendTransactions()
		f.AdvanceToTip()
	}

	// The shard adopts the order's view in its next epoch. A shard that lags still needs the closing header below that view.
	f.Reference.CloseEpoch()
	f.AdvanceToTip()
	require.NoError(t, f.Import(f.Reference.AppendTransactions().Block))
	vote = f.Reference.CertifyTip().Certificate.Vote
	vote.View = record.view
	require.NoError(t, f.Finalize(f.Now, new(f.Reference.Network.SignVote(vote, &f.GetCommitted().Committee.Document))))
	clear(f.sentMessages)
	f.checker.serveRevocation(gatewayID, order)
	f.RunJobs()
	require.NotNil(t, f.sentMessages[gatewayID])
}
