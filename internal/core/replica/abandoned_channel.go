package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/crosscheck"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/protocol"
)

// abandonedChannel indexes what the abandoned branch has credited from one shard, beyond the kept branch.
type abandonedChannel struct {
	slices     []storedSlice // In ascending order.
	lastSource protocol.CertifiedHeader
	// nodes holds, by level, the perfect subtrees of the inbox that end after firstIndex. frontier is the whole inbox.
	nodes      [][]protocol.Hash
	firstIndex uint64
	frontier   protocol.Frontier
	isReading  bool
	retryAt    time.Time
}

// storedSlice locates a slice with entries or an epoch change.
type storedSlice struct {
	end    relay.Position
	height uint64
	index  int // In the block's body.
}

// addSlice takes the slices of the channel in their order.
func (c *abandonedChannel) addSlice(slice *protocol.Slice, height uint64, index int) error {
	if slice.FirstIndex > c.frontier.Size {
		return fmt.Errorf("block %d credits from index %d, expected at most %d", height, slice.FirstIndex, c.frontier.Size)
	}
	for _, leaf := range protocol.HashEach(slice.Entries[min(uint64(len(slice.Entries)), c.frontier.Size-slice.FirstIndex):]) {
		c.frontier.AppendSubtree(0, leaf, func(level uint8, _ uint64, node protocol.Hash) {
			if int(level) == len(c.nodes) {
				c.nodes = append(c.nodes, nil)
			}
			c.nodes[level] = append(c.nodes[level], node)
		})
	}
	if len(slice.Entries) > 0 || slice.NextDocument != nil {
		c.slices, c.lastSource = append(c.slices, storedSlice{relay.GetSliceEnd(slice), height, index}), slice.Source
	}
	return nil
}

// findSlice returns the first slice that ends after position, or nil.
func (c *abandonedChannel) findSlice(position relay.Position) *storedSlice {
	index, isFound := slices.BinarySearchFunc(c.slices, position, func(stored storedSlice, target relay.Position) int {
		return relay.ComparePositions(stored.end, target)
	})
	if isFound {
		index++
	}
	if index == len(c.slices) {
		return nil
	}
	return &c.slices[index]
}

// proveRemainder returns protocol.ProveRange from begin to the end of the outbox of proof. It takes the entries below the start of
// proof from the channel, and reports false if it lacks some. The result verifies only if those are the entries of the outbox.
func (c *abandonedChannel) proveRemainder(begin uint64, proof *crosscheck.OutboxProof) (_ protocol.Proof, isProved bool) {
	if begin >= proof.FirstIndex {
		return proof.Remainder, begin == proof.FirstIndex
	}
	if begin < c.firstIndex || proof.FirstIndex > c.frontier.Size {
		return nil, false
	}
	size, provedNodes := proof.Channel.Channel.Outbox.Size, map[[2]uint64]protocol.Hash{}
	for level, index := range protocol.CoverRange(proof.FirstIndex, size) {
		provedNodes[[2]uint64{uint64(level), index}] = proof.Remainder[len(provedNodes)]
	}
	var readNode protocol.NodeReader
	readNode = func(level uint8, index uint64) protocol.Hash {
		if (index+1)<<level <= proof.FirstIndex {
			return c.nodes[level][index-c.firstIndex>>level]
		}
		if node, isProved := provedNodes[[2]uint64{uint64(level), index}]; isProved {
			return node
		}
		return protocol.HashChildren(readNode(level-1, 2*index), readNode(level-1, 2*index+1))
	}
	return protocol.ProveRange(begin, size, readNode), true
}

// moveSlice returns the entries of stored that lie below the start of proof, under the header of proof.
func (c *abandonedChannel) moveSlice(stored *protocol.Slice, proof *crosscheck.OutboxProof) (_ protocol.Slice, isProved bool) {
	moved, end := proof.Slice, min(relay.GetSliceEnd(stored).Index, proof.FirstIndex)
	if stored.FirstIndex <= end {
		moved.FirstIndex, moved.Entries = stored.FirstIndex, stored.Entries[:end-stored.FirstIndex]
	}
	if end < proof.FirstIndex {
		moved.NextDocument = nil
	}
	moved.Remainder, isProved = c.proveRemainder(end, proof)
	return moved, isProved
}
