package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

var errStreamEnded = errors.New("stream ended with unresolved transfers")

// attempt is one batch on one stream.
type attempt struct {
	lane      *lane
	route     *route
	batch     []*transfer // An element is nil once it is resolved.
	startedAt time.Time
	// followsSilence means that its latency may be that of a stall, which says nothing about the gateway's backlog.
	followsSilence bool
	hasMessage     bool
	hasResult      bool
	overtakenAt    time.Time // Since then another route has overtaken it at each check, or zero. The lane's mutex guards it.
}

// startAttempt requires the mutex.
func (l *lane) startAttempt(now time.Time, selected *route, batch []*transfer) {
	l.attemptCount++
	started := &attempt{lane: l, route: selected, batch: batch, startedAt: now, followsSilence: l.timeoutCount > 0}
	selected.attempts = append(selected.attempts, started)
	selected.inFlightCount += len(batch)
	selected.unansweredCount++
	selected.sentAt = now
	l.client.workers.Go(started.runAttempt)
}

func (a *attempt) runAttempt() {
	ctx, cancel := context.WithCancelCause(a.lane.client.ctx)
	defer cancel(nil)
	a.watchProgress(ctx, cancel)
	err := errStreamEnded
	for message, streamErr := range a.lane.operation.openStream(ctx, a.route.connection.getService(), a.batch, a.lane.parent == nil) {
		if streamErr == nil {
			a.recordMessage()
			streamErr = a.handleResults(ctx, message)
		}
		if streamErr != nil {
			if err = streamErr; ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			cancel(err)
			break
		}
	}
	a.finishAttempt(err)
}

func (a *attempt) handleResults(ctx context.Context, message resultMessage) error {
	for _, proven := range message.GetResults() {
		if err := a.handleReceipts(ctx, proven); err != nil {
			return err
		}
	}
	for _, refusal := range message.GetRefusals() {
		var refused []*transfer
		for _, index := range refusal.GetIndexes() {
			if index < uint32(len(a.batch)) && a.batch[index] != nil {
				refused = append(refused, a.batch[index])
				a.batch[index] = nil
			}
		}
		if refusal.GetCode() == api.RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED && a.lane.parent == nil {
			a.lane.handleSkipped(a.route, refused)
		} else {
			a.lane.handleRefusal(a.route, refused, newRefusalError(refusal), len(refused) == len(a.batch))
		}
	}
	return nil
}

// handleRefusal retries refused transfers or ends them.
func (l *lane) handleRefusal(source *route, refused []*transfer, refusal *RefusalError, isWholeBatch bool) {
	now, delay := time.Now(), failover.FindRetryAfter(refusal)
	isPermanent := delay == 0 && l.operation == submitOperation
	l.mutex.Lock()
	source.inFlightCount -= len(refused)
	if refusal.Code == api.RefusalCode_REFUSAL_CODE_OVERLOADED || refusal.Code == api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT {
		source.recordOverload()
	}
	if !isPermanent && isWholeBatch && source.inFlightCount == 0 && refusal.Code != api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT {
		source.health.RecordFailure(now, refusal)
	}
	var availableBits uint64
	routeCount := len(l.routes)
	for _, other := range l.routes {
		if other.isAvailable(now) {
			availableBits |= other.connection.bit
		}
	}
	l.mutex.Unlock()
	var byAction [endTransfer + 1][]*transfer
	for _, pending := range refused {
		action := pending.applyRefusal(now, refusal, source.connection.bit, routeCount, availableBits)
		byAction[action] = append(byAction[action], pending)
	}
	l.enqueueTransfers(byAction[retryNow], 0)
	l.enqueueTransfers(byAction[retryLater], max(delay, refusalRetryDelay))
	l.releaseTransfers(byAction[endTransfer])
	for _, pending := range byAction[endTransfer] {
		l.client.finishTransfer(pending, pending.newRefusedResult())
	}
}

