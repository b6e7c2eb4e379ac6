package discovery

import (
	"maps"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 5 * time.Second
	// maxIncompletePollInterval applies while something is missing, because a handoff may be waiting for it.
	maxIncompletePollInterval = time.Second
	// overdueDelay is the time after the end of an epoch within which a push normally delivers its change.
	overdueDelay     = 700 * time.Millisecond
	referralInterval = 500 * time.Millisecond
	// reversePollInterval limits requests to peers whose message brought no update but showed that they are ahead.
	reversePollInterval = time.Second
	// silenceWarningInterval spaces the warnings of a node that lacks something and has heard from no peer since its start.
	silenceWarningInterval = 10 * time.Second
	// followerPollPeriod is the number of polls per poll of a follower, which may have lost its cache and all its seeds.
	followerPollPeriod = 3
	// remotePollPeriod is the number of polls per poll that leaves the shard while nothing is missing.
	remotePollPeriod        = 12
	maxRecentTargets        = 64
	maxOverdueCheckInterval = time.Hour
)

// poller schedules requests with exponential back-off.
type poller struct {
	interval       time.Duration
	lastPollAt     time.Time
	pollCount      int
	nextOverdueAt  time.Time // When another shard becomes overdue. Zero if it must be computed again.
	nextReferralAt time.Time
	nextReverseAt  map[peer.ID]time.Time // By source.
	warnAt         time.Time             // When to report that no peer has responded. Zero once one has.
	hasReferrals   bool
	recentTargets  []peer.ID // Only these may send referrals.
}

func (p *poller) resetInterval() { p.interval = minPollInterval }

// pollPeers sends the requests that are due and returns the time of the next.
func (d *Directory) pollPeers(now time.Time) time.Time {
	p := &d.poller
	if !now.Before(p.nextOverdueAt) {
		d.scheduleOverdueCheck(now)
	}
	if !now.Before(p.lastPollAt.Add(p.interval)) {
		incompleteShards, maxInterval := d.listIncompleteShards(now), maxPollInterval
		if len(incompleteShards) > 0 {
			maxInterval = maxIncompletePollInterval
			d.warnOfSilence(now)
		}
		d.sendRequest(d.choosePollTargets(incompleteShards)...)
		p.lastPollAt = now
		p.interval = min(max(2*p.interval, minPollInterval), maxInterval)
		p.pollCount++
	}
	if p.hasReferrals && !now.Before(p.nextReferralAt) {
		d.pollReferrals()
		p.nextReferralAt = now.Add(referralInterval)
	}
	next := peer.PickEarliest(p.lastPollAt.Add(p.interval), p.nextOverdueAt)
	if p.hasReferrals {
		return peer.PickEarliest(next, p.nextReferralAt)
	}
	return next
}

func (d *Directory) warnOfSilence(now time.Time) {
	if p := &d.poller; !p.warnAt.IsZero() && !now.Before(p.warnAt) {
		p.warnAt = now.Add(silenceWarningInterval)
		d.config.Logger.Warn("no seed or known peer has responded; replace seeds by GET /seeds of a running node's admin endpoint",
			"seed_count", len(d.config.Seeds), "upstream_count", len(d.config.Upstreams))
	}
}

// scheduleOverdueCheck resets the back-off if a shard has just become overdue, and finds the next that will.
func (d *Directory) scheduleOverdueCheck(now time.Time) {
	p := &d.poller
	if !p.nextOverdueAt.IsZero() {
		p.resetInterval()
	}
	p.nextOverdueAt = now.Add(maxOverdueCheckInterval)
	for index := range d.shards {
		if overdueAt := d.shards[index].getOverdueTime(); overdueAt.After(now) {
			p.nextOverdueAt = peer.PickEarliest(p.nextOverdueAt, overdueAt)
		}
	}
}

// listIncompleteShards returns the shards whose epoch change is overdue or whose addresses are not all known.
func (d *Directory) listIncompleteShards(now time.Time) (incomplete []protocol.ShardID) {
	for index := range d.shards {
		shard, state := protocol.ShardID(index), &d.shards[index]
		lacksRecord := slices.ContainsFunc(d.listRecordOwners(shard, d.config.Shard), func(id peer.ID) bool { return d.records[id] == nil })
		if lacksRecord || state.anchor != nil || !now.Before(state.getOverdueTime()) {
			incomplete = append(incomplete, shard)
		}
	}
	return incomplete
}

