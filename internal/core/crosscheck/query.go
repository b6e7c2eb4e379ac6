package crosscheck

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// responsesPerShard is the number of another shard's members whose responses one validator awaits. Validators begin at
// different members, and pass on what they are shown, so a committee together hears from most of that shard.
const responsesPerShard = 2

// witnessQuery asks the followers and the other shards for the newest header of one epoch.
type witnessQuery struct {
	isStarted    bool
	epoch        uint64
	recipients   map[peer.ID]bool // Have been sent a request.
	responders   []peer.ID
	aheadSources []peer.ID // The responders that have shown a header above the tip.
	remoteCounts []int     // The number of responders, by shard.
	attemptCount int
	sendAt       time.Time
	cursors      []*Cursor // The highest verified one, by shard.
	// uncoveredShards holds, by member of another shard, the stalled shard whose cursor is older than that member's last response.
	uncoveredShards map[peer.ID]protocol.ShardID

	successorClaims   map[peer.ID]bool // By responder of another shard, the result of claimsSuccessor.
	claimingShards    []bool           // By shard, whether any member has claimed a successor.
	isSuccessorProved bool
}

// QueryWitnesses starts asking for the current epoch, unless it has, and reports whether every witness has responded. It is
// cheap to repeat. A witness that stays silent is asked again at growing intervals until the epoch ends.
func (c *Checker) QueryWitnesses() (isComplete bool) {
	q := &c.query
	if epoch := c.getDocument().Epoch; !q.isStarted || q.epoch != epoch {
		*q = witnessQuery{
			isStarted: true, epoch: epoch, remoteCounts: make([]int, len(c.credited)),
			cursors: make([]*Cursor, len(c.credited)), recipients: map[peer.ID]bool{}, uncoveredShards: map[peer.ID]protocol.ShardID{},
			successorClaims: map[peer.ID]bool{}, claimingShards: make([]bool, len(c.credited)),
		}
	}
	c.survey.isPolled = true
	return len(slices.DeleteFunc(c.listAwaitedPeers(), c.isBehindUpstreams)) == 0 && !c.hasAbsentTier(c.tickedAt)
}

// GetGatewayResponse reports whether this node has any follower, and whether one has responded to QueryWitnesses.
func (c *Checker) GetGatewayResponse() (isListed, hasResponded bool) {
	followers := c.config.Directory.ListFollowers()
	if len(c.config.OffsiteGateways) > 0 {
		followers = c.config.OffsiteGateways
	}
	return len(followers) > 0, slices.ContainsFunc(followers, func(id peer.ID) bool { return slices.Contains(c.query.responders, id) })
}

// HaveGatewaysResponded is the result of QueryWitnesses without the other shards.
func (c *Checker) HaveGatewaysResponded() bool {
	return !c.hasAbsentTier(c.tickedAt) && !slices.ContainsFunc(c.config.Directory.ListFollowers(), func(id peer.ID) bool {
		return !slices.Contains(c.query.responders, id) && !c.isBehindUpstreams(id)
	})
}

// listAwaitedPeers returns the recipients of the next attempt.
func (c *Checker) listAwaitedPeers() []peer.ID {
	q := &c.query
	hasResponded := func(id peer.ID) bool { return slices.Contains(q.responders, id) }
	awaited := slices.DeleteFunc(slices.Clone(c.config.Directory.ListFollowers()), hasResponded)
	selfIndex := max(0, slices.Index(c.config.Chain.GetCommitted().Committee.Directory.NodeKeys, c.config.Self))
	for index, responseCount := range q.remoteCounts {
		shard := protocol.ShardID(index)
		members := c.config.Directory.GetCommittee(shard).Directory.NodeKeys
		switch requiredCount := min(responsesPerShard, len(members)); {
		case shard == c.shard:
		case c.ownOrder != nil && (c.GetCursor(shard) == nil || c.needsLaterCursor(shard)):
			awaited = append(awaited, members...)
		case q.claimingShards[shard] && !q.isSuccessorProved: // The directory may verify a claimant's cursor by now.
			awaited = append(awaited, slices.DeleteFunc(slices.Clone(members), func(id peer.ID) bool {
				return hasResponded(id) && !q.successorClaims[id]
			})...)
		case c.ownOrder == nil && responseCount < requiredCount:
			for offset := range requiredCount {
				awaited = append(awaited, members[((selfIndex+q.attemptCount)*responsesPerShard+offset)%len(members)])
			}
		}
	}
	return awaited
}

