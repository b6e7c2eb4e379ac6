package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestInventoryRequestsOnlyMissingBatchesAndRenewsPresentOnes(t *testing.T) {
	f := newFixture()
	presentID := f.addBatch(t, 1, 0, signTransfer(1))
	consumedID := protocol.Hash{1}
	missingID := protocol.Hash{2}
	f.Consume(startTime, []protocol.Hash{consumedID})
	payload := codec.Encode(&BatchInventory{IDs: []protocol.Hash{presentID, consumedID, missingID}})
	require.True(t, IsInventory(payload))
	require.False(t, IsInventory(f.getPayload(presentID)))

	reply, err := f.CompareInventory(startTime.Add(batchLifetime), peer.ID{1}, payload)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(&BatchInventory{IDs: []protocol.Hash{missingID}}), reply)
	f.Tick(startTime.Add(2 * batchLifetime))
	require.NotNil(t, f.getPayload(presentID))

	reply, err = f.CompareInventory(startTime, peer.ID{1}, codec.Encode(&BatchInventory{IDs: []protocol.Hash{presentID}}))
	require.NoError(t, err)
	require.Nil(t, reply)
}

func TestInventoryRequestsOnlyBatchesThatTheQueueHasRoomFor(t *testing.T) {
	f := newFixture()
	f.addBatches(t, 1, MaxGatewayTransactions/MaxBatchTransactions-1, MaxBatchTransactions)
	offeredIDs := newFixture().addBatches(t, 1, 2, MaxBatchTransactions-1)
	payload := codec.Encode(&BatchInventory{IDs: offeredIDs})
	reply, err := f.CompareInventory(startTime, peer.ID{1}, payload)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(&BatchInventory{IDs: offeredIDs[:1]}), reply)

	f.SetLagging(true) // New batches then displace old ones.
	reply, err = f.CompareInventory(startTime, peer.ID{1}, payload)
	require.NoError(t, err)
	require.Equal(t, payload, reply)
}

func TestClearedBatchesAreRequestedAgain(t *testing.T) {
	f := newFixture()
	payload := codec.Encode(&BatchInventory{IDs: f.addBatches(t, 1, 2, 1)})
	f.StartVerifiers(startTime)
	f.Clear()
	f.verifyAll()
	require.Zero(t, f.CountTransactions())
	reply, err := f.CompareInventory(startTime, peer.ID{1}, payload)
	require.NoError(t, err)
	require.Equal(t, payload, reply)
}

func FuzzInventory(f *testing.F) { codectest.Fuzz(f, &BatchInventory{IDs: []protocol.Hash{{1}}}) }
