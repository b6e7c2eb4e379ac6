package dispatch

import (
	"math/bits"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

const (
	// After immediateRetryCount failures, each retry waits for a doubling delay.
	immediateRetryCount = 2
	minRetryDelay       = 50 * time.Millisecond
	// An overloaded gateway pays for each request that it refuses, so those delays start higher and quadruple.
	minOverloadDelay = 500 * time.Millisecond
	// These bound the delay of a transfer that all gateways have refused. One gateway can request more only for itself.
	minRefusalDelay, maxRefusalDelay = 250 * time.Millisecond, time.Second
	// fundsTimeout is the time for which a refusal for lack of funds needs every gateway's word. Only one of them may have the
	// block with a credit that the caller has just verified.
	fundsTimeout = 6 * time.Second
)

// Failure is a refusal, or the error that has ended an attempt.
type Failure struct {
	Err        error
	IsRefusal  bool
	Code       api.RefusalCode // Of a refusal.
	RetryAfter time.Duration   // 0 if the cause is not transient.
}

// HandleRefusal retries the transfer at index, or reports that it has ended. One gateway's refusal never ends a transfer, unless the
// lane knows no other, or isSufficient: the client can confirm the reason, or will sign the payment again.
func (a *Attempt) HandleRefusal(now time.Time, index int, refusal *Failure, isSufficient bool) (hasEnded bool) {
	l, transfer := a.lane, a.takeAnswer(index)
	if transfer == nil {
		return false
	}
	isOwned := transfer.attempt == a
	if isOwned {
		a.disownTransfer(transfer)
	}
	if refusal.Code != api.RefusalCode_REFUSAL_CODE_PENDING && !a.UsesDatagrams { // A delayed datagram can follow any refusal.
		transfer.exposureCount--
	}
	switch {
	case a.route.bit == 0:
	case refusal.Code == api.RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED && l.parent == nil && l.profile.maxBatchTransfers > 1:
		if isOwned {
			a.deferToArchive(now, transfer)
		}
	default:
		transfer.Refusal = refusal.Err
		delay := a.recordRefusal(now, refusal)
		isLater, hasEnded := a.applyRefusal(now, transfer, refusal)
		if hasEnded || isSufficient {
			l.finishTransfer(transfer)
			return true
		} else if isLater {
			delay = max(delay, minRefusalDelay, min(refusal.RetryAfter, maxRefusalDelay))
		}
		a.delayTransfer(now, transfer, delay)
	}
	if isOwned {
		l.enqueueTransfer(now, transfer)
	}
	return false
}

func (a *Attempt) delayTransfer(now time.Time, transfer *Transfer, delay time.Duration) {
	delay = scaleDuration(delay, a.jitter)
	if remaining := a.lane.findHandshakeTime(now).Sub(now); remaining > 0 {
		delay = min(delay, remaining)
	}
	transfer.notBefore = pickLatest(transfer.notBefore, now.Add(delay))
}

// deferToArchive moves transfer to the archive lane once a second gateway has deferred it, so that one cannot delay a new payment.
func (a *Attempt) deferToArchive(now time.Time, transfer *Transfer) {
	transfer.Refusal = nil // The transfer may have executed long ago.
	if transfer.deferredBy == 0 && a.lane.findAvailableBits(now)&^(transfer.refusedBy|a.route.bit) != 0 {
		transfer.deferredBy = a.route.bit
	} else {
		transfer.refusedBy, transfer.deferredBy, transfer.lateAt, transfer.isArchived = 0, 0, 0, true
	}
}

// recordRefusal counts a failure once a gateway has deferred all that it was sent, and returns the delay of that failure.
func (a *Attempt) recordRefusal(now time.Time, refusal *Failure) time.Duration {
	l := a.lane
	isOverload := refusal.Code == api.RefusalCode_REFUSAL_CODE_OVERLOADED
	isSenderLimit := refusal.Code == api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT
	if isOverload || isSenderLimit {
		a.route.limitWindow()
	}
	if a.route.hasReplied = a.route.hasReplied && isOverload; isOverload && a.hasDatagrams {
		if a.route.deferredAt = now; l.deferredAt.IsZero() {
			l.deferredAt = now
		}
	}
	l.hasFailed = true
	l.shortenPostponement(now, a, 0)
	if a.refusedCount++; a.refusedCount < len(a.Transfers) || a.route.inFlightCount > 0 || isSenderLimit ||
		refusal.RetryAfter == 0 && a.Transfers[0].Debit == nil {
		return 0
	}
	return a.recordFailure(now, refusal)
}

// applyRefusal records the refusal in transfer, and decides what follows.
func (a *Attempt) applyRefusal(now time.Time, transfer *Transfer, refusal *Failure) (isLater, hasEnded bool) {
	isPermanent := refusal.RetryAfter == 0 && transfer.Debit == nil
	requiredCount := min(2, len(a.lane.routes))
	if transfer.unfundedAt.IsZero() &&
		(refusal.Code == api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER || refusal.Code == api.RefusalCode_REFUSAL_CODE_CANNOT_PAY_FEE) {
		transfer.unfundedAt = now
	}
	if now.Sub(transfer.unfundedAt) < fundsTimeout {
		requiredCount = len(a.lane.routes)
	}
	if isPermanent {
		transfer.refusedBy |= a.route.bit
	} else {
		transfer.deferredBy |= a.route.bit
	}
	for _, other := range a.lane.routes {
		if other.bit&transfer.getAvoidedBits() == 0 && !now.Before(other.retryAt) {
			return transfer.hasWaited && !isPermanent, false
		}
	}
	// After valid_until a deferral does not count, so one gateway cannot delay the result for ever.
	hasEnded = (transfer.deferredBy == 0 || protocol.NewTimestamp(now) > transfer.Transaction.ValidUntil) &&
		bits.OnesCount64(transfer.refusedBy) >= requiredCount
	transfer.deferredBy, transfer.lateAt, transfer.hasWaited = 0, 0, true
	return true, hasEnded
}

// HandleFailure closes the attempt, and retries its transfers.
func (a *Attempt) HandleFailure(now time.Time, failure *Failure) {
	if a.isCurrent() && !a.IsComplete() {
		l := a.lane
		l.hasFailed, a.route.hasReplied = l.hasFailed || !a.isRetry, false
		l.shortenPostponement(now, a, l.drawDuration(maxReconnectDelay))
		delay := a.recordFailure(now, failure)
		for index, transfer := range a.Transfers {
			if a.isAnswered[index] || transfer.isDone {
				continue
			}
			if a.delayTransfer(now, transfer, delay); failure.IsRefusal {
				transfer.Refusal = failure.Err
				transfer.exposureCount--
			}
		}
	}
	a.close(now)
}

// Abandon closes the attempt, and ends and returns its transfers that have no result.
func (a *Attempt) Abandon(now time.Time) (abandoned []*Transfer) {
	for index := range a.Transfers {
		if transfer := a.takeAnswer(index); transfer != nil {
			a.lane.finishTransfer(transfer)
			abandoned = append(abandoned, transfer)
		}
	}
	a.close(now)
	return abandoned
}

// recordFailure returns the delay before the next attempt for the same transfers.
func (a *Attempt) recordFailure(now time.Time, failure *Failure) (delay time.Duration) {
	l := a.lane
	a.route.recordFailure(now, failure.RetryAfter, a.jitter)
	// A saturated gateway closes a connection before its TLS handshake. In a stall, all waiting phones would retry a failed gateway.
	// One that accepts no connection has no cost from that, and its failures must not delay the requests to the others.
	isOverload := a.stage == StageHandshaking || failure.Code == api.RefusalCode_REFUSAL_CODE_OVERLOADED
	if !isOverload {
		a.repeatStandby(now)
	}
	if isOverload || now.Before(l.stall.expiresAt) && a.stage >= l.profile.sentStage {
		// Concurrent attempts count once. After the first, another gateway may have capacity.
		if l.overloadCount = max(l.overloadCount, a.overloadCount+1); l.overloadCount > 1 {
			delay = min(minOverloadDelay<<min(2*(l.overloadCount-2), maxDoublings), l.profile.maxOverloadDelay)
		}
	} else if l.failureCount++; l.failureCount > immediateRetryCount {
		delay = min(minRetryDelay<<min(l.failureCount-immediateRetryCount-1, maxDoublings), l.profile.maxRetryDelay)
	}
	l.probeAt = now.Add(delay)
	// PENDING follows a full wait, and gateways that stay overloaded must get fewer requests.
	a.route.needsRetry = failure.Code != api.RefusalCode_REFUSAL_CODE_PENDING && (!isOverload || l.overloadCount <= immediateRetryCount)
	return delay
}

// retryFailedRoute repeats a phone's request at a gateway that has failed, once its backoff has ended. Timeouts double because gateways
// hold the request, which that one does not. The retry owns no transfer, so its failure causes no request to another gateway.
func (l *Lane) retryFailedRoute(now time.Time) {
	ownerIndex := slices.IndexFunc(l.attempts, func(attempt *Attempt) bool { return attempt.ownedCount > 0 })
	if l.profile.maxBatchTransfers > 1 || l.timeoutCount < stalledTimeoutCount || ownerIndex < 0 || l.isExplainedByStall(now) {
		return
	}
	owner := l.attempts[ownerIndex]
	for _, failed := range l.routes {
		if failed.needsRetry && failed != owner.route && !l.driver.IsAwaitingWitnesses() &&
			l.isDue(now, pickLatest(failed.retryAt, owner.timerAt.Add(owner.timeout+2*owner.roundTrip))) {
			l.startAttempt(now, failed, owner.Transfers).isRetry = true
		}
	}
}
