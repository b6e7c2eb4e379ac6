package client

import (
	"math/bits"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// refusalRetryDelay separates attempts after a refusal that the client does not act on yet.
const refusalRetryDelay = 250 * time.Millisecond

// handleRefusal retries refused transfers or ends them. One gateway's refusal never ends a transfer,
// unless the client can confirm the reason, will sign the payment again, or knows no other gateway.
func (l *lane) handleRefusal(source *route, refused []*transfer, refusal *RefusalError, isWholeBatch bool) {
	now, delay := time.Now(), failover.FindRetryAfter(refusal)
	isPermanent := delay == 0 && l.operation == submitOperation
	hasBadSignature := make([]bool, len(refused))
	for index, pending := range refused {
		hasBadSignature[index] = refusal.Code == api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE &&
			!signature.Verify(pending.Transaction.NewBatchItem())
	}
	var retried, delayed, ended []*transfer
	l.mutex.Lock()
	source.inFlightCount -= len(refused)
	if refusal.Code == api.RefusalCode_REFUSAL_CODE_OVERLOADED || refusal.Code == api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT {
		source.recordOverload()
	}
	if !isPermanent && isWholeBatch && source.inFlightCount == 0 && refusal.Code != api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT {
		source.health.RecordFailure(now, refusal)
	}
	for index, pending := range refused {
		pending.refusal = refusal
		pending.isExposed = pending.isExposed || refusal.Code == api.RefusalCode_REFUSAL_CODE_PENDING
		if isPermanent {
			pending.refusedBy |= source.bit
		} else {
			pending.deferredBy |= source.bit
		}
		switch hasAlternative := l.hasAvailableRoute(now, pending.refusedBy|pending.deferredBy); {
		case isPermanent && hasBadSignature[index],
			pending.endsIfStale && pending.debit == nil && refusal.canFollowStalePoint():
			ended = append(ended, pending)
		case hasAlternative && pending.hasWaited && !isPermanent:
			delayed = append(delayed, pending)
		case hasAlternative:
			retried = append(retried, pending)
		case (pending.deferredBy == 0 || protocol.NewTimestamp(now) > pending.Transaction.ValidUntil) &&
			bits.OnesCount64(pending.refusedBy) >= min(2, len(l.routes)):
			// After valid_until a deferral does not count, so one gateway cannot delay the result for ever.
			ended = append(ended, pending)
		default:
			pending.deferredBy = 0
			pending.hasWaited = true
			delayed = append(delayed, pending)
		}
	}
	l.mutex.Unlock()
	l.enqueueTransfers(retried, 0)
	l.enqueueTransfers(delayed, max(delay, refusalRetryDelay))
	l.releaseTransfers(ended)
	for _, pending := range ended {
		l.client.finishTransfer(pending, pending.newRefusedResult())
	}
}
