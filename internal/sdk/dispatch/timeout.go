package dispatch

import (
	"slices"
	"time"
)

const (
	latencyFactor    = 3
	latencySmoothing = 8
	maxDoublings     = 10
	// overtakenTimeout replaces Profile.maxAge if another gateway has no backlog, so that the move cannot add to an overload of the
	// shard. That must hold for overtakenDuration, because gateways do not deliver the first results after a gap at the same moment.
	overtakenTimeout, overtakenDuration = 1500 * time.Millisecond, 500 * time.Millisecond
	// confirmedTimeout replaces the timeout of StageWaiting at a gateway that has confirmed a datagram or completed the handshake.
	// Earlier hedges multiply the load of a slow shard. It is below the 2 s that SDK-LIVENESS allows for a failover.
	confirmedTimeout = 1500 * time.Millisecond
	// overdueDelay is the time within which a shard with a quorum certifies a transfer.
	overdueDelay = 3 * time.Second
	// maxLifetime only frees dead connections. Each valid stall proof restarts it.
	maxLifetime = 2 * time.Minute
	// stalledTimeoutCount is the number of rounds of timeouts after which a shard is taken to be stalled.
	stalledTimeoutCount = 2
	// The first search replaces the first hedge that would repeat a gateway, within these bounds of its round.
	minSearchRound, maxSearchRound = 3, 7
	// searchDelay separates the checks for a search. A sign of overload postpones it, because its connections would add to that.
	searchDelay, handshakeSearchDelay, overloadSearchDelay = 3 * time.Second, 9 * time.Second, 15 * time.Second
	// deferredSearchDelay follows an overload reply by datagram, which has also announced its gateway's list.
	deferredSearchDelay = time.Minute
)

// progress tells a silent gateway from a silent shard. Only a verified result counts, because a faulty gateway can send heartbeats.
type progress struct {
	latency    time.Duration // A moving average of the time to an attempt's first result.
	progressAt time.Time     // Of the newest result from any gateway.
	// isSilent is set while several gateways deliver nothing, as while the shard replaces a leader.
	isSilent  bool
	resumedAt time.Time // When isSilent was last cleared.
	// The counts are of what has happened since progressAt. The newest round of timeouts ended at timeoutAt.
	timeoutCount, failureCount, overloadCount int
	timeoutAt                                 time.Time
	probeAt                                   time.Time // The end of the delay after the newest failure.
	deferredAt                                time.Time // Of the first overload that was reported by datagram, or zero.
	firstReplyAt, repliedAt                   time.Time // Of the first and the newest attempt's first reply by datagram, or zero.

	waitingSince, searchCheckedAt time.Time
	hasFailed                     bool // Since searchCheckedAt.
}

func (a *Attempt) recordProgress(now time.Time) {
	l := a.lane
	if l.archive != nil && now.Sub(l.progressAt) > archive.stageTimeouts[StageConnecting] {
		// The archive lane's timeouts since the previous result may be those of a stall, which say nothing about the archive.
		l.archive.timeoutCount, l.archive.isSilent, l.archive.resumedAt = 0, false, now
	}
	if a.resultAt.IsZero() && a.ownedCount > 0 && (l.parent == nil || !a.startedAt.Before(l.resumedAt)) {
		l.latency += (now.Sub(a.startedAt) - l.latency) / latencySmoothing
	}
	if l.isSilent {
		l.isSilent, l.resumedAt = false, now
	}
	if l.parent == nil { // The next lookup in the archive is as slow.
		l.timeoutCount = 0
	}
	a.resultAt, l.progressAt, l.waitingSince, l.failureCount, l.overloadCount = now, now, now, 0, 0
	a.route.recordProgress(now, a.startedAt)
}

func (a *Attempt) enterStage(now time.Time, stage Stage) {
	isConfirmed := a.stage == StageHandshaking && stage == StageWaiting
	a.stage, a.timeout, a.timerAt, a.roundTrip = stage, a.lane.profile.stageTimeouts[stage], now, a.lane.findRoundTrip()
	if a.IsUnanswered() {
		a.timeout = a.lane.profile.datagramTimeout
	} else if isConfirmed {
		a.timeout = confirmedTimeout
	}
	if stage >= a.lane.profile.sentStage {
		a.recordSending(now)
	}
}

// recordSending closes the overdue attempts except the oldest at another gateway, or else the oldest. A stall without a proof would
// otherwise make each waiting phone hold a connection per hedge. Batches need no connection of their own, so they keep both.
func (a *Attempt) recordSending(now time.Time) {
	if !a.overdueAt.IsZero() {
		return
	}
	a.overdueAt = now.Add(overdueDelay + 2*a.roundTrip)
	keptIndex := max(0, slices.IndexFunc(a.lane.attempts, func(other *Attempt) bool { return other.route != a.route }))
	for index := len(a.lane.attempts) - 1; index >= 0; index-- {
		other := a.lane.attempts[index]
		isKept := index == keptIndex || index == 0 && (a.lane.profile.maxBatchTransfers > 1 || other == a.lane.stall.heldAttempt)
		if !isKept && other.ownedCount == 0 && !other.overdueAt.IsZero() && now.After(other.overdueAt) {
			other.close(now)
		}
	}
}

// computeTimeout returns the time for which the gateway may deliver no result.
func (a *Attempt) computeTimeout() time.Duration {
	l := a.lane
	timeout := (max(a.timeout, latencyFactor*l.latency) + 2*a.roundTrip) << min(max(0, l.timeoutCount-1), maxDoublings)
	return min(timeout, a.computeMaxTimeout())
}

func (a *Attempt) computeMaxTimeout() time.Duration { return a.lane.profile.maxTimeout + 2*a.roundTrip }

