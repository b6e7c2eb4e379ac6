package crosscheck

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// maxScannedBlocks bounds the blocks that a start reads to find the newest slice of each other shard.
const maxScannedBlocks = 4096

// creditedHeaders holds, by source shard, the newest header that a finalized slice carried, or nil.
type creditedHeaders []*protocol.CertifiedHeader

// isEarlier compares the views of two certificates. A block that a restart ceremony has abandoned can have the greater height.
func isEarlier(first, second *protocol.CertifiedHeader) bool {
	return cmp.Or(cmp.Compare(first.Header.Epoch, second.Header.Epoch),
		cmp.Compare(first.Certificate.Vote.View, second.Certificate.Vote.View)) < 0
}

// pickHigher returns the header of the later view. Either may be nil.
func pickHigher(first, second *protocol.CertifiedHeader) *protocol.CertifiedHeader {
	if first == nil || (second != nil && isEarlier(first, second)) {
		return second
	}
	return first
}

func (h creditedHeaders) addSlices(added []protocol.Slice) {
	for index := range added {
		source := added[index].Source // A copy, so that the slice's entries are released.
		h[source.Header.Shard] = pickHigher(h[source.Header.Shard], &source)
	}
}

// findPendingHeader returns the newest header of source that an unfinalized block carries, or nil. Such a block counts, because
// it may be final with all its certificates lost.
func (c *Checker) findPendingHeader(source protocol.ShardID) *protocol.CertifiedHeader {
	headers := make(creditedHeaders, len(c.credited))
	for _, hash := range c.config.Chain.ListPendingHashes() {
		if block := c.config.Chain.GetPendingBlock(hash); block != nil {
			headers.addSlices(block.Body.Slices)
		}
	}
	return headers[source]
}

// loadCreditedHeaders reads the newest blocks off the loop, until it has a header of every shard that has sent a slice.
func (c *Checker) loadCreditedHeaders() {
	committed := c.config.Chain.GetCommitted()
	var missingShards []int
	for shard, channel := range committed.Channels {
		if channel.Inbox.Size > 0 || channel.Acknowledged > 0 {
			missingShards = append(missingShards, shard)
		}
	}
	if len(missingShards) == 0 {
		return
	}
	found, tipHeight := make(creditedHeaders, len(c.credited)), committed.Header.Height
	c.config.Executor.Go(func() {
		for height := tipHeight; len(missingShards) > 0 && height > 0 && tipHeight-height < maxScannedBlocks; height-- {
			block, err := c.config.Chain.ReadBlock(height)
			if err != nil {
				return // Older blocks are deleted or not backfilled, and other members respond too.
			}
			found.addSlices(block.Body.Slices)
			missingShards = slices.DeleteFunc(missingShards, func(shard int) bool { return found[shard] != nil })
		}
	}, func(time.Time) {
		for shard, header := range found {
			c.credited[shard] = pickHigher(c.credited[shard], header)
		}
	})
}
