package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// Status is what is known about a payment.
type Status = lightclient.Status

// Statuses, as package lightclient describes them.
const (
	StatusUnknown     = lightclient.StatusUnknown
	StatusRefused     = lightclient.StatusRefused
	StatusDebited     = lightclient.StatusDebited
	StatusSettled     = lightclient.StatusSettled
	StatusRejected    = lightclient.StatusRejected
	StatusNotExecuted = lightclient.StatusNotExecuted
	StatusConflict    = lightclient.StatusConflict
	StatusImported    = lightclient.StatusImported
)

// ErrKeyConflict means that a payment key names a payment with other content.
var ErrKeyConflict = errors.New("the payment key names another payment")

var errImported = errors.New("the payment key names the payment under an imported nonce; Account.Pay and Account.LookUpKey give its result")

// Result is the verified state of a payment.
type Result struct {
	Key string // The name of the payment, if the request had one or the Account generated it.
	// ID is that of the signing that executed, or else of the newest one. It is zero if nothing was signed.
	ID protocol.Hash
	// Nonce is 0 for a payment with a key until it has executed. The ledger then gives it one.
	Nonce  uint64
	Status Status
	// Receipt used the key or nonce: the debit, the rejection or the cancellation. With StatusConflict, with ErrUnknownPayload,
	// and with StatusNotExecuted under a nonce, it can be another payment's receipt or a void receipt.
	Receipt *protocol.Receipt
	Credit  *protocol.Receipt // The destination's receipt of a settled cross-shard transfer.
	// Err says why a last result is not final: ErrKeyConflict, a *RefusalError, a *lightclient.ConflictError,
	// an error of package protocol for an invalid payment, or ErrClosed.
	Err error
}

// newReceiptResult returns the result of the transaction that receipt names, which must be a sender's.
func newReceiptResult(receipt *protocol.Receipt) Result {
	result := Result{ID: receipt.TransactionID, Nonce: receipt.Nonce, Status: lightclient.ClassifyOwnReceipt(receipt), Receipt: receipt}
	if result.Status == StatusImported {
		result.Err = errImported
	}
	return result
}

// Callbacks receive the results of one payment. They run on the client's goroutines, concurrently with those
// of other payments, and must not block.
type Callbacks struct {
	// OnResult is called exactly once, with the final result or with the last known one.
	OnResult func(Result)
	// OnDebited, if not nil, is called before OnResult when a cross-shard transfer is debited.
	OnDebited func(Result)
}

// Submission is a signed transaction with its Callbacks.
type Submission struct {
	Transaction *protocol.Transaction
	OnResult    func(Result)
	OnDebited   func(Result)
	// endsIfStale makes one gateway's word for a stale point enough, because the payment is then signed again.
	endsIfStale bool
	// endsIfOutdated is the same for a fee limit or an expiry that was chosen without reading the shard.
	endsIfOutdated bool
	operations     *operationLog // Nil if a receipt holds the transaction's whole content.
}

// transfer is a pending Submission in one lane.
type transfer struct {
	Submission
	state dispatch.Transfer
}

// newTransfer returns a transfer that waits for the credit of debit, or if that is nil for its own receipt.
func newTransfer(submission Submission, debit *protocol.Receipt) *transfer {
	created := &transfer{Submission: submission, state: dispatch.Transfer{Transaction: submission.Transaction, Debit: debit}}
	created.state.Owner = created
	return created
}

func getTransfer(state *dispatch.Transfer) *transfer {
	owner, _ := state.Owner.(*transfer)
	return owner
}

// acceptsRefusal reports whether one gateway's word is enough, because the client can confirm it or will sign the payment again.
func (t *transfer) acceptsRefusal(refusal *RefusalError) bool {
	return t.state.Debit == nil && (t.endsIfStale && refusal.canFollowStalePoint() || t.endsIfOutdated && refusal.canFollowOldTariff() ||
		refusal.Code == api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE && !signature.Verify(t.Transaction.NewBatchItem()))
}

// newResult returns a result that no receipt of the transfer's own payment proves.
func (s *Submission) newResult(status Status, cause error) Result {
	return Result{ID: s.Transaction.ID, Nonce: s.Transaction.Nonce, Status: status, Err: cause}
}

// newRefusedResult returns the result of the newest refusal. A gateway without the history cannot tell whether the payment has executed.
func (t *transfer) newRefusedResult() Result {
	if newFailure(t.state.Refusal).Code == historyIncomplete {
		return t.newResult(StatusUnknown, t.state.Refusal)
	}
	return t.newResult(StatusRefused, t.state.Refusal)
}

// classifyReceipt returns the result that receipt, which consumes the transaction, proves.
func (s *Submission) classifyReceipt(receipt *protocol.Receipt) Result {
	result := s.newResult(lightclient.ClassifyReceipt(s.Transaction, receipt), nil)
	if result.Status == StatusUnknown && s.operations != nil {
		result.Status = s.operations.classifyReceipt(s.Transaction, receipt)
	}
	switch {
	case result.Status == StatusUnknown:
		result.Err = fmt.Errorf("%w: transaction %s of the kind %s, which is %s",
			ErrUnknownPayload, receipt.TransactionID, receipt.Operation, lightclient.ClassifyOwnReceipt(receipt))
	case result.Status == StatusConflict:
		result.Err = fmt.Errorf("%w: %s of %d minor units to %s with the reference %q",
			ErrKeyConflict, receipt.Operation, receipt.Amount, receipt.Counterparty, receipt.Reference)
	case result.Status != StatusNotExecuted || receipt.Kind == protocol.ReceiptCancelled:
		return newReceiptResult(receipt)
	}
	result.Receipt = receipt
	return result
}

