package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// requiredReplicas is the number of successors that must store a retired node's blocks. One could lie or fail.
	requiredReplicas  = 2
	inventoryInterval = 200 * time.Millisecond
)

// handover finds out whether the blocks of a retired node are stored elsewhere. After a turnover, every
// member may have joined by snapshot, so that old blocks exist only on the disks of those that left.
type handover struct {
	successors []peer.ID // Nil unless this node has retired.
	height     uint64    // Of the tip at the time of retirement.
	replicas   []peer.ID // The successors that have reported all blocks up to height.
	cursor     int
	nextAt     time.Time
}

// SetSuccessors names the nodes that must store this node's blocks before it stops for good. Nil means
// that it has not retired. It is cheap to repeat, and reports whether this call started the handover.
func (s *Syncer) SetSuccessors(successors []peer.ID) (hasStarted bool) {
	if hasStarted = s.handover.successors == nil && successors != nil; hasStarted {
		s.handover = handover{height: s.getHeight()}
	}
	s.handover.successors = successors
	return hasStarted
}

// IsHistoryReplicated reports whether enough successors have reported that they store this node's blocks.
func (s *Syncer) IsHistoryReplicated() bool {
	h := &s.handover
	return len(h.successors) > 0 && len(h.replicas) >= min(requiredReplicas, len(h.successors))
}

func (s *Syncer) tickHandover(now time.Time) time.Time {
	h := &s.handover
	if len(h.successors) == 0 || s.IsHistoryReplicated() {
		return time.Time{}
	}
	if !now.Before(h.nextAt) {
		h.cursor, h.nextAt = (h.cursor+1)%len(h.successors), now.Add(inventoryInterval)
		s.sendMessage(h.successors[h.cursor], kindGetInventory, 0, nil)
	}
	return h.nextAt
}

// handleInventory offers the blocks that the sender lacks, or records that it lacks none.
func (s *Syncer) handleInventory(from peer.ID, height uint64, body []byte) error {
	var inventory chain.Inventory
	if err := codec.Decode(body, &inventory); err != nil {
		return err
	}
	if s.chain.CanFillGap(&inventory) && s.config.MayServe(from) {
		s.sendMessage(from, kindOffer, 0, nil)
	}
	h := &s.handover
	if height >= h.height && s.chain.IsCoveredBy(&inventory) && slices.Contains(h.successors, from) && !slices.Contains(h.replicas, from) {
		h.replicas = append(h.replicas, from)
	}
	return nil
}
