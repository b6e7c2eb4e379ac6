package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
)

const (
	subscriptionInterval = time.Second
	// A follower that has seen no new block for fastPollInterval polls that often. Otherwise it polls
	// every slowPollInterval, to notice a slow source; a member does so only while it is not progressing.
	fastPollInterval = 200 * time.Millisecond
	slowPollInterval = time.Second
	// pollTimeout ends the wait for a fast poll's answer, because that source may be down too.
	pollTimeout = 75 * time.Millisecond
	// memberQuietPeriod exceeds the block interval of an idle shard.
	memberQuietPeriod = 1500 * time.Millisecond
	// claimGracePeriod lets blocks that are already in flight arrive before they are requested.
	claimGracePeriod = 50 * time.Millisecond
	// A request near the tip or to a guessed source is repeated after hedgeDelay, to a source with a claim.
	hedgeDelay      = 100 * time.Millisecond
	maxHedgedBlocks = 64

	// maxTipAge is the age up to which a tip proves by itself that the node is not far behind.
	maxTipAge = 5 * time.Second
	// On a stalled shard, up to requiredConfirmations sources must report this node's height instead.
	requiredConfirmations = 3
	confirmationLifetime  = 10 * time.Second
)

// follower holds the subscription and what the sources have reported.
type follower struct {
	isEnabled bool
	source    peer.ID // Zero without a subscription.
	renewAt   time.Time

	progressAt, polledAt time.Time
	polledSource         peer.ID // Zero once it has answered.
	claim                *claim
	hasReachedTip        bool // Since the start.
	confirmations        []confirmation
}

// claim is a source's unverified report of a height above this node's.
type claim struct {
	source peer.ID
	height uint64
	dueAt  time.Time
}

type confirmation struct {
	source peer.ID
	at     time.Time
}

// SetFollowing starts or ends the subscription to a source's feed. It is cheap to repeat.
func (s *Syncer) SetFollowing(isEnabled bool) {
	s.follower.isEnabled = isEnabled
	if !isEnabled {
		s.setFeedSource(peer.ID{})
	}
}

// GetFeedSource returns the node whose feed this node subscribes to, or the zero ID.
func (s *Syncer) GetFeedSource() peer.ID { return s.follower.source }

// IsCaughtUp reports whether the node has reached its shard's tip and that tip is recent, or, on a
// stalled shard, whether several sources have just reported the node's own height. It is false at height 0.
func (s *Syncer) IsCaughtUp(now time.Time) bool {
	tip := s.chain.Tip()
	return tip != nil && ((s.follower.hasReachedTip && now.Sub(tip.Header.Time.Time()) < maxTipAge) || s.isHeightConfirmed(now))
}

func (s *Syncer) isHeightConfirmed(now time.Time) bool {
	s.follower.confirmations = slices.DeleteFunc(s.follower.confirmations, func(entry confirmation) bool {
		return now.Sub(entry.at) > confirmationLifetime
	})
	count := len(s.follower.confirmations)
	return count >= requiredConfirmations || (count > 0 && count > len(s.sources.list())/3)
}

func (s *Syncer) recordProgress(now time.Time, hasBlocks bool) {
	f := &s.follower
	f.progressAt, f.confirmations = now, f.confirmations[:0]
	if hasBlocks && len(s.importer.queue) == 0 {
		s.download.isStreaming = false // Consensus committed them, whatever height the source claims.
	}
	// Blocks from consensus, or from the feed of a source that is not lagging, are the shard's newest.
	f.hasReachedTip = f.hasReachedTip || (hasBlocks && (len(s.importer.queue) == 0 || s.importer.queue[0].isAtTip))
}

func (s *Syncer) setFeedSource(source peer.ID) {
	if previous := s.follower.source; previous != source {
		if previous != (peer.ID{}) {
			s.sendMessage(previous, KindUnsubscribe, 0, nil)
		}
		s.follower.source, s.follower.renewAt = source, time.Time{}
	}
}

func (s *Syncer) tickSubscription(now time.Time) time.Time {
	f := &s.follower
	if !f.isEnabled {
		return time.Time{}
	}
	if now.Before(f.renewAt) {
		return f.renewAt
	}
	if !slices.Contains(s.sources.list(), f.source) {
		source, _ := s.sources.selectNext(now)
		s.setFeedSource(source)
	}
	f.renewAt = now.Add(subscriptionInterval)
	if f.source != (peer.ID{}) {
		s.sendMessage(f.source, KindSubscribe, 0, nil)
	}
	return f.renewAt
}

