package crosscheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

func TestLostNodeIsIgnoredInLaterEpochsUntilItShowsTheNewBranch(t *testing.T) {
	f := newFixture(t, 1)
	abandoned := f.branch.CertifyHeight(5)
	order := f.buildOrderAt(3, func(order *ceremony.Order) { order.LostNodes = []peer.ID{gatewayID} })
	f.checker.orders = append(f.checker.orders, newOrderRecord(order))
	require.False(t, f.checker.MayHoldAbandonedBranch(f.Now, gatewayID, peer.TopicConsensus))
	f.Reference.CloseEpoch()
	f.AdvanceToTip()
	notices := []protocol.Notice{{RestartOrderHash: &protocol.Hash{1}, RestartView: order.Counter.GetView()}}
	block := f.Reference.AppendBlockAt(f.Tip().Header.Time+1, protocol.Body{Notices: notices}).Block
	vote := f.Reference.CertifyTip().Certificate.Vote
	vote.View = order.Counter.GetView()
	require.NoError(t, f.Import(block))
	require.NoError(t, f.Finalize(f.Now, new(f.Reference.Network.SignVote(vote, &f.GetCommitted().Committee.Document))))
	require.NoError(t, f.receiveMessage(gatewayID, &message{header: abandoned}))
	require.True(t, f.checker.MayHoldAbandonedBranch(f.Now, gatewayID, peer.TopicConsensus))
	require.False(t, f.checker.MayHoldAbandonedBranch(f.Now, peer.ID{2}, peer.TopicConsensus))
	require.NoError(t, f.receiveMessage(gatewayID, &message{header: f.Tip()}))
	require.False(t, f.checker.MayHoldAbandonedBranch(f.Now, gatewayID, peer.TopicConsensus))
}
