package crosscheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
)

// The tip is of a later epoch and newer than the order, which does not name this node.
func TestUnnamedNodeAsksWhetherAnOlderOrderHasTakenEffect(t *testing.T) {
	f := newFixture(t, 1)
	order := f.buildOrderAt(1)
	f.Reference.CloseEpoch()
	chaintest.AppendTransfers(f.Reference, 0, 1)
	f.AdvanceToTip()
	f.checker.orders, f.checker.tickedAt = append(f.checker.orders, newOrderRecord(order)), f.Tip().Header.Time.Time().Add(time.Hour)
	require.NotEmpty(t, f.checker.listRevertingOrders())
	f.checker.tickedAt = f.Tip().Header.Time.Time()
	require.Empty(t, f.checker.listRevertingOrders(), "the shard is extending that tip")
}

// The order names a closing block, whose slice this validator's snapshot may have skipped. The abandoned slice is newer than the order.
func TestSliceOfALaterEpochBelowAnOrdersViewIsRefusedWhateverItsTime(t *testing.T) {
	f := newFixture(t, 2)
	source := f.Reference.Network.NewChain(t, 1)
	source.CloseEpoch()
	closing := source.CertifyTip()
	f.Reference.ReceiveFrom(source)
	f.AdvanceToTip()
	order := f.buildOrderAt(1)
	order.Shard, order.BlockHash, order.IssuedAt = 1, closing.Certificate.Vote.HeaderHash, closing.Header.Time
	record := newOrderRecord(order)
	f.checker.orders = append(f.checker.orders, record)
	chaintest.AppendTransfers(source, 0, 1)
	abandoned := source.CertifyTip()
	require.True(t, f.checker.IsAbandoned(abandoned))
	f.checker.credited[1] = nil
	require.True(t, f.checker.IsAbandoned(abandoned))
	kept := *abandoned
	kept.Certificate.Vote.View = record.view
	require.False(t, f.checker.IsAbandoned(&kept))

	f.checker.credited[1] = abandoned // A quorum has accepted it, so the source has bypassed the order.
	f.checker.revokeCreditedOrders()
	require.False(t, f.checker.IsAbandoned(abandoned))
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
}