func (s *Syncer) computePollTime() time.Time {
	f := &s.follower
	slowPollAt := f.polledAt.Add(slowPollInterval)
	switch {
	case f.isEnabled && f.polledSource != (peer.ID{}) && f.polledAt.Sub(f.progressAt) >= fastPollInterval:
		return f.polledAt.Add(pollTimeout)
	case f.isEnabled:
		return peer.PickEarliest(slowPollAt, peer.PickLatest(f.polledAt, f.progressAt).Add(fastPollInterval))
	case s.download.isWaitingForBlocks() && s.download.isSourceGuessed, f.polledSource != (peer.ID{}) && !f.hasReachedTip:
		return f.polledAt.Add(fastPollInterval) // A member that is catching up has not found a live source yet.
	case s.download.isBusy:
		return slowPollAt
	}
	return peer.PickLatest(slowPollAt, f.progressAt.Add(memberQuietPeriod))
}

func (s *Syncer) tickPolling(now time.Time) time.Time {
	if !now.Before(s.computePollTime()) {
		s.follower.polledAt = now
		source, isFound := s.sources.selectNext(now)
		if source == s.follower.source { // It reports its height with each renewal.
			source, isFound = s.sources.selectNext(now)
		}
		s.follower.polledSource = source
		if isFound {
			s.sendMessage(source, KindPoll, 0, nil)
		}
	}
	return s.computePollTime()
}

func (s *Syncer) handleStatus(now time.Time, from peer.ID, header Envelope) {
	f, height := &s.follower, header.Height
	if from == f.polledSource {
		f.polledSource = peer.ID{}
	}
	if height < s.getHeight() || !slices.Contains(s.sources.list(), from) {
		return
	}
	if height > s.getHeight() {
		s.recordClaim(now, from, height)
		return
	}
	if header.IsLagging {
		return
	}
	f.confirmations = slices.DeleteFunc(f.confirmations, func(entry confirmation) bool { return entry.source == from })
	f.confirmations = append(f.confirmations, confirmation{from, now})
	f.hasReachedTip = f.hasReachedTip || s.isHeightConfirmed(now)
}

// recordClaim keeps the oldest open claim, and prefers one from a source without a penalty.
func (s *Syncer) recordClaim(now time.Time, from peer.ID, height uint64) {
	previous := s.follower.claim
	if previous != nil && previous.height > s.getHeight() && !s.sources.hasPenalty(now, previous.source) {
		return
	}
	if s.download.isBusy && from == s.download.source {
		return
	}
	s.follower.claim = &claim{source: from, height: height, dueAt: now.Add(claimGracePeriod)}
	if from == s.follower.source && !s.sources.hasPenalty(now, from) {
		s.follower.claim.dueAt = now // Its blocks would have arrived before its report.
	}
}

// tickClaim requests the claimed blocks if they have not arrived by other means.
func (s *Syncer) tickClaim(now time.Time) time.Time {
	open := s.follower.claim
	switch {
	case open == nil:
	case open.height <= s.getHeight():
		s.follower.claim = nil
	case now.Before(open.dueAt) || now.Before(s.download.allowedAt):
		return peer.PickLatest(open.dueAt, s.download.allowedAt)
	case !s.download.isBusy && len(s.importer.queue) == 0:
		s.follower.claim = nil
		s.beginDownload(now, open.source)
	case s.download.isWaitingForBlocks() && open.source != s.download.source &&
		(s.download.isSourceGuessed || open.height-s.getHeight() <= maxHedgedBlocks):
		if hedgeAt := s.download.deadline.Add(hedgeDelay - blocksTimeout); now.Before(hedgeAt) {
			return hedgeAt
		}
		s.abandonRequest(now)
	}
	return time.Time{}
}

func (s *Syncer) handleFeed(now time.Time, from peer.ID, header Envelope, body []byte) error {
	if from != s.follower.source {
		return nil // An earlier source has not seen the end of the subscription yet.
	}
	return s.enqueueRuns(now, &queuedRun{isAtTip: !header.IsLagging, done: func(now time.Time, run *queuedRun, err error) {
		if err != nil {
			s.config.Logger.Warn("leaving a source that sent an invalid block", "source", from, "error", err)
			s.sources.addPenalty(now, from, err)
			s.setFeedSource(peer.ID{})
		} else if run.getLastHeight() > s.getHeight() {
			s.recordClaim(now, from, run.getLastHeight())
		}
	}}, body)
}
