package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (f *fixture) addInlineBatch(t *testing.T, gateway byte, transactionCount int) *Batch {
	f.lastSalt++
	batch := &Batch{Salt: f.lastSalt, Transactions: slices.Repeat([]*protocol.Transaction{validTransfer}, transactionCount), IsInline: true}
	require.NoError(t, f.Add(startTime, peer.ID{gateway}, codec.Encode(batch)))
	return batch
}

func TestInlineBatchIsOverdueAtEveryMemberButTheLeader(t *testing.T) {
	leader, member := newFixture(), newFixture()
	leader.SetLeading(true)
	leader.addInlineBatch(t, 1, 1)
	member.addInlineBatch(t, 1, 1)
	require.Equal(t, startTime, leader.GetWaitingSince(startTime))
	require.Equal(t, startTime.Add(-ListingDelay), member.GetWaitingSince(startTime))
	for _, f := range []*fixture{leader, member} {
		f.Tick(startTime)
		f.executor.RunAll(startTime)
		require.Len(t, f.selectBatches(MaxBatchCost), 1, "it is verified at once")
	}
}

func TestProposalCarriesEachGatewaysInlineBatchesUpToTheLimit(t *testing.T) {
	leader, member := newFixture(), newFixture()
	leader.SetLeading(true)
	var floodSize int
	for range 10 {
		floodSize = leader.addInlineBatch(t, 1, 100).ComputeSize()
	}
	honestID, broadcastID := leader.addInlineBatch(t, 2, 1).ComputeID(), leader.addBatches(t, 3, 1, 1)[0]
	leader.verifyAll()
	ids := leader.selectBatches(MaxProposalCost)
	payloads := leader.EncodeInlineBatches(ids)
	require.Len(t, payloads, 1+MaxInlineBytes/floodSize)
	for _, payload := range payloads {
		require.NoError(t, member.AddFetched(startTime, peer.ID{9}, payload, func(protocol.Hash) bool { return true }))
	}
	require.Contains(t, member.entries, honestID)
	require.NotContains(t, member.entries, broadcastID)
}

// The leader uploads each inline batch to every member. ServeBatch ends that for a batch that pays no fees only if members fetch it.
func TestLeaderStopsUploadingInlineBatchesThatPayNoFees(t *testing.T) {
	const blockCount = 100
	leader, uploadedBytes := newFixture(), 0
	leader.SetLeading(true)
	for block := range blockCount {
		now := startTime.Add(time.Duration(block) * 10 * time.Millisecond)
		leader.addInlineBatch(t, 1, 250)
		leader.verifyAll()
		ids := leader.Select(now, map[protocol.Hash]bool{}, MaxProposalCost)
		for _, payload := range leader.EncodeInlineBatches(ids) {
			uploadedBytes += len(payload)
		}
		leader.RecordOwnBlock(&protocol.Body{BatchIDs: ids}) // Execution has skipped every transaction.
		leader.Consume(now, ids)
	}
	require.Less(t, uploadedBytes, 8*MaxInlineBytes, "bytes to each member in one second")

	broadcast := &Batch{Transactions: []*protocol.Transaction{validTransfer}}
	require.NoError(t, leader.Add(startTime.Add(time.Second), peer.ID{1}, codec.Encode(broadcast)))
	require.Equal(t, 1, leader.CountTransactions(), "the gateway is not ignored")
}
