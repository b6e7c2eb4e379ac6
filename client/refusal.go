package client

import (
	"math/bits"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// refusalRetryDelay separates attempts after a refusal that the client does not act on yet.
const refusalRetryDelay = 250 * time.Millisecond

// refusalAction is what follows the refusal of one transfer.
type refusalAction uint8

const (
	retryNow refusalAction = iota
	retryLater
	endTransfer
)

// applyRefusal records the refusal by the gateway with sourceBit, one of gatewayCount. One gateway's refusal never ends a transfer,
// unless the client can confirm the reason, will sign the payment again, or knows no other gateway. availableBits has the
// gateways that are not failing.
func (t *transfer) applyRefusal(
	now time.Time, refusal *RefusalError, sourceBit uint64, gatewayCount int, availableBits uint64,
) refusalAction {
	isPermanent := refusal.RetryAfter == 0 && t.debit == nil
	t.refusal = refusal
	t.isExposed = t.isExposed || refusal.Code == api.RefusalCode_REFUSAL_CODE_PENDING
	if isPermanent {
		t.refusedBy |= sourceBit
	} else {
		t.deferredBy |= sourceBit
	}
	switch canRetry := availableBits&^t.getAvoidedBits() != 0; {
	case isPermanent && refusal.Code == api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE && !signature.Verify(t.Transaction.NewBatchItem()),
		t.endsIfStale && t.debit == nil && refusal.canFollowStalePoint(),
		t.endsIfOutdated && t.debit == nil && refusal.canFollowOldTariff():
		return endTransfer
	case canRetry && t.hasWaited && !isPermanent:
		return retryLater
	case canRetry:
		return retryNow
	case (t.deferredBy == 0 || protocol.NewTimestamp(now) > t.Transaction.ValidUntil) &&
		bits.OnesCount64(t.refusedBy) >= min(2, gatewayCount):
		// After valid_until a deferral does not count, so one gateway cannot delay the result for ever.
		return endTransfer
	}
	t.deferredBy, t.hasWaited = 0, true
	return retryLater
}

// getAvoidedBits returns the gateways that have refused or deferred the transfer.
func (t *transfer) getAvoidedBits() uint64 { return t.refusedBy | t.deferredBy }
