package dispatch

import (
	"slices"
	"time"
)

const (
	// A released request is repeated after one to two times stallRetryDelay, and a held one is hedged at those intervals.
	stallRetryDelay = 7 * time.Second
	// maxMoveDelay replaces that delay for the first release without an open watch, because another gateway may have capacity.
	maxMoveDelay = 2 * time.Second
	// maxReconnectDelay spreads the requests of the thousands of phones whose held requests fail together.
	maxReconnectDelay = 5 * time.Second
	// stallOverloadDuration is the time after a proof's expiry for which its stall explains overloaded gateways.
	stallOverloadDuration = 40 * time.Second
	// maxWatchCount bounds the choices of a standby gateway, and the watches at one witness, so that they add little to an overload.
	maxWatchCount       = 2
	maxWatchedWitnesses = 4
	maxStandbyRetries   = 4
)

// stallState describes the newest verified stall proof.
type stallState struct {
	heldAttempt    *Attempt // It has delivered the proof.
	expiresAt      time.Time
	postponedUntil time.Time // No attempt starts earlier, except standby.
	hasMoved       bool      // A released request was repeated within maxMoveDelay.

	// standbyRoute is another operator's, who reports the end of the stall. The gateway that has proved the stall could otherwise
	// freeze, or withhold the result, until its proof expires.
	standbyRoute      *route
	standbyCount      int
	standbyAt         time.Time // When an attempt is due there, or zero.
	standby           *Attempt  // The newest such attempt.
	standbyRetryCount int
}

func (l *Lane) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(limit)))
}

// isHeld reports whether the attempt that delivered the newest stall proof is still open.
func (l *Lane) isHeld() bool { return l.stall.heldAttempt != nil && !l.stall.heldAttempt.isClosed }

// HandleStall closes the other attempts, and postpones new ones until expiresAt, because the attempt's gateway has proved a stall.
// Earlier failures no longer lengthen any delay. It reports false if it ignores the proof.
func (a *Attempt) HandleStall(now, expiresAt time.Time) bool {
	l := a.lane
	if a.closesAt = now.Add(maxLifetime); !a.isCurrent() || a == l.stall.standby && l.isHeld() && a != l.stall.heldAttempt {
		return false
	}
	for _, other := range slices.Clone(l.attempts) {
		if other != a && other != l.stall.standby {
			other.close(now)
		}
	}
	a.HandleConfirmation(now)
	l.stall.heldAttempt, l.stall.expiresAt, l.stall.postponedUntil = a, expiresAt, expiresAt
	l.timeoutCount, l.overloadCount, a.overloadCount = 0, 0, 0
	for _, transfer := range a.Transfers {
		transfer.lateAt = a.route.bit
	}
	return true
}

// WatchStall follows HandleStall. It starts a watch at another operator. With needsWitnesses it starts one at several, who then push
// the end of the epoch, so that the result causes no request.
func (a *Attempt) WatchStall(needsWitnesses bool) {
	l, stall := a.lane, &a.lane.stall
	isOfProver := func(other *route) bool { return other.GetOperator() == a.Gateway.GetOperator() }
	others := slices.DeleteFunc(slices.Clone(l.routes), isOfProver)
	slices.SortStableFunc(others, func(left, right *route) int { return left.retryAt.Compare(right.retryAt) })
	for index, other := range others[:min(len(others), maxWatchedWitnesses)] {
		isNewStandby := index == 0 && stall.standbyCount < maxWatchCount && (stall.standbyRoute == nil || isOfProver(stall.standbyRoute))
		if isNewStandby {
			stall.standbyRoute = other
			stall.standbyCount++
		}
		if !other.isWatched && (isNewStandby || needsWitnesses && other.watchCount < maxWatchCount) {
			other.isWatched = true
			other.watchCount++
			l.driver.StartWatch(other.Gateway)
		}
	}
}

// HandleWatchEnd records that the watch at gateway has failed, or has reported that the results of the stall are due.
func (l *Lane) HandleWatchEnd(now time.Time, gateway Gateway, hasResumed bool) {
	if watched := l.findRoute(gateway); watched != nil {
		watched.isWatched = hasResumed
		if hasResumed && watched == l.stall.standbyRoute {
			l.stall.standbyAt = now
		}
	}
}

// startStandby asks the gateway that has reported the end of the stall. That report is unproved, so it causes only this attempt,
// which neither replaces the held one nor is closed by its proofs, and a few more there if that fails.
func (l *Lane) startStandby(now time.Time) {
	if l.stall.standbyAt.IsZero() || !l.isDue(now, pickLatest(l.stall.standbyAt, l.stall.standbyRoute.requestedUntil)) {
		return
	}
	if l.stall.standbyAt = (time.Time{}); l.stall.standbyRoute.bit == 0 || l.driver.IsAwaitingWitnesses() {
		return
	}
	for _, attempt := range l.attempts {
		attempt.requeueTransfers(now)
	}
	if batch := l.takeRetries(); len(batch) > 0 {
		postponedUntil := l.stall.postponedUntil
		l.stall.standby = l.startAttempt(now, l.stall.standbyRoute, batch)
		l.stall.postponedUntil = postponedUntil
	}
}

// repeatStandby follows a failure of the attempt that is no sign of overload.
func (a *Attempt) repeatStandby(now time.Time) {
	if stall := &a.lane.stall; a == stall.standby && a != stall.heldAttempt && stall.standbyRetryCount < maxStandbyRetries {
		stall.standbyAt = now.Add(scaleDuration(minOverloadDelay<<stall.standbyRetryCount, a.jitter))
		stall.standbyRetryCount++
	}
}

// spaceHedges postpones the attempt after the one that starts now. A request that is still held when its proof has expired is
// usually in its gateway's backlog, which the hedges of all waiting phones would slow down.
func (l *Lane) spaceHedges(now time.Time) {
	if l.isHeld() {
		l.stall.postponedUntil = now.Add(stallRetryDelay + l.drawDuration(stallRetryDelay))
	}
}

// shortenPostponement permits a retry after delay, and at the latest when the proof expires, if ended is the held attempt.
func (l *Lane) shortenPostponement(now time.Time, ended *Attempt, delay time.Duration) {
	if ended == l.stall.heldAttempt {
		l.stall.postponedUntil = now.Add(min(delay, l.stall.expiresAt.Sub(now)))
	}
}

// HandleRelease closes an attempt whose gateway reports a stall, but does not hold the request. Without a valid proof, the next
// attempt starts when a silent gateway would have been hedged.
func (a *Attempt) HandleRelease(now time.Time) {
	l, stall := a.lane, &a.lane.stall
	if a.isCurrent() {
		delay := stallRetryDelay + l.drawDuration(stallRetryDelay)
		if a == stall.heldAttempt && !stall.hasMoved && (stall.standbyRoute == nil || !stall.standbyRoute.isWatched) {
			stall.hasMoved, delay = true, l.drawDuration(maxMoveDelay)
		}
		if l.shortenPostponement(now, a, delay); a.ownedCount > 0 {
			stall.postponedUntil = pickLatest(stall.postponedUntil, a.findTimeoutTime())
			l.timeoutCount++
		}
	}
	a.close(now)
}

// isExplainedByStall reports whether a proven stall explains the wait, so that a search for other gateways would only add load.
func (l *Lane) isExplainedByStall(now time.Time) bool {
	return now.Before(l.stall.expiresAt) || (l.overloadCount > 0 || l.isHeld()) && now.Sub(l.stall.expiresAt) < stallOverloadDuration
}
