package client

import (
	"cmp"
	"context"
	"sync"

	"github.com/nalora/nalora/protocol"
)

// paymentTerms is all that a call says about its payment.
type paymentTerms struct {
	transactionID         protocol.Hash // Of a transaction that the caller has signed. The other fields are then zero.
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
	// isSuperseded reports whether a new signing can execute although the pending one cannot. It is nil if none would differ.
	isSuperseded func(context.Context) bool
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// unfinishedPayments holds the payments that have outlasted their calls.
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
	s.beginCall(ctx)
	return s.account.client.awaitSharedResult(ctx, &s.account.unfinished, s.buildTerms(), &s.content, s.callbacks, s.isSuperseded,
		func(callbacks Callbacks) (Result, error) { return s.submitFirstSigning(ctx, callbacks) })
}

// isSuperseded reports whether the newest signing has expired or is below the fee, by a default that a new call would choose anew.
// That signing stays pending until two gateways have refused it, which one running gateway cannot do. It is safe for concurrent use.
func (s *settlement) isSuperseded(ctx context.Context) bool {
	client, signing := s.account.client, s.signing.Load()
	if s.payment.ValidUntil.IsZero() && client.estimateBlockTime(signing.Sender.Shard) > signing.ValidUntil {
		return true
	}
	if s.payment.MaxFee != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*otherGatewayTimeout)
	defer cancel()
	tariff, err := client.GetTariff(ctx, signing.Sender.Shard)
	return err == nil && tariff.Fee > signing.MaxFee
}

// canBeFollowed reports whether a repeated call has nothing to gain from a new signing.
func (p *paymentProgress) canBeFollowed(ctx context.Context) bool {
	return p.isSuperseded == nil || isClosed(p.debited) || !p.isSuperseded(ctx)
}

// awaitSharedResult is awaitResult, except that it first waits for a payment with terms that an earlier call has left in unfinished.
func (c *Client) awaitSharedResult(
	ctx context.Context, unfinished *unfinishedPayments, terms paymentTerms,
	content *protocol.TransactionContent, callbacks Callbacks, isSuperseded func(context.Context) bool,
	start func(Callbacks) (Result, error),
) (Result, error) {
	if earlier := unfinished.findPayment(terms); earlier != nil && callbacks.OnResult == nil && earlier.canBeFollowed(ctx) {
		if result := earlier.followPayment(ctx, callbacks.OnDebited); result.Status.IsFinal() {
			return result, nil
		} else if ctx.Err() != nil {
			result.Err = cmp.Or(result.Err, c.explainResult(content, result.Status, context.Cause(ctx)))
			return result, result.Err
		}
	}
	nameTerms := func(key string) paymentTerms { // The settlement may generate the key.
		named := terms
		named.key = key
		return named
	}
	progress := &paymentProgress{debited: make(chan struct{}), done: make(chan struct{}), isSuperseded: isSuperseded}
	var startErr error
	result, err := c.awaitResult(ctx, content, callbacks, func(reporter Callbacks) (Result, error) {
		progress.initial, startErr = start(Callbacks{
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
		return progress.initial, startErr
	})
	if startErr == nil {
		unfinished.addPayment(nameTerms(result.Key), progress)
	}
	return result, err
}

// followPayment returns the last result, or the newest one when ctx ends. onDebited may be nil.
func (p *paymentProgress) followPayment(ctx context.Context, onDebited func(Result)) Result {
	for result, debited := p.initial, p.debited; ; {
		select {
		case <-debited:
			if result, debited = p.debit, nil; onDebited != nil {
				onDebited(result)
			}
		case <-p.done:
			return p.last
		case <-ctx.Done():
			return result
		}
	}
}