// handleReceipts trusts the indexes of proven only to find the receipt to compare with a transaction.
func (a *attempt) handleReceipts(ctx context.Context, proven *api.ProvenReceipts) error {
	client := a.lane.client
	proof, err := client.verifyReceipts(ctx, &a.route.connection.source, proven.GetReceiptProof())
	if err != nil {
		return err
	}
	indexes, positions := proven.GetIndexes(), proven.GetReceiptPositions()
	if len(indexes) != len(positions) {
		return fmt.Errorf("%w: %d indexes for %d receipt positions", protocol.ErrInvalidProof, len(indexes), len(positions))
	}
	resolved := make([]*transfer, 0, len(indexes))
	receipts := make([]*protocol.Receipt, 0, len(indexes))
	for position, index := range indexes {
		receipt := a.findResult(index, proof.Receipts, positions[position])
		if receipt == nil {
			err = fmt.Errorf("%w: the receipt for element %d does not match it", protocol.ErrInvalidProof, index)
			break
		}
		resolved = append(resolved, a.batch[index])
		receipts = append(receipts, receipt)
		a.batch[index] = nil
	}
	if len(resolved) > 0 {
		a.recordProgress(len(resolved))
		a.lane.releaseTransfers(resolved)
		client.reportReceipts(resolved, receipts)
	}
	return err
}

// findResult returns receipts[position] if it matches the unresolved element at index, or else nil.
func (a *attempt) findResult(index uint32, receipts []protocol.Receipt, position uint32) *protocol.Receipt {
	// On a 32-bit platform, int(index) can be negative.
	if index >= uint32(len(a.batch)) || a.batch[index] == nil || position >= uint32(len(receipts)) {
		return nil
	}
	pending, receipt := a.batch[index], &receipts[position]
	if pending.debit != nil && isCreditOf(pending.debit, receipt) ||
		pending.debit == nil && receipt.Consumes(&pending.Transaction.TransactionContent) {
		return receipt
	}
	return nil
}

// reportReceipts finishes each transfer with its receipt, or moves it to its destination's credit lane.
func (c *Client) reportReceipts(transfers []*transfer, receipts []*protocol.Receipt) {
	debited := map[protocol.ShardID][]*transfer{}
	for index, pending := range transfers {
		receipt := receipts[index]
		if pending.debit != nil {
			c.finishTransfer(pending, pending.newSettledResult(receipt))
			continue
		}
		result := pending.classifyReceipt(receipt)
		if result.Status != StatusDebited {
			c.finishTransfer(pending, result)
			continue
		}
		debited[receipt.Counterparty.Shard] = append(debited[receipt.Counterparty.Shard], pending)
		pending.recordDebit(result)
	}
	for destination, group := range debited {
		lanes, err := c.openLanes(destination, group[0].Transaction.Sender.Shard)
		if err == nil {
			lanes.credits.enqueueTransfers(group, 0)
			continue
		}
		for _, pending := range group {
			c.abandonTransfer(pending, err)
		}
	}
}

// finishAttempt returns the unresolved transfers to the lane. cause says why they are unresolved.
func (a *attempt) finishAttempt(cause error) {
	l := a.lane
	unresolved := slices.DeleteFunc(a.batch, func(pending *transfer) bool { return pending == nil })
	refusal, isRefusal := errors.AsType[*RefusalError](cause)
	if len(unresolved) > 0 && l.client.ctx.Err() == nil {
		a.route.connection.streamErr.Store(&cause)
	}
	l.mutex.Lock()
	l.attemptCount--
	a.markAnswered()
	a.route.attempts = slices.DeleteFunc(a.route.attempts, func(other *attempt) bool { return other == a })
	a.route.inFlightCount -= len(unresolved)
	if len(unresolved) > 0 {
		a.recordFailure(time.Now(), cause)
	}
	needsSearch := len(unresolved) > 0 && l.client.ctx.Err() == nil && time.Since(l.progressAt) > lightclient.SearchDelay
	l.mutex.Unlock()
	if needsSearch {
		l.client.discovery.startSearch(searchOperatorCount)
	}
	if conflict, isHalted := errors.AsType[*lightclient.ConflictError](cause); isHalted {
		l.releaseTransfers(unresolved)
		for _, pending := range unresolved {
			l.client.abandonTransfer(pending, conflict)
		}
		return
	}
	for _, pending := range unresolved {
		if isRefusal {
			pending.refusal = refusal
		} else {
			pending.isExposed = true
		}
		if errors.Is(cause, errAttemptTimeout) {
			pending.deferredBy |= a.route.connection.bit
		}
	}
	l.enqueueTransfers(unresolved, 0)
}
