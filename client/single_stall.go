package client

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/nalora/nalora/api/single"
)

const (
	// holdingOperatorCount operators get a request to hold, so that one of them cannot withhold the result. Further attempts are checks.
	holdingOperatorCount = 2
	// confirmingOperatorCount operators must report a stall before it postpones any attempt.
	confirmingOperatorCount = 3
	// stallReportLifetime is the time for which a stall report shows that its gateway holds the request.
	stallReportLifetime = 2 * single.StallReportInterval
	// In a confirmed stall the mean time between checks is the transfer's age plus minRecheckDelay, up to maxRecheckDelay. So the
	// checks of all waiting phones grow only logarithmically with the stall's length. journal/phones-in-a-stall.md has the runs.
	minRecheckDelay = time.Minute
	maxRecheckDelay = 4 * time.Minute
	// If no gateway holds the request, it is repeated after one to two times releasedRetryDelay.
	releasedRetryDelay = 7 * time.Second
	// maxReconnectDelay spreads the requests of the thousands of phones whose held requests fail together.
	maxReconnectDelay = 5 * time.Second
)

// stallState is what a singleTransfer knows about a stall of the shard that it asks.
type stallState struct {
	reportedBy   uint64 // The gateways that have sent a stall report, or have closed a spare or a check before its handshake.
	receivedBy   uint64 // The gateways that have received the request, and have not failed since.
	recheckAt    time.Time
	recheckCount int
	retryAt      time.Time // Is set when the last held request ends.
	reportedAt   time.Time // Of the newest stall report.
}

// findReportingOperators returns the number of operators that have reported the stall, and the bits of all their gateways.
func (s *singleTransfer) findReportingOperators() (operatorCount int, gatewayBits uint64) {
	for _, reporter := range s.gateways {
		if s.stall.reportedBy&^gatewayBits&reporter.bit == 0 {
			continue
		}
		operatorCount++
		for _, other := range s.gateways {
			if other.gateway.Operator == reporter.gateway.Operator {
				gatewayBits |= other.bit
			}
		}
	}
	return operatorCount, gatewayBits
}

// isStallConfirmed requires confirmingOperatorCount operators, because reports are unverified. Two gateways suffice if no gateway
// of a further operator is left to send the request to.
func (s *singleTransfer) isStallConfirmed() bool {
	operatorCount, reportingBits := s.findReportingOperators()
	unaskedBits := s.invertBits(reportingBits | s.stall.receivedBy)
	return operatorCount >= confirmingOperatorCount ||
		unaskedBits == 0 && bits.OnesCount64(s.stall.reportedBy) >= min(holdingOperatorCount, len(s.gateways))
}

// invertBits returns the gateways that are not in gatewayBits.
func (s *singleTransfer) invertBits(gatewayBits uint64) (otherBits uint64) {
	for _, gateway := range s.gateways {
		otherBits |= gateway.bit &^ gatewayBits
	}
	return otherBits
}

// findHolderBits returns the gateways that have an open attempt with a current stall report.
func (s *singleTransfer) findHolderBits(now time.Time) (gatewayBits uint64) {
	for _, attempt := range s.attempts {
		if attempt.isHeld(now) {
			gatewayBits |= attempt.gateway.bit
		}
	}
	return gatewayBits
}

// selectRole returns the role of an attempt that starts at now.
func (s *singleTransfer) selectRole(now time.Time) attemptRole {
	switch operatorCount, _ := s.findReportingOperators(); {
	case s.findHolderBits(now) == 0:
		return rolePrimary
	case operatorCount >= holdingOperatorCount || s.isStallConfirmed():
		return roleCheck
	}
	return roleSpare
}

// findPostponement returns the time until which a confirmed stall postpones all attempts. Otherwise that time has passed.
func (s *singleTransfer) findPostponement() (end time.Time) {
	if !s.isStallConfirmed() {
		return end
	}
	end = s.stall.retryAt
	for _, attempt := range s.attempts {
		if attempt.isHeld(end) {
			end = attempt.reportExpiresAt
		}
	}
	return pickEarliest(end, s.stall.recheckAt)
}

// isStallRecent reports whether a confirmed stall explains failures, so that a search for other gateways would only add load.
func (s *singleTransfer) isStallRecent(now time.Time) bool {
	return now.Sub(s.stall.reportedAt) < minRecheckDelay && s.isStallConfirmed()
}

func pickEarliest(first, second time.Time) time.Time {
	if first.Before(second) {
		return first
	}
	return second
}

// scheduleRecheck spreads the delay from half to one and a half times its mean.
func (s *singleTransfer) scheduleRecheck(now time.Time) {
	mean := min(minRecheckDelay+now.Sub(s.startedAt), maxRecheckDelay)
	s.stall.recheckAt = now.Add(mean/2 + rand.N(mean))
}

// recordStallReport leaves the attempt's own hedge as it is, so a gateway gains no time by an unconfirmed report.
func (s *singleTransfer) recordStallReport(now time.Time, attempt *singleAttempt) {
	attempt.stage, attempt.reportExpiresAt = stageWaiting, now.Add(stallReportLifetime)
	if attempt.overdueAt.IsZero() { // A browser has shown no earlier stage.
		attempt.overdueAt = now.Add(overdueDelay)
	}
	if attempt == s.newest {
		s.closeOverdueAttempts(now)
	}
	if s.stall.reportedBy == 0 {
		s.scheduleRecheck(now)
	}
	s.stall.reportedAt = now
	s.stall.reportedBy |= attempt.gateway.bit
}

// recordRelease ends an attempt whose gateway reports the stall, but does not hold the request. That is no failure.
func (s *singleTransfer) recordRelease(now time.Time, attempt *singleAttempt) {
	s.removeAttempt(attempt)
	s.isExposed = true
	s.stall.reportedBy |= attempt.gateway.bit
	if attempt == s.newest {
		s.retryAt = attempt.hedgeAt
		s.hedgeCount++
	}
	if s.findHolderBits(now) == 0 && attempt.isHeld(now) {
		s.stall.retryAt = now.Add(releasedRetryDelay + rand.N(releasedRetryDelay))
		s.retryAt = pickEarliest(s.retryAt, s.stall.retryAt)
	}
}

// startRecheck runs from stall.recheckAt on. Reports can be false, so it asks another gateway. While the stall stays confirmed,
// every second time it asks for the gateway list instead.
func (s *singleTransfer) startRecheck(now time.Time) {
	s.scheduleRecheck(now)
	if s.stall.recheckCount++; s.stall.recheckCount%2 == 0 {
		if s.client.discovery.startSearch(1); s.findPostponement().After(now) {
			return
		}
	}
	s.startAttempt(now)
}
