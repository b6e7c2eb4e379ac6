package statesync

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol/codec"
)

// storeSlowly lets the jobs of joiner run only in every period'th step, until it has the tip. It returns the number of steps in which a
// request was prefetched, and in which its response waited.
func (c *cluster) storeSlowly(joiner *testNode, period int) (prefetchCount, earlyCount int) {
	stepCount := 0
	c.runUntil(10*time.Second, func() bool {
		stepCount++
		joiner.areJobsPaused, joiner.tickAt = true, c.now
		if stepCount%period == 0 {
			joiner.Executor.RunNext(c.now)
		}
		if joiner.snapshot.isPrefetching {
			prefetchCount++
		}
		if joiner.snapshot.early != nil {
			earlyCount++
		}
		return joiner.GetHeight() == c.getTipHeight()
	})
	return prefetchCount, earlyCount
}

func TestNextChunkIsRequestedWhileOneIsStored(t *testing.T) {
	for _, period := range []int{1, 5} {
		c := newClusterWithAccounts(t, 1, 1, 30_000)
		c.appendBlocks(20)
		joiner := c.addNode(Config{MaxCatchUpBytes: 1})
		joiner.snapshot.offers = listIDs(c.sources...)
		requestedIndexes := map[uint64]bool{}
		c.filterMessage = func(message *peertest.Message, header Envelope) bool {
			var request chain.PartRequest
			if header.Kind == KindGetParts && codec.Decode(message.Payload[envelopeBytes:], &request) == nil &&
				request.Kind == chain.PartChunk {
				require.False(t, requestedIndexes[request.Index], "chunk %d is requested twice", request.Index)
				requestedIndexes[request.Index] = true
			}
			return header.Kind != KindGetBlocks
		}
		prefetchCount, earlyCount := c.storeSlowly(joiner, period)
		require.NotEmpty(t, joiner.ListGaps(), "it has installed a snapshot")
		require.Greater(t, len(requestedIndexes), 4)
		require.Equal(t, period > 1, prefetchCount > 0 && earlyCount > 0)
	}
}

func TestInvalidChunkDiscardsThePrefetchedResponse(t *testing.T) {
	c := newClusterWithAccounts(t, 2, 1, 30_000)
	c.appendBlocks(20)
	joiner, isAltered := c.addNode(Config{MaxCatchUpBytes: 1}), false
	joiner.snapshot.offers = listIDs(c.sources...)
	c.filterMessage = func(message *peertest.Message, header Envelope) bool {
		if d := &joiner.snapshot; !isAltered && header.Kind == KindData && d.isPrefetching && header.RequestID == d.requestID {
			message.Payload, isAltered = slices.Clone(message.Payload), true
			message.Payload[len(message.Payload)-1] ^= 1
		}
		return header.Kind != KindGetBlocks
	}
	c.storeSlowly(joiner, 5)
	require.True(t, isAltered)
	require.Equal(t, 1, strings.Count(joiner.log.String(), "downloading a snapshot"))
	require.NotEmpty(t, joiner.ListGaps(), "it has installed a snapshot")
	require.Equal(t, c.sources[0].GetCommitted().Hash, joiner.GetCommitted().Hash)
}
