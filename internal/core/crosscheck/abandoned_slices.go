package crosscheck

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// A shard restarts only after a quorum of every other shard has recorded its order. Those validators vote for no slice from before
// the order's view. If the shard resumes without the order, a quorum of its members revokes the record.
//
// The order also reverts the credits of its abandoned transfers, which a lost node of one of its StalledShards may hold. So the
// slices of such a shard are refused too, until a quorum of its members shows that it has executed the order. A view above the order's
// suffices only once this shard has credited one, because the lost blocks can follow a ceremony that the order's writer did not know.

// revocation is the progress of the check whether an order has abandoned any block of one shard.
type revocation struct {
	needsCheck bool // A slice was refused since the last requests.
	revokers   []peer.ID
	isProved   bool
}

// isRevoked reports whether the order can no longer take effect.
func (r *orderRecord) isRevoked() bool { return r.revocations[r.Shard].isProved }

// precedesRestart reports whether source is of the order's shard, not before its epoch, and older than its view. Once the order has
// taken effect, every later epoch begins with that view. A shard that has bypassed it stays below, which only a revocation shows.
func (r *orderRecord) precedesRestart(source *protocol.CertifiedHeader) bool {
	vote := &source.Certificate.Vote
	return vote.Shard == r.Shard && vote.Epoch >= r.Epoch && vote.View < r.view
}

// matchOrders reports whether predicate holds for an order that affects shard, and that shard has not revoked. It then asks for that.
func (c *Checker) matchOrders(shard protocol.ShardID, predicate func(*orderRecord) bool) (isMatched bool) {
	for _, record := range c.orders {
		check := record.revocations[shard]
		if check != nil && shard != c.shard && !check.isProved && !record.isRevoked() && predicate(record) {
			check.needsCheck, isMatched = true, true
		}
	}
	return isMatched
}

// IsAbandoned reports whether a recorded restart order may abandon the block of source. That includes the ancestors of the order's
// block, which look like the blocks of a fork, and a block for which IsBranchUnconfirmed holds.
func (c *Checker) IsAbandoned(source *protocol.CertifiedHeader) bool {
	vote := &source.Certificate.Vote
	return c.matchOrders(vote.Shard, func(record *orderRecord) bool {
		return (record.precedesRestart(source) && vote.HeaderHash != record.BlockHash) ||
			(vote.Shard != record.Shard && min(vote.View, getViewPosition(c.credited[vote.Shard]).view) < record.view)
	}) || c.IsBranchUnconfirmed(source)
}

// isReverted reports whether a recorded restart order, unless it is revoked, reverts the block of source.
func (c *Checker) isReverted(source *protocol.CertifiedHeader) bool {
	vote := &source.Certificate.Vote
	return c.matchOrders(vote.Shard, func(record *orderRecord) bool { return record.Shard == vote.Shard && record.abandonsVote(vote) })
}

// isClosingAbandoned reports whether a recorded order reverts the epoch change of closing, which this node's chain has not accepted.
func (c *Checker) isClosingAbandoned(closing *protocol.CertifiedHeader) bool {
	header := &closing.Header
	return c.config.Chain.GetCommitted().PeerDocuments[header.Shard].Epoch <= header.Epoch &&
		slices.ContainsFunc(c.orders, func(record *orderRecord) bool {
			isAbandoned := record.precedesRestart(closing) && closing.Certificate.Vote.HeaderHash != record.BlockHash && !record.isRevoked()
			if isAbandoned && header.Shard != c.shard {
				record.revocations[header.Shard].needsCheck = true
			}
			return isAbandoned
		})
}

// discardSlices drops the buffered slices of a shard that order affects.
func (c *Checker) discardSlices(now time.Time, shard protocol.ShardID, order *ceremony.Order) {
	if shard == c.shard || c.config.DiscardSlices == nil {
		return
	}
	// A buffered header still proves a final block to the ceremony.
	if buffered := c.config.GetBufferedHeader(shard); buffered != nil && (shard != order.Shard || buffered.Header.Epoch == order.Epoch) {
		c.discarded[shard] = pickHigher(c.discarded[shard], new(*buffered))
	}
	c.config.DiscardSlices(now, shard)
}

