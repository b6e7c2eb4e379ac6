package client

import (
	"context"
	"sync"

	"github.com/nalora/nalora/protocol"
)

// paymentTerms is all that a call says about its payment.
type paymentTerms struct {
	kind                  protocol.TransactionKind
	key, reference        string
	recipient             protocol.Address
	amount, nonce, maxFee uint64
	hasMaxFee             bool
	validUntilMicros      int64
}

func (s *settlement) buildTerms() paymentTerms {
	payment := &s.payment
	terms := paymentTerms{
		kind: s.content.Kind, key: payment.Key, reference: string(payment.Reference), recipient: payment.Recipient,
		amount: payment.Amount, nonce: payment.Nonce, validUntilMicros: payment.ValidUntil.UnixMicro(),
	}
	if payment.MaxFee != nil {
		terms.maxFee, terms.hasMaxFee = *payment.MaxFee, true
	}
	return terms
}

// paymentProgress holds the results of a settlement. If that outlasts its call, a repeated call waits for these instead of
// adding a transfer, so that the repeats of a long stall use no more connections or memory than the first call.
type paymentProgress struct {
	initial, debit, last Result // debit is valid once debited is closed, and last once done is.
	debited, done        chan struct{}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// unfinishedPayments holds the settlements of an account that have outlasted their calls.
type unfinishedPayments struct {
	mutex   sync.Mutex
	byTerms map[paymentTerms]*paymentProgress
}

func (u *unfinishedPayments) addPayment(terms paymentTerms, progress *paymentProgress) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !isClosed(progress.done) {
		u.byTerms[terms] = progress
	}
}

func (u *unfinishedPayments) finishPayment(terms paymentTerms, progress *paymentProgress) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if close(progress.done); u.byTerms[terms] == progress {
		delete(u.byTerms, terms)
	}
}

func (u *unfinishedPayments) findPayment(terms paymentTerms) *paymentProgress {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.byTerms[terms]
}

func (s *settlement) awaitResult(ctx context.Context) (Result, error) {
	unfinished, terms, callbacks := &s.account.unfinished, s.buildTerms(), s.callbacks
	s.beginCall(ctx)
	if earlier := unfinished.findPayment(terms); earlier != nil && callbacks.OnResult == nil {
		if result := s.followPayment(ctx, earlier); result.Status.IsFinal() || ctx.Err() != nil {
			return result, result.Err
		}
	}
	nameTerms := func(key string) paymentTerms { // The settlement may generate the key.
		named := terms
		named.key = key
		return named
	}
	progress := &paymentProgress{debited: make(chan struct{}), done: make(chan struct{})}
	result, err := s.account.client.awaitResult(ctx, &s.content, callbacks, func(reporter Callbacks) (Result, error) {
		return s.submitFirstSigning(ctx, Callbacks{
			OnDebited: func(result Result) {
				progress.debit = result
				close(progress.debited)
				reporter.OnDebited(result)
			},
			OnResult: func(result Result) {
				progress.last = result
				unfinished.finishPayment(nameTerms(result.Key), progress)
				reporter.OnResult(result)
			},
		})
	})
	if result.Status == StatusUnknown || result.Status == StatusDebited {
		progress.initial = result
		unfinished.addPayment(nameTerms(result.Key), progress)
	}
	return result, err
}

// followPayment returns the last result of earlier, or its newest one when ctx ends.
func (s *settlement) followPayment(ctx context.Context, earlier *paymentProgress) Result {
	for result, debited := earlier.initial, earlier.debited; ; {
		select {
		case <-debited:
			if result, debited = earlier.debit, nil; s.callbacks.OnDebited != nil {
				s.callbacks.OnDebited(result)
			}
		case <-earlier.done:
			return earlier.last
		case <-ctx.Done():
			if !result.Status.IsFinal() {
				result.Err = s.account.client.explainResult(&s.content, result.Status, context.Cause(ctx))
			}
			return result
		}
	}
}
