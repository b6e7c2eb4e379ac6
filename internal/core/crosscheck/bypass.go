package crosscheck

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// A node outside the committee cannot tell whether an order of its shard is certified until the first new block. So it commits no
// block of a view that the order skips until its sources have bypassed the order: members with a third of the stake, who then do not
// sign it, or an upstream that follows the same rule.

// bypassCheck is the progress of the question whether the sources have bypassed an order.
type bypassCheck struct {
	isBypassNeeded, isBypassShown bool
	bypassRequestAt               time.Time
	bypassers                     []peer.ID
}

func (r *orderRecord) skipsView(epoch, view uint64) bool {
	return epoch == r.Epoch && r.BlockView < view && view < r.view
}

// abandonsVote reports whether the order, if it takes effect, reverts the block of vote. Later epochs then begin with its view.
func (r *orderRecord) abandonsVote(vote *protocol.Vote) bool {
	return (r.skipsView(vote.Epoch, vote.View) && vote.HeaderHash != r.BlockHash) || (vote.Epoch > r.Epoch && vote.View < r.view)
}

// MayBeAbandoned reports whether this node must not yet commit the block of vote. A node outside the committee then asks its sources.
// A member's engine decides for the order's own epoch.
func (c *Checker) MayBeAbandoned(vote *protocol.Vote) bool {
	record := c.findNewestOwnOrder(func(*orderRecord) bool { return true })
	if record != nil && c.isOwnMember(c.config.Self) {
		return c.findNewestOwnOrder(func(record *orderRecord) bool {
			return vote.Epoch > record.Epoch && record.abandonsVote(vote) && c.refusesSkippedViews(record)
		}) != nil
	}
	if record == nil || record.isBypassShown || !record.abandonsVote(vote) {
		return false
	}
	record.isBypassNeeded = true
	return true
}

func (c *Checker) tickBypassCheck(now time.Time) (next time.Time) {
	for _, record := range c.orders {
		if !record.isBypassNeeded {
			continue
		}
		if !now.Before(record.bypassRequestAt) {
			record.isBypassNeeded, record.bypassRequestAt = false, now.Add(retry.MinTimeout)
			for _, id := range c.config.ListSources() {
				c.sendMessage(id, &message{isRequest: true, order: record.Order, isRevocationRequest: true, affectedShard: c.shard})
			}
		}
		next = peer.PickEarliest(next, record.bypassRequestAt)
	}
	return next
}

// serveBypass responds if this node holds a finalization that record skips. A node that the order names as lost
// held those before the order, so it responds only once the shard has continued.
func (c *Checker) serveBypass(requester peer.ID, record *orderRecord) {
	response := &message{revokedOrderHash: &record.hash, affectedShard: c.shard}
	if record.Shard != c.shard {
		return
	}
	if slices.Contains(record.LostNodes, c.config.Self) && !record.isRevoked() && !c.isOwnMember(c.config.Self) {
		return
	}
	isBypassed := record.isRevoked() || (c.isOwnMember(c.config.Self) && record.skipsView(c.config.GetFinalizedVote()))
	c.runForPeer(requester, func() {
		if isBypassed || record.isBypassedBy(c.readLastHeader(record.Epoch)) {
			c.sendMessage(requester, response)
		}
	}, func() {})
}

func (c *Checker) recordBypass(from peer.ID, orderHash protocol.Hash) {
	record := c.findOrder(orderHash)
	if record == nil || slices.Contains(record.bypassers, from) || !slices.Contains(c.config.ListSources(), from) {
		return
	}
	record.bypassers = append(record.bypassers, from)
	_, isMember := c.config.Directory.FindShard(from)
	record.isBypassShown = record.isBypassShown || !isMember ||
		protocol.IntersectsQuorums(c.sumStake(c.shard, func(id peer.ID) bool { return slices.Contains(record.bypassers, id) }))
}