func isCreditOf(debit, receipt *protocol.Receipt) bool {
	return receipt.Kind == protocol.ReceiptCredit && receipt.TransactionID == debit.TransactionID && receipt.Account == debit.Counterparty
}

func (t *transfer) reportDebit(result Result) {
	if t.OnDebited != nil {
		t.OnDebited(result)
	}
}

func (t *transfer) newSettledResult(credit *protocol.Receipt) Result {
	result := newReceiptResult(t.state.Debit)
	result.Status, result.Credit = StatusSettled, credit
	return result
}

// Submit queues a transaction, and blocks only while Options.MaxPending others have no result. ctx
// bounds that wait alone: the client retries until it has a result or is closed. After an error no
// callback runs. Submitting the same payment again, in this or another signing, is safe and gives the
// same result. Account.SubmitPayment also signs, and signs again when that is needed.
//
// A transaction takes one HTTP/1.1 request to its final result. From the first concurrent one on, or after Prepare,
// transactions share batches on HTTP/2 streams.
func (c *Client) Submit(ctx context.Context, submission Submission) error {
	transaction := submission.Transaction
	if err := transaction.Validate(c.network.ID, len(c.shards)); err != nil {
		submission.OnResult(submission.newResult(StatusRefused, err))
		return nil
	}
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	if _, err := c.GetCheckpoint(transaction.Sender.Shard); err != nil {
		return err
	}
	if isCrossShard(transaction) {
		if _, err := c.GetCheckpoint(transaction.Recipient.Shard); err != nil {
			return err
		}
	}
	if !transaction.Kind.HasReference() && transaction.Kind != protocol.KindCancel && transaction.Kind != protocol.KindCapture {
		submission.operations = &c.operations
		c.operations.recordSigning(transaction)
	}
	err := c.capacity.Acquire(ctx, 1)
	if pending := newTransfer(submission, nil); err == nil && !c.startSingle(pending) {
		if err = c.admitToLane(pending); err != nil {
			c.capacity.Release(1)
		}
	}
	return err
}

func isCrossShard(transaction *protocol.Transaction) bool {
	return transaction.Recipient.Shard != transaction.Sender.Shard && transaction.Kind == protocol.KindTransfer
}

// Execute submits a transaction and waits. The error is nil exactly if the result is final. If ctx ends
// first, Execute returns the last known result, and the client keeps trying until it is closed.
// submission.OnResult may be nil.
func (c *Client) Execute(ctx context.Context, submission Submission) (Result, error) {
	callbacks := Callbacks{OnResult: submission.OnResult, OnDebited: submission.OnDebited}
	terms, content := paymentTerms{transactionID: submission.Transaction.ID}, &submission.Transaction.TransactionContent
	return c.awaitSharedResult(ctx, &c.unfinished, terms, content, callbacks, nil, func(callbacks Callbacks) (Result, error) {
		submission.OnResult, submission.OnDebited = callbacks.OnResult, callbacks.OnDebited
		return submission.newResult(StatusUnknown, nil), c.Submit(ctx, submission)
	})
}

// awaitResult waits until ctx ends for the result of the payment that start begins. start returns what is known
// without a callback. Either of callbacks may be nil.
func (c *Client) awaitResult(
	ctx context.Context, content *protocol.TransactionContent, callbacks Callbacks, start func(Callbacks) (Result, error),
) (Result, error) {
	var latest atomic.Pointer[Result]
	recordResult := func(callback func(Result), result Result) {
		latest.Store(&result)
		if callback != nil {
			callback(result)
		}
	}
	done := make(chan struct{})
	result, err := start(Callbacks{
		OnDebited: func(result Result) { recordResult(callbacks.OnDebited, result) },
		OnResult:  func(result Result) { recordResult(callbacks.OnResult, result); close(done) },
	})
	if err == nil {
		select {
		case <-done:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	if reported := latest.Load(); reported != nil {
		result = *reported
	}
	if result.Err == nil && !result.Status.IsFinal() {
		result.Err = c.explainResult(content, result.Status, err)
	}
	return result, result.Err
}

func (c *Client) finishTransfer(pending *transfer, result Result) {
	c.capacity.Release(1)
	result.Err = c.explainResult(&pending.Transaction.TransactionContent, result.Status, result.Err)
	pending.OnResult(result)
}

// newAbandonedResult returns the last known result of a transfer that the client stops pursuing for cause.
func (t *transfer) newAbandonedResult(cause error) Result {
	switch {
	case t.state.Debit != nil:
		result := newReceiptResult(t.state.Debit)
		result.Err = cause
		return result
	case t.state.Refusal != nil && !t.state.IsExposed():
		return t.newRefusedResult()
	}
	return t.newResult(StatusUnknown, cause)
}
