package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora/nalora/api/single"
)

const (
	// stallReportLifetime is the time for which an open attempt's stall report counts.
	stallReportLifetime = 2 * single.StallReportInterval
	// In a confirmed stall the mean time between hedges is the transfer's age plus one of these delays, up to maxStallHedgeDelay.
	// So the hedges of all waiting phones grow only logarithmically with the stall's length. journal/phones-in-a-stall.md has the runs.
	heldStallHedgeDelay     = time.Minute      // A gateway holds a request, and will respond to it.
	releasedStallHedgeDelay = 15 * time.Second // Only a hedge can bring the result.
	maxStallHedgeDelay      = 4 * time.Minute
)

// stallState is what a singleTransfer knows about a stall of the shard that it asks. Reports are unverified, so a stall is
// confirmed only while gateways of two operators report it.
type stallState struct {
	hedgeAt    time.Time // A confirmed stall postpones all attempts until then.
	hedgeCount int
	releasedBy uint64 // The gateways that have ended their response after a report, since the last of these hedges.
}

// findReportExpiry returns the time until which gateway counts as reporting the stall, which is at most stall.hedgeAt.
func (s *singleTransfer) findReportExpiry(gateway *connection) (expiry time.Time) {
	if s.stall.releasedBy&gateway.bit != 0 {
		return s.stall.hedgeAt
	}
	for _, attempt := range s.attempts {
		if attempt.gateway == gateway && attempt.reportExpiresAt.After(expiry) {
			expiry = attempt.reportExpiresAt
		}
	}
	return pickEarliest(expiry, s.stall.hedgeAt)
}

// findPostponement returns the time until which a confirmed stall postpones all attempts. Otherwise that time has passed.
func (s *singleTransfer) findPostponement() (end time.Time) {
	if s.stall.hedgeAt.IsZero() {
		return end
	}
	hasOneOperator := !slices.ContainsFunc(s.gateways, func(other *connection) bool {
		return other.gateway.Operator != s.gateways[0].gateway.Operator
	})
	for _, first := range s.gateways {
		for _, second := range s.gateways {
			if first.gateway.Operator != second.gateway.Operator || hasOneOperator && first != second || len(s.gateways) == 1 {
				if expiry := pickEarliest(s.findReportExpiry(first), s.findReportExpiry(second)); expiry.After(end) {
					end = expiry
				}
			}
		}
	}
	return end
}

func pickEarliest(first, second time.Time) time.Time {
	if first.Before(second) {
		return first
	}
	return second
}

// drawStallHedgeTime spreads the delay from half to one and a half times its mean.
func (s *singleTransfer) drawStallHedgeTime(now time.Time, baseDelay time.Duration) time.Time {
	mean := min(baseDelay+now.Sub(s.startedAt), maxStallHedgeDelay)
	return now.Add(mean/2 + rand.N(mean))
}

// recordStallReport leaves the attempt's own hedge as it is, so one gateway gains no time by a report.
func (s *singleTransfer) recordStallReport(now time.Time, attempt *singleAttempt) {
	attempt.stage, attempt.reportExpiresAt = stageWaiting, now.Add(stallReportLifetime)
	if attempt.overdueAt.IsZero() { // A browser has shown no earlier stage.
		attempt.overdueAt = now.Add(overdueDelay)
	}
	if attempt == s.newest {
		s.closeOverdueAttempts(now)
	}
	if s.stall.hedgeAt.IsZero() {
		s.stall.hedgeAt = s.drawStallHedgeTime(now, heldStallHedgeDelay)
	}
}

// recordRelease ends an attempt whose gateway keeps the transaction, but cannot hold the request. That is no failure.
func (s *singleTransfer) recordRelease(now time.Time, attempt *singleAttempt) {
	s.removeAttempt(attempt)
	s.isExposed = true
	s.stall.releasedBy |= attempt.gateway.bit
	if attempt == s.newest {
		s.retryAt = attempt.hedgeAt
		s.hedgeCount++
	}
	if len(s.attempts) == 0 {
		s.stall.hedgeAt = pickEarliest(s.stall.hedgeAt, s.drawStallHedgeTime(now, releasedStallHedgeDelay))
	}
}

// startStallHedge runs at stall.hedgeAt. Reports can be false, so it asks another gateway. While the stall stays confirmed, every
// second time it asks for the gateway list instead, and it always does if all gateways hold a request.
func (s *singleTransfer) startStallHedge(now time.Time) {
	s.stall = stallState{hedgeAt: s.drawStallHedgeTime(now, heldStallHedgeDelay), hedgeCount: s.stall.hedgeCount + 1}
	if s.stall.hedgeCount%2 == 0 || s.findBitsWithoutReport(now) == 0 {
		if s.client.discovery.startSearch(1); s.findPostponement().After(now) {
			return
		}
	}
	s.startAttempt(now)
}

// findBitsWithoutReport returns the gateways that have no open attempt with a current stall report.
func (s *singleTransfer) findBitsWithoutReport(now time.Time) (bits uint64) {
	for _, gateway := range s.gateways {
		bits |= gateway.bit
	}
	for _, attempt := range s.attempts {
		if attempt.reportExpiresAt.After(now) {
			bits &^= attempt.gateway.bit
		}
	}
	return bits
}

// findOldestReporter returns the oldest open attempt with a current stall report, or nil.
func (s *singleTransfer) findOldestReporter(now time.Time) *singleAttempt {
	for _, attempt := range s.attempts {
		if attempt.reportExpiresAt.After(now) {
			return attempt
		}
	}
	return nil
}
