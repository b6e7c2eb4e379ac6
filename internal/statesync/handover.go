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
	refusers   []peer.ID // The successors that have reported that they no longer serve this node.
	cursor     int
	nextAt     time.Time
}

// InventoryReport is the body of KindInventory.
type InventoryReport struct {
	chain.Inventory
	IsReceiverServed bool // The receiver may read the sender's chain.
}

func (r *InventoryReport) Code(c *codec.Codec) {
	r.Inventory.Code(c)
	c.Bool(&r.IsReceiverServed)
}

func (s *Syncer) sendInventory(to peer.ID) {
	s.sendMessage(to, KindInventory, 0, &InventoryReport{*s.chain.GetInventory(), s.config.MayServe(to)})
}

// SetSuccessors names the nodes that must store this node's blocks before it stops for good. Nil means
// that it has not retired. It is cheap to repeat.
func (s *Syncer) SetSuccessors(successors []peer.ID) {
	if s.handover.successors == nil && successors != nil {
		s.handover = handover{height: s.getHeight()}
	}
	s.handover.successors = successors
}

func (h *handover) hasEnoughReports(reporters []peer.ID) bool {
	return len(h.successors) > 0 && len(reporters) >= min(requiredReplicas, len(h.successors))
}

// IsHistoryReplicated reports whether enough successors have reported that they store this node's blocks.
func (s *Syncer) IsHistoryReplicated() bool { return s.handover.hasEnoughReports(s.handover.replicas) }

// IsRefusedBySuccessors reports whether enough successors have reported that they no longer serve this node.
// They serve every candidate, so this node has not registered again since its tip.
func (s *Syncer) IsRefusedBySuccessors() bool {
	return s.handover.hasEnoughReports(s.handover.refusers)
}

func (s *Syncer) tickHandover(now time.Time) time.Time {
	h := &s.handover
	if len(h.successors) == 0 || s.IsHistoryReplicated() {
		return time.Time{}
	}
	if !now.Before(h.nextAt) {
		h.cursor, h.nextAt = (h.cursor+1)%len(h.successors), now.Add(inventoryInterval)
		s.sendMessage(h.successors[h.cursor], KindGetInventory, 0, nil)
	}
	return h.nextAt
}

// needsOffer reports whether to send the inventory to a follower at followerHeight: either the backfill is
// failing, or the follower has newer blocks, which no source has supplied.
func (s *Syncer) needsOffer(now time.Time, followerHeight uint64) bool {
	isStuck := !s.download.isBusy && now.Sub(s.follower.progressAt) > memberQuietPeriod
	return s.backfill.failureCount > 0 || (isStuck && followerHeight > s.getHeight())
}

func (s *Syncer) handleBlocksOffer(now time.Time, from peer.ID, height uint64) {
	if height > s.getHeight() && s.config.MayServe(from) {
		s.recordClaim(now, from, height)
	}
}

// handleInventory offers the blocks that the sender lacks, or records that it lacks none.
func (s *Syncer) handleInventory(from peer.ID, height uint64, body []byte) error {
	var report InventoryReport
	if err := codec.Decode(body, &report); err != nil {
		return err
	}
	if s.config.MayServe(from) {
		if height < s.getHeight() {
			s.sendMessage(from, KindOfferBlocks, 0, nil)
		}
		if s.chain.CanFillGap(&report.Inventory) {
			s.sendMessage(from, KindOfferBackfill, 0, nil)
		}
	}
	h := &s.handover
	if height < h.height || !slices.Contains(h.successors, from) {
		return nil
	}
	if s.chain.IsCoveredBy(&report.Inventory) && !slices.Contains(h.replicas, from) {
		h.replicas = append(h.replicas, from)
	}
	if !report.IsReceiverServed && !slices.Contains(h.refusers, from) {
		h.refusers = append(h.refusers, from)
	}
	return nil
}
