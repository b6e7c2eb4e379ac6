package submission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/pool"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/resultcache"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

const (
	// An element takes decodedElementBytes however short it is. The charge for the request's body covers that from paidElementBytes on.
	decodedElementBytes = 320
	paidElementBytes    = 80
	// maxMalformedCauses bounds the malformed elements of one request whose refusal names its own cause.
	maxMalformedCauses = 16
)

var errMalformedElements = fmt.Errorf("%w: more than %d transactions are malformed", apierror.ErrMalformed, maxMalformedCauses)

var errUseUncertified = fmt.Errorf("%w: it lacks the certificate of the block that used the nonce or payment key", apierror.ErrNotCaughtUp)

// transactionList is the elements of a request to admit transactions.
type transactionList struct {
	Request
	client       *httplimit.Client
	transactions []*protocol.Transaction // Nil where an element is refused before admission.
	// encoded replaces transactions while a request of one element waits, because the pool has a decoded copy.
	encoded [][]byte
}

// Submit admits the encoded transactions, and sends the refusals of those that are invalid. It waits while the event loop has a
// backlog of other transactions.
func (s *Service) Submit(ctx context.Context, encoded [][]byte, options Options) (*Request, error) {
	if err := cmp.Or(apierror.CheckElementCount("transactions", len(encoded)), s.checkAccepting()); err != nil {
		return nil, err
	}
	r := &transactionList{Request: s.newRequest(len(encoded), options), client: httplimit.GetClient(ctx)}
	r.elements = r
	err := r.decodeTransactions(ctx, encoded)
	if err == nil && !r.client.TrySkipVerification(len(encoded)) {
		err = r.verifyInQueue(ctx)
	}
	if err == nil && !r.IsDone() {
		err = s.config.Follower.Submit(ctx, r.source, slices.Clone(r.transactions))
	}
	if err == nil {
		err = r.flushResponses(ctx)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	if len(encoded) == 1 {
		r.encoded, r.transactions = encoded, nil
	}
	return &r.Request, nil
}

func (*transactionList) stopWaiting() {}

func (r *transactionList) observeRefusals(refusals []*api.Refusal) {
	r.client.RecordForgeries(countForgeries(refusals))
}

// describeCached precedes every other use of a refused element. It needs no signature check, because the ID of a transaction
// covers its signature.
func (r *transactionList) describeCached(index uint32) elementLookup {
	if r.transactions == nil {
		r.transactions = protocol.DecodeTransactions(r.encoded, func(int, error) {}) // It has been decoded before.
	}
	transaction := r.transactions[index]
	return elementLookup{
		index: index, cacheKey: resultcache.NewTransactionKey(&transaction.Sender, transaction.PaymentKey, transaction.Nonce),
		query: lookup.ReceiptQuery{ID: transaction.ID}, checkResult: newOwnReceiptCheck(transaction),
	}
}

// countForgeries counts the refusals that cost a signature check and that need no funded account.
func countForgeries(refusals []*api.Refusal) (count int) {
	for _, refusal := range refusals {
		switch refusal.GetCode() {
		case api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE,
			api.RefusalCode_REFUSAL_CODE_WRONG_KEY,
			api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER:
			count += len(refusal.GetIndexes())
		}
	}
	return count
}

func (r *transactionList) decodeTransactions(ctx context.Context, encoded [][]byte) error {
	s, shortCount := r.service, 0
	for _, element := range encoded {
		if len(element) < paidElementBytes {
			shortCount++
		}
	}
	if shortCount > 0 {
		if err := httplimit.ChargeMemory(ctx, shortCount*decodedElementBytes); err != nil {
			return err
		}
	}
	r.transactions = protocol.DecodeTransactions(encoded, func(index int, err error) {
		if len(r.refusals) < maxMalformedCauses {
			r.refuseElement(uint32(index), apierror.NewMalformedError("transaction", err))
		} else {
			r.refuseElement(uint32(index), errMalformedElements)
		}
	})
	for index, transaction := range r.transactions {
		if transaction == nil {
			continue
		}
		err := cmp.Or(transaction.Validate(s.config.Network, s.config.Scope.ShardCount),
			s.config.Scope.CheckShard(transaction.Sender.Shard))
		if err != nil {
			r.refuseElement(uint32(index), err)
			r.transactions[index] = nil
		}
	}
	return nil
}

func (r *transactionList) listDecoded() (indexes []uint32) {
	for index, transaction := range r.transactions {
		if transaction != nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (r *transactionList) selectTransactions(indexes []uint32) []*protocol.Transaction {
	selected := make([]*protocol.Transaction, len(indexes))
	for position, index := range indexes {
		selected[position] = r.transactions[index]
	}
	return selected
}

// verifyInQueue refuses forged transactions before they can occupy the pool and its signature checks.
func (r *transactionList) verifyInQueue(ctx context.Context) error {
	for indexes := range slices.Chunk(r.listDecoded(), ExaminedPerMessage) {
		if err := r.service.config.SignatureQueue.RunWork(ctx, func() error {
			r.refuseInvalidSignatures(indexes, func(int) error { return protocol.ErrInvalidSignature })
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r *transactionList) refuseInvalidSignatures(indexes []uint32, getError func(position int) error) {
	for _, position := range protocol.FindInvalidSignatures(r.selectTransactions(indexes)) {
		r.refuseElement(indexes[position], getError(position))
		r.transactions[indexes[position]] = nil
	}
}

// needsExamination reports whether a refusal with err would tell something about the sender's account to
// someone without its key. The pool gives pool.ErrUndelivered only after it has checked the key and the signature.
func (*transactionList) needsExamination(err error) bool {
	return !errors.Is(err, pool.ErrFull) && !errors.Is(err, pool.ErrSenderLimit) && !errors.Is(err, pool.ErrUndelivered) &&
		!errors.Is(err, pool.ErrDiskBudget) && !errors.Is(err, protocol.ErrInvalidSignature)
}

// examineOutcomes resolves transactions that the state does not admit. A retry of executed bytes gets its
// receipt without a signature check, because its ID covers the signature. Every other response goes only to a
// transaction that the sender's key signed.
func (r *transactionList) examineOutcomes(ctx context.Context, outcomes []subscription.Outcome) error {
	height := r.service.config.Follower.GetView().Tip.Header.Height
	var elements []elementLookup
	for _, outcome := range outcomes {
		if mayHaveConsumer(r.transactions[outcome.Index], outcome.Err) {
			element := r.describeCached(outcome.Index)
			element.height = height
			elements = append(elements, element)
		}
	}
	if err := r.resolveLocally(ctx, elements, func(context.Context, elementLookup, error, bool) {}); err != nil {
		return err
	}
	outcomes, isAuthorized, err := r.authenticateUnresolved(ctx, outcomes)
	if err != nil {
		return err
	}
	elements = elements[:0]
	for position, outcome := range outcomes {
		transaction := r.transactions[outcome.Index]
		element := r.describeCached(outcome.Index)
		element.height, element.query = height, lookup.ReceiptQuery{
			Account: transaction.Sender, PaymentKey: transaction.PaymentKey, Point: transaction.KeyPoint, Nonce: transaction.Nonce,
		}
		element.checkResult = func(_ *protocol.Receipt, err error) error { return selectRefusalCause(outcome.Err, err) }
		switch {
		case !isAuthorized[position]:
			r.refuseWrongKey(ctx, element, outcome.Err)
		case mayHaveConsumer(transaction, outcome.Err):
			elements = append(elements, element)
		default:
			r.refuseElement(outcome.Index, outcome.Err)
		}
	}
	if elements, err = r.resolveFromCache(ctx, elements); err != nil {
		return err
	}
	return r.resolveLocally(ctx, elements, r.refuseOrQueue)
}

// authenticateUnresolved refuses the unresolved elements of outcomes that have an invalid signature. It returns the others, and
// whether a current key of its sender has signed each.
func (r *transactionList) authenticateUnresolved(
	ctx context.Context, outcomes []subscription.Outcome,
) ([]subscription.Outcome, []bool, error) {
	outcomes = slices.Clone(outcomes)
	listUnresolved := func() (indexes []uint32) {
		outcomes = slices.DeleteFunc(outcomes, func(outcome subscription.Outcome) bool { return r.isResolved[outcome.Index] })
		for _, outcome := range outcomes {
			indexes = append(indexes, outcome.Index)
		}
		return indexes
	}
	indexes := listUnresolved()
	if len(indexes) == 0 {
		return nil, nil, nil
	}
	err := r.service.config.Finder.RetryQueue.RunWork(ctx, func() error {
		r.refuseInvalidSignatures(indexes, func(position int) error { return pool.GetForgeryError(outcomes[position].Err) })
		return nil
	})
	if indexes = listUnresolved(); err != nil || len(indexes) == 0 {
		return nil, nil, err
	}
	isAuthorized, err := r.service.config.Follower.CheckKeys(ctx, r.selectTransactions(indexes))
	return outcomes, isAuthorized, err
}

// refuseWrongKey first searches the cold store if the transaction may have executed before its key was replaced. No response shows
// whether it does, because cause depends on the account's state.
func (r *transactionList) refuseWrongKey(ctx context.Context, element elementLookup, cause error) {
	needsColdStore := r.service.config.Finder.Receipts.HasColdStore() &&
		(r.options.SkipsArchive || provesUse(cause) || errors.Is(cause, ledger.ErrStalePoint))
	if needsColdStore && r.options.SkipsArchive {
		r.client.RecordForgeries(1)
	}
	element.checkResult = newOwnReceiptCheck(r.transactions[element.index])
	r.refuseOrQueue(ctx, element, ledger.ErrWrongKey, needsColdStore)
}

// newOwnReceiptCheck returns the elementLookup.checkResult that accepts only the receipt of transaction itself.
func newOwnReceiptCheck(transaction *protocol.Transaction) func(*protocol.Receipt, error) error {
	return func(receipt *protocol.Receipt, err error) error {
		if err != nil || receipt.TransactionID != transaction.ID || !receipt.Consumes(&transaction.TransactionContent) {
			return ledger.ErrWrongKey
		}
		return nil
	}
}

// provesUse reports whether the reason for which a transaction was not admitted is the use of its nonce or payment key.
func provesUse(cause error) bool {
	return errors.Is(cause, ledger.ErrNonceUsed) || errors.Is(cause, ledger.ErrKeyUsed) || errors.Is(cause, pool.ErrConsumed)
}

// mayHaveConsumer holds for every keyed transaction: the state has only recent keys, so any cause can hide an older use.
func mayHaveConsumer(transaction *protocol.Transaction, cause error) bool {
	return !transaction.PaymentKey.IsZero() || provesUse(cause)
}

// selectRefusalCause returns the reason to refuse a transaction that was not admitted because of cause, or nil. lookupErr is the result
// of the search for the receipt that used its payment key or nonce.
func selectRefusalCause(cause, lookupErr error) error {
	switch isUsed, isAbsent := provesUse(cause), errors.Is(lookupErr, receiptstore.ErrNotFound); {
	case isUsed && isAbsent:
		return errUseUncertified
	case isAbsent, !isUsed && errors.Is(lookupErr, receiptstore.ErrUnconfirmed): // The payer's verified key index decides.
		return cause
	case !isUsed && !errors.Is(cause, ledger.ErrStalePoint) && errors.Is(lookupErr, receiptstore.ErrIncomplete):
		return cause // The state has checked every key after the transaction's point.
	}
	return lookupErr
}
