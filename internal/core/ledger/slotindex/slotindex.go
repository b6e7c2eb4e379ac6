// Package slotindex finds a shard's lowest free slot for an authorization, and the slots that have expired.
//
// The index is a radix tree over the slots. Each node is the attachment of an account without a key, so the table's commitment,
// rollback, paging and checkpoints cover it, and a node that restarts reads no authorization.
package slotindex

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/protocol"
)

const (
	childBits  = 5
	childCount = 1 << childBits
	rootLevel  = 5 // The children of level 0 are slots, of which there are 2^30.
	maskBytes  = childCount / 8
	nodeBytes  = 4 + maskBytes + 8*childCount
	fullMask   = 1<<childCount - 1
	cacheBits  = 12
	// nodeTag starts each node and its address.
	nodeTag = "NAI\x01"
)

// node is nodeTag, a bit for each child that has no free slot, and each child's earliest expiry, or 0 for none.
type node [nodeBytes]byte

var emptyNode node

func (n *node) getMask() uint32 { return binary.BigEndian.Uint32(n[len(nodeTag):]) }

func (n *node) getExpiry(child uint32) protocol.Timestamp {
	return protocol.Timestamp(binary.BigEndian.Uint64(n[len(nodeTag)+maskBytes+8*int(child):]))
}

// Entry is the state of a slot, or the summary of a subtree. The zero value is that of a free slot.
type Entry struct {
	IsFull    bool
	ExpiresAt protocol.Timestamp // Zero if nothing in it expires.
}

func (n *node) getEntry(child uint32) Entry {
	return Entry{IsFull: n.getMask()>>child&1 != 0, ExpiresAt: n.getExpiry(child)}
}

func (n *node) setEntry(child uint32, entry Entry) {
	mask := n.getMask() &^ (1 << child)
	if entry.IsFull {
		mask |= 1 << child
	}
	binary.BigEndian.PutUint32(n[len(nodeTag):], mask)
	binary.BigEndian.PutUint64(n[len(nodeTag)+maskBytes+8*int(child):], uint64(entry.ExpiresAt))
}

// summarize returns the entry of n in its parent. An expiry of 0 wraps around to the latest.
func (n *node) summarize() Entry {
	earliest := uint64(math.MaxUint64)
	for child := range uint32(childCount) {
		earliest = min(earliest, uint64(n.getExpiry(child)-1))
	}
	return Entry{IsFull: n.getMask() == fullMask, ExpiresAt: protocol.Timestamp(earliest + 1)}
}

// nodeKey is the level of a node in the lowest three bits, and above them the prefix of its slots.
type nodeKey uint32

func newNodeKey(level, prefix uint32) nodeKey { return nodeKey(prefix<<3 | level) }

// cachedNode points to the attachment of a node's record.
type cachedNode struct {
	node       *node
	round      uint64
	key        nodeKey
	isWritable bool
}

// Index caches the nodes that one round of a block has used, because finding a record costs more than updating its node.
type Index struct {
	table *accounts.Table
	round uint64
	cache [1 << cacheBits]cachedNode
}

// BeginRound must precede the first use in a block, and follow each accounts.Table.FinishEarlyRound.
func (x *Index) BeginRound(table *accounts.Table) { x.table, x.round = table, x.round+1 }

// computeAddress returns the address of a node. Finding a key for it needs a preimage.
func (x *Index) computeAddress(key nodeKey) *protocol.Address {
	address := &protocol.Address{Shard: x.table.Shard}
	binary.LittleEndian.PutUint32(address.KeyHash[:], uint32(key))
	copy(address.KeyHash[4:], nodeTag)
	return address
}

func (x *Index) loadNode(key nodeKey) *cachedNode {
	const fibonacciMultiplier = 2654435769
	cached := &x.cache[key*fibonacciMultiplier>>(32-cacheBits)]
	if cached.round != x.round || cached.key != key {
		*cached = cachedNode{node: &emptyNode, round: x.round, key: key}
		if attachment := x.table.ReadAttachment(x.computeAddress(key)); len(attachment) > 0 {
			cached.node = (*node)(attachment)
		}
	}
	return cached
}

func (x *Index) modifyNode(cached *cachedNode) *node {
	if !cached.isWritable {
		attachment := x.table.ModifyAttachment(x.table.FindOrCreateAccount(x.computeAddress(cached.key)))
		if len(*attachment) == 0 {
			*attachment = append(make([]byte, 0, nodeBytes), nodeTag...)[:nodeBytes]
		}
		cached.node, cached.isWritable = (*node)(*attachment), true
	}
	return cached.node
}

// FindFreeSlot returns the lowest slot that is not full.
func (x *Index) FindFreeSlot() (slot uint32, isFound bool) {
	for level := rootLevel; level >= 0; level-- {
		mask := x.loadNode(newNodeKey(uint32(level), slot)).node.getMask()
		if mask == fullMask {
			return 0, false
		}
		slot = slot<<childBits | uint32(bits.TrailingZeros32(^mask))
	}
	return slot, true
}

// FindExpiredSlot returns the lowest of the slots with the earliest expiry, if that is before blockTime.
func (x *Index) FindExpiredSlot(blockTime protocol.Timestamp) (slot uint32, isFound bool) {
	earliest := x.loadNode(newNodeKey(rootLevel, 0)).node.summarize().ExpiresAt
	if earliest == 0 || earliest >= blockTime {
		return 0, false
	}
	for level := rootLevel; level >= 0; level-- {
		current, child := x.loadNode(newNodeKey(uint32(level), slot)).node, uint32(0)
		for child < childCount-1 && current.getExpiry(child) != earliest {
			child++
		}
		slot = slot<<childBits | child
	}
	return slot, true
}

// SetEntry records the state of slot in the executing block. It modifies only the nodes that change.
func (x *Index) SetEntry(slot uint32, entry Entry) {
	for level := range uint32(rootLevel + 1) {
		cached, child := x.loadNode(newNodeKey(level, slot>>(childBits*(level+1)))), slot>>(childBits*level)%childCount
		if cached.node.getEntry(child) == entry {
			return
		}
		modified := x.modifyNode(cached)
		modified.setEntry(child, entry)
		entry = modified.summarize()
	}
}
