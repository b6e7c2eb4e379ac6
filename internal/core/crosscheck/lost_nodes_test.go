package crosscheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/ceremony"
)

func TestLostNodeIsIgnoredInLaterEpochsUntilItShowsTheNewBranch(t *testing.T) {
	f := newFixture(t, 1)
	abandoned := f.branch.CertifyHeight(5)
	order := &ceremony.Order{Content: ceremony.Content{IssuedAt: abandoned.Header.Time + 1, LostNodes: []peer.ID{gatewayID}}}
	f.checker.orders = append(f.checker.orders, newOrderRecord(order))
	require.False(t, f.checker.MayHoldAbandonedEpoch(f.Now, gatewayID))
	f.Reference.CloseEpoch()
	chaintest.AppendTransfers(f.Reference, 0, 1)
	f.AdvanceToTip()
	require.NoError(t, f.receiveMessage(gatewayID, &message{header: abandoned}))
	require.True(t, f.checker.MayHoldAbandonedEpoch(f.Now, gatewayID))
	require.False(t, f.checker.MayHoldAbandonedEpoch(f.Now, peer.ID{2}))
	require.NoError(t, f.receiveMessage(gatewayID, &message{header: f.Tip()}))
	require.False(t, f.checker.MayHoldAbandonedEpoch(f.Now, gatewayID))
}
