package crosscheck

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// A witness that lacks the closing header of the requester's epoch can only claim that a later epoch exists. The requester then
// asks all members of that witness's shard, and decides by their stake or by a certified cursor.

// claimsSuccessor reports whether the response shows a later epoch than the requested one, without the header that closes it.
func (m *message) claimsSuccessor() bool {
	if m.header != nil && m.header.Header.Epoch == m.epoch && m.header.Header.IsClosing() {
		return false
	}
	return (m.header != nil && m.header.Header.Epoch > m.epoch) || (m.cursor != nil && m.cursor.Channel.Channel.PeerEpoch > m.epoch)
}

// sumStake returns the stake of the members of shard that satisfy predicate, and that of all its members.
func (c *Checker) sumStake(shard protocol.ShardID, predicate func(peer.ID) bool) (stake, totalStake uint64) {
	return sumMemberStake(c.config.Directory.GetCommittee(shard), predicate)
}

func sumMemberStake(committee *protocol.Committee, predicate func(peer.ID) bool) (stake, totalStake uint64) {
	for index, id := range committee.Directory.NodeKeys {
		if predicate(id) {
			stake += committee.Document.Members[index].Stake
		}
	}
	return stake, committee.Document.SumStake()
}

// hasOpenClaim reports whether a member of shard claims a successor, and members with a third of its stake have not denied it.
func (c *Checker) hasOpenClaim(shard protocol.ShardID) bool {
	claims := c.query.successorClaims
	return c.query.claimingShards[shard] && !protocol.IntersectsQuorums(c.sumStake(shard, func(id peer.ID) bool {
		isClaimed, hasResponded := claims[id]
		return hasResponded && !isClaimed
	}))
}

// recordSuccessorClaim takes a requested response from a member of another shard.
func (c *Checker) recordSuccessorClaim(now time.Time, from peer.ID, shard protocol.ShardID, response *message) error {
	q, isClaimed := &c.query, response.claimsSuccessor()
	q.successorClaims[from] = isClaimed
	q.claimingShards[shard] = q.claimingShards[shard] || isClaimed
	if !q.claimingShards[shard] || q.isSuccessorProved {
		return nil
	}
	q.isSuccessorProved = protocol.IntersectsQuorums(c.sumStake(shard, func(id peer.ID) bool { return q.successorClaims[id] }))
	var err error
	if cursor := response.cursor; isClaimed && !q.isSuccessorProved && cursor != nil && cursor.Channel.Channel.PeerEpoch > q.epoch {
		q.isSuccessorProved, err = c.verifyCursor(shard, cursor, nil)
	}
	isOpen := false
	for index := range q.claimingShards {
		isOpen = isOpen || c.hasOpenClaim(protocol.ShardID(index))
	}
	c.config.ObserveSuccessor(now, isOpen, q.isSuccessorProved)
	return err
}
