package client

import (
	"math/bits"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

const (
	// refusalRetryDelay separates attempts after a refusal that the client does not act on yet.
	refusalRetryDelay = 250 * time.Millisecond
	// The attempts to prove an expiry outlast the clock drift and an idle shard's block interval.
	maxExpiryChecks  = 5
	expiryCheckDelay = time.Second
)

// handleRefusal retries refused transfers or ends them. One gateway's refusal never ends a transfer,
// unless the client can confirm the reason or knows no other gateway.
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
	if refusal.Code == api.RefusalCode_REFUSAL_CODE_OVERLOADED {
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
		case isPermanent && hasBadSignature[index]:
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
	l.reportRefused(ended)
}

// reportRefused ends transfers as StatusRefused, or as StatusNotExecuted where the sender's state proves
// that they expired. An expired transfer without that proof is sent again: either the state was too old,
// or another transaction has used its nonce since, and then a gateway answers with that receipt.
func (l *lane) reportRefused(transfers []*transfer) {
	senders := map[protocol.Address]*Balance{}
	var repeated []*transfer
	for _, pending := range transfers {
		transaction, result := pending.Transaction, Result{Status: StatusRefused, Err: pending.refusal}
		if pending.Sender != nil && protocol.NewTimestamp(time.Now().Add(protocol.MaxClockDrift)) > transaction.ValidUntil {
			sender, isRead := senders[transaction.Sender]
			if !isRead {
				sender = l.client.readSender(pending.Sender)
				senders[transaction.Sender] = sender
			}
			if sender != nil && lightclient.IsExpiryProved(transaction, sender) {
				result = Result{Status: StatusNotExecuted}
			} else {
				pending.expiryCheckCount++
				if pending.expiryCheckCount < maxExpiryChecks {
					pending.refusedBy = 0
					repeated = append(repeated, pending)
					continue
				}
			}
		}
		l.releaseTransfers([]*transfer{pending})
		l.client.finishTransfer(pending, result)
	}
	l.enqueueTransfers(repeated, expiryCheckDelay)
}

// readSender returns a verified state of any age, or nil if there is none: the refusal then stands.
func (c *Client) readSender(sender TokenSource) *Balance {
	token, err := sender.IssueToken(c.ctx, protocol.ScopeBalance)
	if err != nil {
		return nil
	}
	balance, _ := acceptStale(c.GetBalance(c.ctx, token))
	return balance
}