func (c *Checker) requestRevocations() {
	for _, record := range c.orders {
		for _, shard := range record.listAffectedShards() {
			if check := record.revocations[shard]; check.needsCheck {
				check.needsCheck = false
				for _, id := range c.listRespondents(shard) {
					c.sendMessage(id, &message{isRequest: true, order: record.Order, isRevocationRequest: true, affectedShard: shard})
				}
			}
		}
	}
}

// readLastHeader returns the newest final header of epoch or an earlier one, or nil. It runs off the loop.
func (c *Checker) readLastHeader(epoch uint64) *protocol.CertifiedHeader {
	tip := c.config.Chain.Tip()
	if tip == nil || tip.Header.Epoch <= epoch {
		return tip
	}
	if change, err := c.config.Chain.ReadEpochChange(epoch); err == nil {
		return &change.Closing
	}
	return nil
}

// isBypassedBy reports whether last, which may be nil, finalizes a view that the order skips, or closes its epoch earlier.
func (r *orderRecord) isBypassedBy(last *protocol.CertifiedHeader) bool {
	if last == nil {
		return false
	}
	vote := &last.Certificate.Vote
	return vote.Epoch == r.Epoch && vote.View < r.view && (vote.View > r.BlockView || last.Header.IsClosing())
}

// isOutlivedBy reports whether header, which may be nil, is of a later epoch and below the order's view. Its branch has bypassed the
// order, or has used it before version 4, when every epoch began with view 1.
func (r *orderRecord) isOutlivedBy(header *protocol.CertifiedHeader) bool {
	return header != nil && header.Header.Epoch > r.Epoch && r.precedesRestart(header)
}

// serveRevocation responds if this shard has bypassed its own order, or has continued after another shard's.
func (c *Checker) serveRevocation(requester peer.ID, order *ceremony.Order) {
	if !c.isOwnNetwork(order) {
		return
	}
	record := cmp.Or(c.findOrder(protocol.HashValue(&order.Content)), newOrderRecord(order))
	hasContinued := (order.Shard != c.shard && c.hasExecuted(record)) || (order.Shard == c.shard && record.isRevoked())
	isOutlived := record.isOutlivedBy(c.config.Chain.Tip())
	c.runForPeer(requester, func() {
		// The tip is no longer below the order's view once the shard has adopted that view.
		if hasContinued || isOutlived || (order.Shard == c.shard &&
			(record.isBypassedBy(c.readLastHeader(order.Epoch)) || record.isOutlivedBy(c.readLastHeader(order.Epoch+1)))) {
			c.sendMessage(requester, &message{revokedOrderHash: &record.hash})
		}
	}, func() {})
}

// passOnRevocation responds to a node of this shard if record, which may be nil, abandons no block of shard.
func (c *Checker) passOnRevocation(requester peer.ID, record *orderRecord, shard protocol.ShardID) {
	if record != nil && record.revocations[shard] != nil && (record.revocations[shard].isProved || record.isRevoked()) {
		c.sendMessage(requester, &message{revokedOrderHash: &record.hash, affectedShard: shard})
	}
}

// listRespondents returns the nodes whose statements about shard count for isAttested.
func (c *Checker) listRespondents(shard protocol.ShardID) []peer.ID {
	ownMembers := c.config.Chain.GetCommitted().Committee.Directory.NodeKeys
	return slices.Concat(c.config.Directory.GetCommittee(shard).Directory.NodeKeys, ownMembers)
}

// isAttested reports whether a quorum of shard has made a statement, or a third of this shard's stake has passed it on. Members that
// disagree would otherwise reject each other's proposals for as long as shard lacks its quorum.
func (c *Checker) isAttested(shard protocol.ShardID, hasStated func(peer.ID) bool) bool {
	return protocol.IsQuorum(c.sumStake(shard, hasStated)) ||
		protocol.IntersectsQuorums(sumMemberStake(c.config.Chain.GetCommitted().Committee, hasStated))
}

func (c *Checker) handleRevocation(from peer.ID, shard protocol.ShardID, response *message) {
	if shard == c.shard {
		shard = response.affectedShard
	}
	record := c.findOrder(*response.revokedOrderHash)
	if record == nil || shard == c.shard {
		return
	}
	if check := record.revocations[shard]; check != nil && !slices.Contains(check.revokers, from) {
		check.revokers = append(check.revokers, from)
		check.isProved = check.isProved || c.isAttested(shard, func(id peer.ID) bool { return slices.Contains(check.revokers, id) })
	}
}
