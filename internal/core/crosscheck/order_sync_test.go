package crosscheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
)

func TestOrderSyncNeedsAQuorumAndAThirdThatHasLostNoOrder(t *testing.T) {
	f := newFixture(t, 2)
	members := f.GetCommitted().Committee.Directory.NodeKeys
	require.Len(t, members, 4)
	f.checker.SyncOrders(f.Now, new(consensus.Status))
	for _, id := range members[:3] {
		require.False(t, f.checker.HasOrdersOfQuorum())
		f.checker.handleOrderResponse(id, &message{hasAllOrders: id == members[0]}, nil)
	}
	unverifiable := &message{order: f.buildOrderAt(1), hasAllOrders: true}
	f.checker.handleOrderResponse(members[3], unverifiable, nil)
	require.False(t, f.checker.HasOrdersOfQuorum())
	require.Len(t, *f.sentMessages[members[3]].knownOrders, 1, "it asks for the next order")
	f.checker.handleOrderResponse(members[3], &message{hasAllOrders: true}, nil)
	require.True(t, f.checker.HasOrdersOfQuorum())
}
