package client

import (
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// singleTransfer is a transfer that shares no request with others, with a lane of its own. It usually needs one request, to a gateway
// of the sender's shard. After a cross-shard debit, further attempts ask the destination's gateways.
type singleTransfer struct {
	lane
	*transfer
	startedAt    time.Time
	releaseNonce func() // Nil unless a batch lane counts the transaction. The client's mutex guards it.
	// The lane's mutex guards these.
	attempts     []*singleAttempt // The open ones, oldest first.
	stallProof   *protocol.StallProof
	watches      []*stallWatch
	hasDatagrams bool // The gateway of stallProof holds the request by datagram.
}

// startSingle reports false if pending must join a batch instead, as in a client that has ever had concurrent transfers.
func (c *Client) startSingle(pending *transfer) bool {
	shard := pending.Transaction.Sender.Shard
	if c.findLanes(shard) != nil {
		return false
	}
	c.mutex.Lock()
	if c.ctx.Err() != nil || canBatch && (c.findLanes(shard) != nil || c.single != nil) {
		c.mutex.Unlock()
		return false
	}
	s := &singleTransfer{lane: lane{isHedgedLocally: true}, transfer: pending, startedAt: time.Now()}
	s.finishTransfer, c.single = s.finishSingle, s
	c.openLane(&s.lane, shard, singleProfile, s)
	s.machine.AddTransfer(&pending.state)
	c.mutex.Unlock()
	s.update(func(time.Time) {})
	return true
}

func (s *singleTransfer) finishSingle(pending *transfer, result Result) {
	c := s.client
	s.stopWatches()
	c.mutex.Lock()
	delete(c.lanes, &s.lane)
	c.single = nil
	releaseNonce := s.releaseNonce
	if c.mutex.Unlock(); releaseNonce != nil {
		releaseNonce()
	}
	c.finishTransfer(pending, result)
	c.tickets.saveChanges()
}

// StartAttempt implements dispatch.Driver.
func (s *singleTransfer) StartAttempt(attempt *dispatch.Attempt) {
	ctx, cancel := context.WithCancel(s.client.ctx)
	started := &singleAttempt{
		Attempt: attempt, owner: s, gateway: getConnection(attempt.Gateway), debit: s.state.Debit, cancel: cancel, startedAt: time.Now(),
	}
	attempt.Handle, s.attempts = started, append(s.attempts, started)
	s.client.workers.Go(func() {
		receipt, err := started.fetchResult(ctx)
		if isClosed := ctx.Err() != nil; !isClosed {
			s.handleEvent(started, receipt, err)
		}
	})
}

// CloseAttempt implements dispatch.Driver.
func (s *singleTransfer) CloseAttempt(attempt *dispatch.Attempt) {
	for index, open := range s.attempts {
		if open.Attempt == attempt {
			open.cancel()
			s.attempts = append(s.attempts[:index], s.attempts[index+1:]...)
			return
		}
	}
}

// handleEvent takes a verified receipt of attempt, or the error that has ended it.
func (s *singleTransfer) handleEvent(attempt *singleAttempt, receipt *protocol.Receipt, cause error) {
	var result Result
	var isLast bool
	s.update(func(now time.Time) {
		switch {
		case attempt.IsClosed():
		case cause != nil:
			result, isLast = s.handleFailure(now, attempt, cause)
		default:
			result, isLast = s.handleReceipt(now, attempt, receipt)
		}
		if isLast {
			s.stopMachine()
		}
	})
	if isLast {
		s.finishSingle(s.transfer, result)
	}
}

func (s *singleTransfer) handleReceipt(now time.Time, attempt *singleAttempt, receipt *protocol.Receipt) (result Result, isLast bool) {
	if s.state.Debit != nil && !isCreditOf(s.state.Debit, receipt) { // Another attempt has brought the debit first.
		return Result{}, false
	}
	if s.recordWinner(now, attempt); s.state.Debit != nil {
		return s.newSettledResult(receipt), true
	}
	if result = s.classifyReceipt(receipt); result.Status != StatusDebited {
		return result, true
	}
	s.reportDebit(result)
	if _, result.Err = s.client.GetCheckpoint(receipt.Counterparty.Shard); result.Err != nil { // A cancellation does not name that shard.
		return result, true
	}
	s.shard, s.stallProof = receipt.Counterparty.Shard, nil
	s.stopWatches()
	attempt.HandleDebit(now, receipt, s.listGateways())
	return Result{}, false
}

// recordWinner counts a failure for each gateway that winner has overtaken, so that the next transfer starts elsewhere.
func (s *singleTransfer) recordWinner(now time.Time, winner *singleAttempt) {
	for _, overtaken := range s.attempts {
		if overtaken == winner {
			break
		}
		if overtaken.debit == s.state.Debit {
			overtaken.gateway.GetHealth().RecordFailure(now, nil)
		}
		if overtaken.IsUnanswered() && !winner.HasDatagrams() {
			overtaken.gateway.recordDatagramFailure(now)
		}
	}
	if s.state.Debit == nil && s.stallProof == nil {
		winner.gateway.resultLatency.Store(int64(now.Sub(winner.startedAt)))
	}
	winner.gateway.GetHealth().RecordSuccess()
	winner.gateway.streamErr.Store(nil)
}

func (s *singleTransfer) handleFailure(now time.Time, attempt *singleAttempt, cause error) (result Result, isLast bool) {
	if conflict, isHalted := errors.AsType[*lightclient.ConflictError](cause); isHalted {
		return s.newAbandonedResult(conflict), true
	} else if errors.Is(cause, errReleased) {
		attempt.HandleRelease(now)
		return Result{}, false
	}
	failure := newFailure(cause)
	if attempt.debit == s.state.Debit && (!failure.IsRefusal || failover.FindRetryAfter(cause) > 0) {
		attempt.gateway.streamErr.Store(&cause)
		attempt.gateway.GetHealth().RecordFailure(now, cause)
	}
	if refusal, _ := errors.AsType[*RefusalError](cause); !failure.IsRefusal {
		attempt.HandleFailure(now, failure)
	} else if attempt.HandleRefusal(now, 0, failure, s.acceptsRefusal(refusal)) {
		return s.newRefusedResult(), true
	}
	return Result{}, false
}
