package pool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each batch costs every member a message, so one faulty member must not be able to split a gateway's transactions into single ones.
func TestFloodOfFeedMessagesReleasesFewBatchesPerBlock(t *testing.T) {
	const blockCount, transactionsPerBlock = 10, 200
	f := newFixture(t)
	batchCount := 0
	for block := range blockCount {
		for index := range transactionsPerBlock {
			f.submitVerified(block*transactionsPerBlock+index, 1, 1)
			f.ObserveFeed(f.now)
			f.advanceTime(batchTimeout / transactionsPerBlock / 2)
		}
		batchCount += len(f.received)
		require.NotEmpty(t, f.commitBlock(2*transactionsPerBlock).Receipts)
		require.Empty(t, f.received)
	}
	require.LessOrEqual(t, batchCount, 4*blockCount)
}
