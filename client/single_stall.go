package client

import (
	"errors"
	"math/rand/v2"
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
	// maxWitnessDelay bounds a single.Resumption's delay. It exceeds that of a full one-core gateway.
	maxWitnessDelay = 45 * time.Second
	// stallOverloadDuration is the time after a proof's expiry for which its stall explains overloaded gateways.
	stallOverloadDuration = 40 * time.Second
)

// stallState describes the newest verified stall proof of the shard that a singleTransfer asks.
type stallState struct {
	heldAttempt    *singleAttempt // It has delivered the proof.
	expiresAt      time.Time
	postponedUntil time.Time // No hedge or retry starts earlier.
}

// recordStallProof closes the attempts other than held and the standby, and postpones new ones until the proof expires. Earlier
// failures no longer lengthen any delay.
func (s *singleTransfer) recordStallProof(now time.Time, held *singleAttempt, expiresAt time.Time) {
	for _, other := range slices.Clone(s.attempts) {
		if other != held && other != s.watch.standby {
			s.closeAttempt(other)
		}
	}
	s.stall = stallState{heldAttempt: held, expiresAt: expiresAt, postponedUntil: expiresAt}
	s.newest, s.retryAt, s.hedgeCount, s.overloadCount, held.overloadCount = held, time.Time{}, 0, 0, 0
	s.scheduleHedge(now, held, stageWaiting)
}

func drawStallRetryDelay() time.Duration { return stallRetryDelay + rand.N(stallRetryDelay) }

// isHeld reports whether the attempt that delivered the newest stall proof is still open.
func (s *singleTransfer) isHeld() bool { return slices.Contains(s.attempts, s.stall.heldAttempt) }

// spaceHedges postpones the attempt after the one that starts now. A request that is still held when its proof has expired is
// usually in its gateway's backlog, which the hedges of all waiting phones would slow down.
func (s *singleTransfer) spaceHedges(now time.Time) {
	if s.isHeld() {
		s.stall.postponedUntil = now.Add(drawStallRetryDelay())
	}
}

// shortenPostponement sets the time of the retry if cause has ended the held attempt.
func (s *stallState) shortenPostponement(now time.Time, ended *singleAttempt, cause error) {
	if ended != s.heldAttempt {
		return
	}
	var delay time.Duration
	if errors.Is(cause, errReleased) {
		delay = drawStallRetryDelay()
	} else if _, isRefusal := errors.AsType[*RefusalError](cause); !isRefusal {
		delay = rand.N(maxReconnectDelay)
	}
	s.postponedUntil = now.Add(min(delay, s.expiresAt.Sub(now)))
}

// recordRelease ends an attempt whose gateway reports a stall, but does not hold the request. Without a valid proof, the next
// attempt starts when a silent gateway would have been hedged.
func (s *singleTransfer) recordRelease(now time.Time, attempt *singleAttempt) {
	s.closeAttempt(attempt)
	s.stall.shortenPostponement(now, attempt, errReleased)
	if attempt == s.stall.heldAttempt && !s.hasMoved && !s.watch.isOpen() {
		s.hasMoved = true
		s.stall.postponedUntil = now.Add(min(rand.N(maxMoveDelay), s.stall.expiresAt.Sub(now)))
	}
	if attempt == s.newest {
		s.retryAt = attempt.hedgeAt
		s.hedgeCount++
	}
}

// isExplainedByStall reports whether a proven stall explains the wait, so that a search for other gateways would only add load.
func (s *singleTransfer) isExplainedByStall(now time.Time) bool {
	return now.Before(s.stall.expiresAt) || (s.overloadCount > 0 || s.isHeld()) && now.Sub(s.stall.expiresAt) < stallOverloadDuration
}