// choosePollTargets returns one node of the own shard, and occasionally a seed or a member of another shard. While something
// is missing it returns both of those, because every member that this node knows may have left.
func (d *Directory) choosePollTargets(incompleteShards []protocol.ShardID) []peer.ID {
	neighbors := listContactKeys(d.config.Upstreams)
	if len(neighbors) == 0 {
		neighbors = d.listShardPeers()
	}
	var targets []peer.ID
	if len(incompleteShards) == 0 && d.poller.pollCount%followerPollPeriod == 1 {
		targets = d.appendRandomPeer(nil, d.config.Followers)
	}
	if len(targets) == 0 {
		targets = d.appendRandomPeer(nil, neighbors)
	}
	switch turn := d.poller.pollCount % (2 * remotePollPeriod); {
	case len(incompleteShards) > 0:
		shard := incompleteShards[d.config.Random.IntN(len(incompleteShards))]
		return d.appendSeed(d.appendMember(targets, shard), neighbors)
	case turn == remotePollPeriod && len(d.config.Upstreams) == 0:
		return d.appendMember(targets, protocol.ShardID(d.config.Random.IntN(len(d.shards))))
	case turn%remotePollPeriod == 0:
		return d.appendSeed(targets, neighbors)
	}
	return targets
}

// appendMember appends a random member of shard, unless this node has upstreams.
func (d *Directory) appendMember(targets []peer.ID, shard protocol.ShardID) []peer.ID {
	if len(d.config.Upstreams) > 0 {
		return targets
	}
	return d.appendRandomPeer(targets, d.shards[shard].listMembers())
}

// appendSeed appends a random seed that is none of neighbors.
func (d *Directory) appendSeed(targets, neighbors []peer.ID) []peer.ID {
	seeds := slices.DeleteFunc(listContactKeys(d.config.Seeds), func(id peer.ID) bool { return slices.Contains(neighbors, id) })
	return d.appendRandomPeer(targets, seeds)
}

// appendRandomPeer appends one of choices that has an address and is neither this node nor in targets, if any.
func (d *Directory) appendRandomPeer(targets, choices []peer.ID) []peer.ID {
	for _, index := range d.config.Random.Perm(len(choices)) {
		if id := choices[index]; id != d.self && !slices.Contains(targets, id) && len(d.listAddresses(id)) > 0 {
			return append(targets, id)
		}
	}
	return targets
}

// followUpMessage asks the sender of received again if it is likely to have more.
func (d *Directory) followUpMessage(now time.Time, from peer.ID, received *Message, hasUpdates bool) {
	isAhead := func(shard protocol.ShardID, epoch uint64) bool {
		return epoch > d.shards[shard].getNextClosedEpoch()
	}
	isSenderAhead, hasMore := false, received.IsTruncated
	for shard, known := range received.Summaries {
		isSenderAhead = isSenderAhead || isAhead(protocol.ShardID(shard), known.Epoch)
	}
	for _, offered := range received.Sections {
		hasMore = hasMore || (len(offered.Changes) > 0 && isAhead(offered.Shard, offered.Epoch))
	}
	source := d.identifySource(from)
	switch {
	case hasMore && hasUpdates:
		d.sendRequest(from)
	case (hasMore || isSenderAhead) && !now.Before(d.poller.nextReverseAt[source]):
		maps.DeleteFunc(d.poller.nextReverseAt, func(_ peer.ID, at time.Time) bool { return at.Before(now) })
		d.poller.nextReverseAt[source] = now.Add(reversePollInterval)
		d.sendRequest(from)
	}
	if hasUpdates && len(d.listIncompleteShards(now)) > 0 {
		d.poller.resetInterval()
	}
}

func (d *Directory) sendRequest(targets ...peer.ID) {
	if len(targets) == 0 {
		return
	}
	request := &Message{Sections: d.buildOwnRecordSections()}
	for index := range d.shards {
		state := &d.shards[index]
		digest := d.computeDigest(d.listRecordOwners(protocol.ShardID(index), d.config.Shard))
		request.Summaries = append(request.Summaries, Summary{
			Epoch:         state.getNextClosedEpoch(),
			LacksDocument: state.anchor != nil,
			Digest:        digest,
		})
	}
	recent := slices.DeleteFunc(d.poller.recentTargets, func(id peer.ID) bool { return slices.Contains(targets, id) })
	d.poller.recentTargets = slices.Concat(recent[max(0, len(recent)-maxRecentTargets):], targets)
	d.sendMessage(request, targets...)
}
