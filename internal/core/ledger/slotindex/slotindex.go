// Package slotindex finds a shard's lowest free slot for an authorization, and the slots that have expired.
//
// The index is a radix tree over the slots. Each node is the attachment of an account without a key, so the table's commitment,
// rollback, paging and checkpoints cover it, and a node that restarts reads no authorization.
package slotindex

import (
	"encoding/binary"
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

// findEarliest returns the lowest child with the earliest expiry. An expiry of 0 wraps around to the latest.
func (n *node) findEarliest() (earliest uint32) {
	lowest := uint64(n.getExpiry(0) - 1)
	for child := uint32(1); child < childCount; child++ {
		if expiry := uint64(n.getExpiry(child) - 1); expiry < lowest {
			earliest, lowest = child, expiry
		}
	}
	return earliest
}

// computeAddress returns the address of the node at level whose slots start with prefix. Finding a key for it needs a preimage.
func computeAddress(table *accounts.Table, level, prefix uint32) protocol.Address {
	address := protocol.Address{Shard: table.Shard}
	binary.LittleEndian.PutUint32(address.KeyHash[:], prefix<<3|level)
	copy(address.KeyHash[4:], nodeTag)
	return address
}

func readNode(table *accounts.Table, level, prefix uint32) *node {
	if attachment := table.ReadAttachment(new(computeAddress(table, level, prefix))); len(attachment) > 0 {
		return (*node)(attachment)
	}
	return &emptyNode
}

// FindFreeSlot returns the lowest slot that is not full.
func FindFreeSlot(table *accounts.Table) (slot uint32, isFound bool) {
	for level := rootLevel; level >= 0; level-- {
		mask := readNode(table, uint32(level), slot).getMask()
		if mask == fullMask {
			return 0, false
		}
		slot = slot<<childBits | uint32(bits.TrailingZeros32(^mask))
	}
	return slot, true
}

// FindExpiredSlot returns the lowest of the slots with the earliest expiry, if that is before blockTime.
func FindExpiredSlot(table *accounts.Table, blockTime protocol.Timestamp) (slot uint32, isFound bool) {
	for level := rootLevel; level >= 0; level-- {
		current := readNode(table, uint32(level), slot)
		child := current.findEarliest()
		if expiry := current.getExpiry(child); expiry == 0 || expiry >= blockTime {
			return 0, false
		}
		slot = slot<<childBits | child
	}
	return slot, true
}

// SetEntry records the state of slot in the executing block. It modifies only the nodes that change.
func SetEntry(table *accounts.Table, slot uint32, entry Entry) {
	for level := range uint32(rootLevel + 1) {
		prefix, child := slot>>(childBits*(level+1)), slot>>(childBits*level)%childCount
		if readNode(table, level, prefix).getEntry(child) == entry {
			return
		}
		attachment := table.ModifyAttachment(table.FindOrCreateAccount(new(computeAddress(table, level, prefix))))
		if len(*attachment) == 0 {
			*attachment = append(make([]byte, 0, nodeBytes), nodeTag...)[:nodeBytes]
		}
		modified := (*node)(*attachment)
		modified.setEntry(child, entry)
		entry = Entry{IsFull: modified.getMask() == fullMask, ExpiresAt: modified.getExpiry(modified.findEarliest())}
	}
}