func (c *Checker) tickQuery(now time.Time) time.Time {
	q := &c.query
	if !q.isStarted || q.epoch != c.getDocument().Epoch || c.evidence != nil {
		return time.Time{}
	}
	if now.Before(q.sendAt) {
		return q.sendAt
	}
	request := c.buildRequest()
	if c.ownOrder != nil {
		request.order = c.ownOrder.Order
	}
	for _, id := range c.listAwaitedPeers() {
		q.recipients[id] = true
		c.sendMessage(id, request)
	}
	if c.aheadHeader != nil { // A download can end early, as after a snapshot.
		for _, source := range q.aheadSources {
			c.config.ObserveHeader(now, c.aheadHeader, source)
		}
	}
	q.attemptCount++
	q.sendAt = now.Add(min(retry.MinTimeout*time.Duration(max(2, q.attemptCount-2)), retry.MaxTimeout))
	return q.sendAt
}

func (c *Checker) handleResponse(now time.Time, from peer.ID, shard protocol.ShardID, response *message) error {
	q, document := &c.query, c.getDocument()
	isAbandoned := shard != c.shard && response.header != nil && c.config.AbandonedBranch != nil &&
		c.config.AbandonedBranch.CheckHeaderHash(&response.header.Header) == nil
	if isAbandoned {
		response.header = nil
	}
	c.checkRestartProof(from, response)
	if c.compareHeader(from, response.header); c.isOfAbandonedEpoch(response.header) || c.isForeignNode(from) {
		response.header = nil
	}
	if response.epoch != document.Epoch {
		return nil
	}
	if shard == c.shard && response.surveyEntries != nil && c.survey.isActive(now) {
		if _, err := c.recordAheadHeader(now, from, response.header); err != nil {
			return err
		}
		c.recordSurveyResponse(now, from, response)
	}
	// Without the check of the recipients, two faulty members could end the wait of every validator.
	if !q.isStarted || q.epoch != document.Epoch || (shard != c.shard && !q.recipients[from]) {
		return nil
	}
	if shard != c.shard {
		if err := errors.Join(c.recordCursor(shard, response.cursor), c.recordSuccessorClaim(now, from, shard, response)); err != nil {
			return err
		}
	}
	if slices.Contains(q.responders, from) {
		return nil
	}
	if header := response.header; header != nil && header.Header.Epoch > document.Epoch {
		c.config.ObserveLaterCertificate(&header.Certificate)
	}
	isAhead, err := c.recordAheadHeader(now, from, response.header)
	if err != nil {
		return err
	}
	if isAhead && !slices.Contains(q.aheadSources, from) {
		q.aheadSources = append(q.aheadSources, from)
	}
	if hash := response.recordedOrderHash; shard != c.shard && c.ownOrder != nil && (hash == nil || *hash != c.ownOrder.hash) {
		return nil // It can still vote for a slice that this response does not show.
	}
	if (isAbandoned && !c.coversResponder(shard, response)) || !c.coversStalledPositions(from, shard, response) {
		return nil
	}
	q.responders = append(q.responders, from)
	q.remoteCounts[shard]++
	return nil
}

// recordAheadHeader verifies and reports shown, which may be nil, if it is of the current epoch and above the tip.
func (c *Checker) recordAheadHeader(now time.Time, source peer.ID, shown *protocol.CertifiedHeader) (isAhead bool, _ error) {
	document := c.getDocument()
	if shown == nil || shown.Header.Epoch != document.Epoch || shown.Header.Height <= c.config.Chain.GetCommitted().Header.Height {
		return false, nil
	}
	if c.aheadHeader != nil && c.aheadHeader.Header == shown.Header {
		shown = c.aheadHeader
	} else if err := shown.Verify(c.network, document); err != nil {
		return false, err
	}
	c.aheadHeader = pickHigher(c.aheadHeader, shown)
	c.config.ObserveHeader(now, shown, source)
	return true, nil
}