// findTimeoutTime returns the end of the attempt's timeout, which the gateway's results for other attempts extend.
func (a *Attempt) findTimeoutTime() time.Time {
	silentSince := pickLatest(a.timerAt, a.route.progressAt)
	latest := silentSince.Add(a.computeMaxTimeout())
	if handshakeAt := a.lane.findHandshakeTime(a.timerAt); handshakeAt.After(a.timerAt) && handshakeAt.Before(latest) {
		latest = handshakeAt
	}
	if usual := pickLatest(silentSince, a.lane.resumedAt).Add(a.computeTimeout()); !a.lane.isSilent && usual.Before(latest) {
		return usual
	}
	return latest
}

func (a *Attempt) checkTimeouts(now time.Time) {
	l := a.lane
	for a.ownedCount == 0 && a.doneCount < len(a.Transfers) && (a.isAnswered[a.doneCount] || a.Transfers[a.doneCount].isDone) {
		a.doneCount++
	}
	switch {
	case a.doneCount == len(a.Transfers) || l.isDue(now, a.closesAt):
		a.close(now)
	case a.ownedCount == 0:
	case l.isDue(now, a.findTimeoutTime()):
		a.handleTimeout(now)
	case a.route.progressAt.After(a.startedAt) && (l.isDue(now, a.startedAt.Add(l.profile.maxAge+2*a.roundTrip)) || a.isOvertaken(now)):
		a.hedgeTransfers(now)
	}
}

func (a *Attempt) isOvertaken(now time.Time) bool {
	l := a.lane
	if l.parent != nil || !l.isDue(now, a.startedAt.Add(overtakenTimeout-overtakenDuration)) {
		return false
	}
	if !slices.ContainsFunc(l.routes, func(other *route) bool { return other.overtakes(now, a) }) {
		a.overtakenAt = time.Time{}
		return false
	}
	if a.overtakenAt.IsZero() {
		a.overtakenAt = now
	}
	return l.isDue(now, a.overtakenAt.Add(overtakenDuration))
}

func (a *Attempt) handleTimeout(now time.Time) {
	l := a.lane
	isLaneSilent := now.Sub(l.progressAt) > a.computeTimeout()/2
	isBusy := func(other *route) bool { return other != a.route && len(other.attempts) > 0 }
	switch {
	case now.Before(l.stall.expiresAt):
		a.requeueTransfers(now)
		return
	case l.driver.IsAwaitingWitnesses():
		a.timerAt = now
	case a.precedesDial && a.IsUnanswered(): // If UDP is blocked, the gateway has not been tried.
		l.nextRoute = max(0, slices.Index(l.routes, a.route))
		a.requeueTransfers(now)
		return
	case isLaneSilent && !l.isSilent && slices.ContainsFunc(l.routes, isBusy):
		l.isSilent = true // Sending the transfers to another silent gateway would only give the validators duplicates.
	default:
		isShardSilent := isLaneSilent && (l.isSilent || l.timeoutCount > 0)
		isNewRound := (isLaneSilent || l.parent != nil) && !a.timerAt.Before(l.timeoutAt)
		if isNewRound {
			l.timeoutCount, l.timeoutAt = l.timeoutCount+1, now
		}
		if isNewRound && l.isSearchRound(now) && !l.findHandshakeTime(now).After(a.timerAt) {
			l.driver.SearchGateways(true)
			a.timerAt = now
			break
		}
		if !isShardSilent { // A probe must be waiting when the shard resumes.
			a.route.recordFailure(now, 0, a.jitter)
		}
		a.hedgeTransfers(now)
		return
	}
	a.checkTimeouts(now)
}

// hedgeTransfers gives the attempt's transfers to other gateways, and leaves it open.
func (a *Attempt) hedgeTransfers(now time.Time) {
	for _, transfer := range a.Transfers {
		if transfer.attempt == a {
			transfer.lateAt |= a.route.bit
		}
	}
	a.requeueTransfers(now)
}

func (l *Lane) hasAttemptFrom(stage Stage) bool {
	return slices.ContainsFunc(l.attempts, func(attempt *Attempt) bool { return attempt.stage >= stage })
}

// isSearchRound reports whether a request for the gateway list replaces the hedge that is due. Servers that accept a request and
// never respond look like a stalled shard, in which a phone must send few requests. So every second late hedge is such a search.
func (l *Lane) isSearchRound(now time.Time) bool {
	return l.timeoutCount%2 == 1 && l.timeoutCount >= min(max(len(l.routes), minSearchRound), maxSearchRound) &&
		l.hasAttemptFrom(StageWaiting) && !l.isExplainedByStall(now) && l.deferredAt.IsZero()
}

// checkSearch looks for other gateways while the lane has no result, and nothing else explains that.
func (l *Lane) checkSearch(now time.Time) {
	if l.isIdle() {
		l.waitingSince = time.Time{}
		return
	} else if l.waitingSince.IsZero() {
		l.waitingSince = now
	}
	if !l.isDue(now, pickLatest(pickLatest(l.waitingSince, l.searchCheckedAt).Add(searchDelay), l.stall.expiresAt)) {
		return
	}
	switch waited, isHeld := now.Sub(l.waitingSince), l.hasAttemptFrom(StageWaiting); {
	case l.overloadCount > 0 && waited < overloadSearchDelay, now.Sub(l.deferredAt) < deferredSearchDelay, l.isExplainedByStall(now),
		waited < handshakeSearchDelay && slices.ContainsFunc(l.attempts, func(a *Attempt) bool { return a.stage == StageHandshaking }):
	case !isHeld || l.hasFailed:
		l.driver.SearchGateways(isHeld)
	}
	l.searchCheckedAt, l.hasFailed = now, false
	l.isDue(now, now.Add(searchDelay))
}
