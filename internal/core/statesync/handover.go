package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// minReporters is the number of successors that must report even if fewer hold a third of the stake. One could fail.
const minReporters = 2

// handover finds out whether the blocks of a retired node are stored elsewhere. After a turnover, every
// member may have joined by snapshot, so that old blocks exist only on the disks of those that left.
type handover struct {
	successors *protocol.Committee // Nil unless this node has retired.
	height     uint64              // The height of the tip at the time of retirement.
	requestID  uint64              // Distinguishes responses from reports that were sent before the retirement.
	replicas   []peer.ID           // The successors that have reported all blocks up to height.
	refusers   []peer.ID           // The successors that have reported that they no longer serve this node.
	nextAt     time.Time
}

// InventoryReport is the body of KindInventory.
type InventoryReport struct {
	blockstore.Inventory
	IsReceiverServed bool // The receiver may read the sender's chain.
}

// Code implements codec.Value.
func (r *InventoryReport) Code(c *codec.Codec) {
	r.Inventory.Code(c)
	c.Bool(&r.IsReceiverServed)
}

func (s *Syncer) sendInventory(to peer.ID, requestID uint64) {
	s.sendMessage(to, KindInventory, requestID, &InventoryReport{*s.chain.GetInventory(), s.config.MayServe(to)})
}

// SetSuccessors names the committee that must store this node's blocks before it stops for good. Nil means
// that it has not retired. It is cheap to repeat.
func (s *Syncer) SetSuccessors(successors *protocol.Committee) {
	if s.handover.successors == nil && successors != nil {
		s.handover = handover{height: s.getHeight(), requestID: s.config.Random.Uint64()}
	}
	s.handover.successors = successors
}

// includesHonestMember reports whether reporters hold more than a third of the successors' stake.
func (h *handover) includesHonestMember(reporters []peer.ID) bool {
	if h.successors == nil {
		return false
	}
	var reportedStake, totalStake uint64
	reporterCount, members := 0, h.successors.Document.Members
	for index, id := range h.successors.Directory.NodeKeys {
		totalStake += members[index].Stake
		if slices.Contains(reporters, id) {
			reportedStake += members[index].Stake
			reporterCount++
		}
	}
	return reporterCount >= min(minReporters, len(members)) && reportedStake > totalStake/3
}

// IsHistoryReplicated reports whether enough successors have reported that they store this node's blocks.
func (s *Syncer) IsHistoryReplicated() bool {
	return s.handover.includesHonestMember(s.handover.replicas)
}

// IsRefusedBySuccessors reports whether enough successors have reported that they no longer serve this node.
// They serve every candidate, so this node has not registered again since its tip.
func (s *Syncer) IsRefusedBySuccessors() bool {
	return s.handover.includesHonestMember(s.handover.refusers)
}

func (s *Syncer) tickHandover(now time.Time) time.Time {
	h := &s.handover
	// A refusal can follow the replication, and a validator that has fallen behind erases its key only after it.
	if h.successors == nil || (s.IsHistoryReplicated() && s.IsRefusedBySuccessors()) {
		return time.Time{}
	}
	if !now.Before(h.nextAt) {
		h.nextAt = now.Add(statusInterval)
		for _, successor := range h.successors.Directory.NodeKeys {
			s.sendMessage(successor, KindGetInventory, h.requestID, nil)
		}
	}
	return h.nextAt
}

// needsOffer reports whether to send the inventory to a follower at followerHeight: either the backfill is
// failing, or the follower has newer blocks, which no source has supplied.
func (s *Syncer) needsOffer(now time.Time, followerHeight uint64) bool {
	isStuck := now.Sub(s.follower.progressAt) > statusInterval
	return s.backfill.isFailing || (isStuck && followerHeight > s.getHeight())
}

func (s *Syncer) handleOffer(now time.Time, from peer.ID, header Envelope) {
	switch {
	case header.Kind == KindOfferBackfill && len(s.chain.ListGaps()) > 0:
		s.backfill.recordOffer(from)
	case header.Kind == KindOfferBlocks && s.config.MayServe(from):
		s.recordClaim(from, header.Height, now.Add(claimGracePeriod))
	}
}

// handleInventory offers the blocks that the sender lacks, or records that it lacks none.
func (s *Syncer) handleInventory(now time.Time, from peer.ID, header Envelope, body []byte) error {
	var report InventoryReport
	if err := codec.Decode(body, &report); err != nil {
		return err
	}
	if s.config.MayServe(from) {
		if header.Height < s.getHeight() {
			s.sendMessage(from, KindOfferBlocks, 0, nil)
		}
		if s.chain.CanFillGap(&report.Inventory) {
			s.sendMessage(from, KindOfferBackfill, 0, nil)
		}
	}
	h := &s.handover
	if h.successors == nil || header.RequestID != h.requestID || header.Height < h.height {
		return nil
	}
	if s.chain.HaveBlocksExpired(now, report.FirstHeight) { // This node would not keep them either.
		report.FirstHeight = 0
	}
	if s.chain.IsCoveredBy(&report.Inventory) && !slices.Contains(h.replicas, from) {
		h.replicas = append(h.replicas, from)
	}
	if !report.IsReceiverServed && !slices.Contains(h.refusers, from) {
		h.refusers = append(h.refusers, from)
	}
	return nil
}
