package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// branchRecord holds the final blocks of every branch of a run with profileReversion.
type branchRecord struct {
	blocks map[protocol.Hash]*ledger.Result
	// tips holds, by shard, the newest block. It is nil from a rollback until the shard has certified another.
	tips         []*ledger.Result
	rolledBackAt protocol.Timestamp
	absent       *host
	absentTip    protocol.Hash
	orders       [][]*ceremony.Order // By shard.
	// certifiedOrders holds, by shard, the order under which it has continued, or nil.
	certifiedOrders []*ceremony.Order
}

func newBranchRecord(shardCount int) *branchRecord {
	return &branchRecord{
		blocks: map[protocol.Hash]*ledger.Result{}, tips: make([]*ledger.Result, shardCount),
		orders: make([][]*ceremony.Order, shardCount), certifiedOrders: make([]*ceremony.Order, shardCount),
	}
}

func (b *branchRecord) hasContinued(s *shard) bool { return b.tips[s.id] != nil }

func (b *branchRecord) recordRollback(absent *host, restored []*host) {
	b.absent, b.absentTip = absent, absent.waitForReplica().Chain().GetCommitted().Hash
	b.rolledBackAt = protocol.NewTimestamp(absent.getTime().Add(500 * time.Millisecond)) // No process starts earlier.
	for _, h := range restored {
		b.tips[h.shard.id] = nil
	}
}

// mayHoldAbandonedBranch reports whether h can fetch reverted blocks from the absent node. It then reports a fork.
func (h *host) mayHoldAbandonedBranch() bool {
	b := h.shard.branches
	return b != nil && b.absent != nil && h.shard == b.absent.shard
}

// recordCommit checks that a shard certifies only one branch before its rollback, and one after it.
func (p *process) recordCommit(_ time.Time, results []*ledger.Result, certified *protocol.CertifiedHeader) {
	s, b := p.host.shard, p.host.shard.branches
	s.logEvent("%s commits height %d in epoch %d, view %d", p.host, certified.Header.Height, certified.Header.Epoch,
		certified.Certificate.Vote.View)
	for _, result := range results {
		if b.blocks[result.Version.Hash] != nil {
			continue
		}
		b.blocks[result.Version.Hash] = result
		switch header, tip := &result.Version.Header, b.tips[s.id]; {
		case tip != nil:
			s.checkFact(TagFinality, header.ParentHash == tip.Version.Hash, "%s commits a second block at height %d", p.host, header.Height)
		case header.Time < b.rolledBackAt:
			continue
		}
		b.tips[s.id] = result
	}
	if vote := &certified.Certificate.Vote; b.certifiedOrders[s.id] == nil {
		for _, order := range b.orders[s.id] {
			if order.Epoch == vote.Epoch && vote.View > order.Counter.GetView() {
				b.certifiedOrders[s.id] = order
			}
		}
	}
}

// listChain returns the blocks from height 1 to the tip of s.
func (b *branchRecord) listChain(s *shard) (chain []*ledger.Result) {
	for block := b.tips[s.id]; block != nil; block = b.blocks[block.Version.Header.ParentHash] {
		chain = append(chain, block)
	}
	slices.Reverse(chain)
	return chain
}

// checkBranches runs once the load has stopped. mayStall is indexed by shard.
func (w *world) checkBranches(mayStall []bool) {
	b := w.branches
	isDrained := func(source, destination *shard) bool {
		return source == destination || !b.hasContinued(source) || !b.hasContinued(destination) ||
			b.tips[source.id].Version.Channels[destination.id].Outbox == b.tips[destination.id].Version.Channels[source.id].Inbox
	}
	findBacklog := func(source *shard) bool {
		return slices.ContainsFunc(w.shards, func(destination *shard) bool { return !isDrained(source, destination) })
	}
	w.RunFor(time.Second)
	hasConverged := w.RunUntil(convergenceTimeout, func() bool { return !slices.ContainsFunc(w.shards, findBacklog) })
	for _, s := range w.shards {
		if b.hasContinued(s) {
			s.checkAbsentTip()
			s.checkCreditsHaveDebits()
		}
	}
	for _, s := range w.shards {
		isCertifying := b.hasContinued(s) && startTime.Add(w.Now()).Sub(b.tips[s.id].Version.Header.Time.Time()) < certificationLimit
		w.checkFact(TagLiveness, isCertifying || (mayStall[s.id] && !b.hasContinued(s)), "shard %d does not certify: %v",
			s.id, s.validators[0].waitForReplica().ListConditions(s.validators[0].getTime()))
	}
	w.checkFact(TagLiveness, hasConverged, "a debited transfer is not credited %s after the load has stopped", convergenceTimeout)
}

// checkAbsentTip checks that s has kept the blocks of its absent node, unless its order names that node.
func (s *shard) checkAbsentTip() {
	b := s.branches
	if b.absent.shard != s || slices.Contains(b.listChain(s), b.blocks[b.absentTip]) {
		return
	}
	s.countEvent("reverted final block")
	order := b.certifiedOrders[s.id]
	s.checkFact(TagFinality, order != nil && slices.Contains(order.LostNodes, b.absent.id),
		"shard %d has reverted a block of %s, which no order names as lost", s.id, b.absent)
}

// checkCreditsHaveDebits checks that no shard that has continued rests on a credit whose debit source has reverted. That includes
// the blocks from which it has credited transfers, since those may spend such a credit.
func (s *shard) checkCreditsHaveDebits() {
	b := s.branches
	for _, destination := range s.shards {
		var outbox protocol.Frontier
		prefixes := map[protocol.Tree]bool{{}: true}
		for _, block := range b.listChain(s) {
			for _, leaf := range block.OutboxLeaves[destination.id] {
				outbox.AppendLeaf(leaf)
				prefixes[outbox.ComputeTree()] = true
			}
		}
		checkBlock := func(block *ledger.Result) {
			if header := &block.Version.Header; header.Shard == destination.id {
				s.checkFact(TagExactlyOnce, prefixes[block.Version.Channels[s.id].Inbox],
					"block %d of shard %d is in use, and credits a transfer that shard %d has reverted", header.Height, header.Shard, s.id)
			}
		}
		for _, user := range s.shards {
			for _, block := range b.listChain(user) {
				checkBlock(block)
				for _, slice := range block.Block.Body.Slices {
					if len(slice.Entries) > 0 {
						checkBlock(b.blocks[slice.Source.Certificate.Vote.HeaderHash])
					}
				}
			}
		}
	}
}
