package client

import (
	"context"
	"sync/atomic"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// Status is what is known about a transaction.
type Status = lightclient.Status

// Statuses, as package lightclient describes them.
const (
	StatusUnknown     = lightclient.StatusUnknown
	StatusRefused     = lightclient.StatusRefused
	StatusDebited     = lightclient.StatusDebited
	StatusSettled     = lightclient.StatusSettled
	StatusRejected    = lightclient.StatusRejected
	StatusNotExecuted = lightclient.StatusNotExecuted
)

// Result is the verified state of a transaction.
type Result struct {
	ID     protocol.Hash
	Nonce  uint64
	Status Status
	// Receipt consumed the sender's nonce: the debit or the rejection, or with StatusNotExecuted another
	// transaction's receipt or a void receipt. It is nil for an expired transaction.
	Receipt *protocol.Receipt
	Credit  *protocol.Receipt // The destination's receipt of a settled cross-shard transfer.
	// Err says why a last result is not final: a *RefusalError, a *lightclient.ConflictError, an error
	// of package protocol for an invalid transaction, or ErrClosed.
	Err error
}

// Submission is a signed transaction with the callbacks for its results. Callbacks run on the client's
// goroutines, concurrently with those of other submissions, and must not block.
type Submission struct {
	Transaction *protocol.Transaction
	// OnResult is called exactly once, with the final result or with the last known one.
	OnResult func(Result)
	// OnDebited, if not nil, is called before OnResult when a cross-shard transfer is debited.
	OnDebited func(Result)
	// Sender, if not nil, lets the client prove that an expired transaction is StatusNotExecuted.
	// Without it such a transaction ends as StatusRefused.
	Sender TokenSource
}

// transfer is a pending Submission. One queue or one attempt owns it at a time.
type transfer struct {
	Submission
	debit            *protocol.Receipt
	refusal          *RefusalError // The newest one.
	refusedBy        uint64        // A bit for each gateway that refused it without a retry delay.
	hasWaited        bool          // All gateways have deferred it once, so each further refusal is followed by its delay.
	deferredBy       uint64        // A bit for each gateway that refused it with a retry delay in the current round.
	isExposed        bool          // A gateway received it and left it unanswered or pending, so it may be in a pool.
	expiryCheckCount uint8         // Of the failed attempts to prove that it expired.
}

// Submit queues a transaction, and blocks only while Options.MaxPending others have no result. ctx
// bounds that wait alone: the client retries until it has a result or is closed. After an error no
// callback runs. Submitting the same transaction again is safe and gives the same result.
func (c *Client) Submit(ctx context.Context, submission Submission) error {
	transaction := submission.Transaction
	if err := transaction.Validate(c.network.ID, len(c.shards)); err != nil {
		submission.OnResult(Result{ID: transaction.ID, Nonce: transaction.Nonce, Status: StatusRefused, Err: err})
		return nil
	}
	source, err := c.openLanes(transaction.Sender.Shard, transaction.Sender.Shard)
	if err != nil {
		return err
	}
	if transaction.Recipient.Shard != transaction.Sender.Shard && transaction.Kind == protocol.KindTransfer {
		if _, err := c.openLanes(transaction.Recipient.Shard, transaction.Sender.Shard); err != nil {
			return err
		}
	}
	if err := c.capacity.Acquire(ctx, 1); err != nil {
		return err
	}
	if !source.submissions.admitTransfer(&transfer{Submission: submission}) {
		c.capacity.Release(1)
		return ErrClosed
	}
	return nil
}

// Execute submits a transaction and waits. The error is nil exactly if the result is final. If ctx ends
// first, Execute returns the last known result, and the client keeps trying until it is closed.
// submission.OnResult may be nil.
func (c *Client) Execute(ctx context.Context, submission Submission) (Result, error) {
	var latest atomic.Pointer[Result]
	latest.Store(&Result{ID: submission.Transaction.ID, Nonce: submission.Transaction.Nonce, Status: StatusUnknown})
	recordResult := func(callback func(Result), result Result) {
		latest.Store(&result)
		if callback != nil {
			callback(result)
		}
	}
	done := make(chan struct{})
	err := c.Submit(ctx, Submission{
		Transaction: submission.Transaction, Sender: submission.Sender,
		OnDebited: func(result Result) { recordResult(submission.OnDebited, result) },
		OnResult:  func(result Result) { recordResult(submission.OnResult, result); close(done) },
	})
	if err == nil {
		select {
		case <-done:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	result := *latest.Load()
	if result.Err == nil && !result.Status.IsFinal() {
		result.Err = err
	}
	return result, result.Err
}

func (c *Client) finishTransfer(pending *transfer, result Result) {
	result.ID, result.Nonce = pending.Transaction.ID, pending.Transaction.Nonce
	c.capacity.Release(1)
	pending.OnResult(result)
}

// abandonTransfer reports the last known result of a transfer that the client stops pursuing for cause.
func (c *Client) abandonTransfer(pending *transfer, cause error) {
	switch {
	case pending.debit != nil:
		c.finishTransfer(pending, Result{Status: StatusDebited, Receipt: pending.debit, Err: cause})
	case pending.refusal != nil && !pending.isExposed:
		c.finishTransfer(pending, Result{Status: StatusRefused, Err: pending.refusal})
	default:
		c.finishTransfer(pending, Result{Status: StatusUnknown, Err: cause})
	}
}
