package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A step that an outage has failed is repeated after a delay that doubles within these bounds.
const minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 500 * time.Millisecond

// settlement signs one payment as often as it takes to learn its result. That is always safe: each signing
// has the same key or nonce and a true point, so the ledger executes at most one. One goroutine owns it at a time.
type settlement struct {
	account   *Account
	payment   Payment
	content   protocol.TransactionContent
	callbacks Callbacks
	// callerContext bounds each signing with a new fee limit or expiry. Others do not depend on it.
	callerContext context.Context
	callStart     callStart
	signing       atomic.Pointer[protocol.Transaction] // The newest one.
	isRepeated    bool                                 // The first signing was submitted.
	// isGenerated is set while content.KeyPoint is the one from before the key was generated, which needs no index.
	isGenerated bool
	isKeyUsed   bool              // The index holds the key, so a signing only fetches its receipt.
	imported    *protocol.Receipt // Once the key has turned out to name a nonce, which content then has.
	hasSlot     bool
	// endsIfStale is set for the first signing. Later ones need all gateways' word, so that one cannot cause a loop.
	endsIfStale bool
	// stored is the state from which the fee limit and the expiry are chosen without a read, until a gateway refuses them.
	stored *SigningState
}

func (a *Account) newSettlement(kind protocol.TransactionKind, payment Payment) *settlement {
	payment.Reference = bytes.Clone(payment.Reference) // The settlement outlasts the call, so it shares no memory with the caller.
	if payment.MaxFee != nil {
		payment.MaxFee = new(*payment.MaxFee)
	}
	return &settlement{account: a, payment: payment, content: protocol.TransactionContent{
		Network: a.client.network.ID, Kind: kind, Sender: a.config.Address, Recipient: payment.Recipient,
		Amount: payment.Amount, Nonce: payment.Nonce, Payload: payment.Reference, HasMaxFee: true,
	}}
}

// validateContent performs no I/O, so that bad input fails at once.
func (s *settlement) validateContent() (err error) {
	content, network := s.content, s.account.client.network
	switch {
	case s.account.config.Delegation != nil:
		return ErrReadOnly
	case s.needsKey():
		content.Nonce = 1
	case s.payment.Key != "" || s.payment.Nonce == 0:
		if content.PaymentKey, err = protocol.HashPaymentKey(content.Sender, s.payment.Key); err != nil {
			return err
		}
	}
	validUntil, client := s.payment.ValidUntil, s.account.client
	// Block time stays ahead after a quorum's clocks were.
	if !validUntil.IsZero() && (validUntil.Unix() < 0 || (validUntil.Sub(client.estimateGatewayTime()) > protocol.MaxValidity &&
		validUntil.Sub(client.estimateBlockTime(content.Sender.Shard).Time()) > protocol.MaxValidity)) {
		return fmt.Errorf("valid_until is %s, expected a time after 1970 and at most %s from now",
			validUntil.Format(time.RFC3339), protocol.MaxValidity)
	}
	return content.Validate(network.ID, len(network.Genesis.Shards))
}

func (s *settlement) needsKey() bool {
	return s.payment.Key == "" && s.payment.Nonce == 0 && s.content.Kind != protocol.KindCancel && s.content.Kind != protocol.KindImport
}

// prepareContent sets the fields that all signings share.
func (s *settlement) prepareContent(ctx context.Context) (err error) {
	if err := s.validateContent(); err != nil {
		return err
	}
	s.content.Key = s.account.config.Signer.PublicKey()
	if s.needsKey() { // Its read also brings the fee.
		if s.payment.Key, err = s.account.GenerateKey(ctx); err != nil {
			return err
		}
	}
	if s.payment.MaxFee != nil {
		s.content.MaxFee = *s.payment.MaxFee
	} else if s.stored != nil {
		s.content.MaxFee = s.stored.Fee
	} else if s.content.MaxFee, err = s.account.client.findDefaultFeeLimit(ctx, s.callStart); err != nil {
		return err
	}
	if s.payment.Key != "" {
		s.content.KeyPoint, s.isGenerated = s.account.keys.takeGeneratedKey(s.payment.Key)
		s.content.PaymentKey, err = protocol.HashPaymentKey(s.content.Sender, s.payment.Key)
	}
	return err
}

// signContent signs with the highest point that is known to be true.
func (s *settlement) signContent(ctx context.Context) (_ *protocol.Transaction, err error) {
	if !s.content.PaymentKey.IsZero() && !s.isGenerated {
		if s.content.KeyPoint, s.isKeyUsed, err = s.account.findPoint(ctx, s.content.PaymentKey); err != nil {
			return nil, err
		}
	}
	if s.content.ValidUntil == 0 {
		s.content.ValidUntil = s.account.client.estimateBlockTime(s.content.Sender.Shard).Add(DefaultValidity)
		if !s.payment.ValidUntil.IsZero() {
			s.content.ValidUntil = protocol.NewTimestamp(s.payment.ValidUntil)
		}
	}
	if s.isRepeated {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, signatureTimeout)
		defer cancel()
	}
	signed, err := signMessage(ctx, s.account.config.Signer, codec.Encode(&s.content))
	if err != nil {
		return nil, err
	}
	return s.content.AttachSignature(signed), nil
}

// start submits the first signing, and returns what is known without a callback. After an error no callback runs.
func (s *settlement) start(ctx context.Context, callbacks Callbacks) (Result, error) {
	s.beginCall(ctx)
	return s.submitFirstSigning(ctx, callbacks)
}

// beginCall records what bounds the fee limit and the expiry.
func (s *settlement) beginCall(ctx context.Context) {
	s.callerContext, s.callStart = ctx, s.account.findCallStart(ctx)
	if s.callStart.isFeeCurrent || s.payment.MaxFee != nil {
		s.stored = s.callStart.stored
	}
}

func (s *settlement) submitFirstSigning(ctx context.Context, callbacks Callbacks) (Result, error) {
	s.callbacks, s.endsIfStale = callbacks, true
	err := s.retryWhileUnreachable(func() error { return s.prepareContent(ctx) })
	result := Result{Key: s.payment.Key, Nonce: s.payment.Nonce, Status: StatusRefused}
	if err != nil {
		return result, err
	}
	if s.account.signingSlots.Acquire(ctx, 1) != nil {
		return result, fmt.Errorf("wait for one of the account's %d pending payments: %w", maxPendingPayments, context.Cause(ctx))
	}
	s.hasSlot = true
	if result.ID, err = s.submitSigning(ctx); err != nil {
		s.releaseSlot()
		return result, err
	}
	result.Status = StatusUnknown
	return result, nil
}

// submitSigning hands s to the client's goroutines, unless it returns an error.
func (s *settlement) submitSigning(ctx context.Context) (protocol.Hash, error) {
	var transaction *protocol.Transaction
	err := s.retryWhileUnreachable(func() (err error) {
		transaction, err = s.signContent(ctx)
		return err
	})
	if err == nil {
		s.signing.Store(transaction)
		err = s.account.client.Submit(ctx, Submission{
			Transaction: transaction, OnDebited: s.handleDebit, OnResult: s.handleResult,
			endsIfStale: s.endsIfStale && !s.isKeyUsed && !s.content.PaymentKey.IsZero(), endsIfOutdated: s.stored != nil,
		})
	}
	if err != nil {
		return protocol.Hash{}, err
	}
	return transaction.ID, nil
}

// retryWhileUnreachable repeats step, whose reads precede a signing, while it fails with a gateway that sent no response.
// A payment thus outlasts an outage of all gateways before its signing as it does afterwards, until callerContext ends.
func (s *settlement) retryWhileUnreachable(step func() error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := step()
		if !IsOutage(err) {
			return err
		}
		if !failover.Sleep(s.callerContext, failover.AddJitter(delay)) {
			return errors.Join(err, context.Cause(s.callerContext))
		}
		if s.account.client.ctx.Err() != nil {
			return errors.Join(err, ErrClosed)
		}
	}
}

func (s *settlement) releaseSlot() {
	if s.hasSlot {
		s.hasSlot = false
		s.account.signingSlots.Release(1)
	}
}

func (s *settlement) reportResult(callback func(Result), result Result) {
	s.releaseSlot()
	if s.imported != nil {
		result = restrictToImport(s.imported, result)
	}
	if result.Key = s.payment.Key; callback != nil {
		callback(result)
	}
}

// recordReceipt accepts nil. The receipt of an earlier signing can have a fee of any age, which is therefore not stored.
func (s *settlement) recordReceipt(receipt *protocol.Receipt) {
	if s.account.recordKeyReceipt(receipt); receipt != nil && receipt.TransactionID == s.signing.Load().ID {
		s.account.saveSigningState(receipt)
	}
}

func (s *settlement) handleDebit(result Result) {
	s.recordReceipt(result.Receipt)
	s.reportResult(s.callbacks.OnDebited, result)
}

func (s *settlement) handleResult(result Result) {
	if result.Credit == nil {
		s.recordReceipt(result.Receipt)
	}
	var refusalCode api.RefusalCode
	var isPointStale, isTariffOld bool
	if refusal, isRefusal := errors.AsType[*RefusalError](result.Err); isRefusal && result.Receipt == nil {
		refusalCode, isPointStale, isTariffOld = refusal.Code, refusal.canFollowStalePoint(), refusal.canFollowOldTariff()
	}
	switch {
	case result.Status == StatusImported && s.content.Kind != protocol.KindImport:
		s.imported = result.Receipt
		s.content.PaymentKey, s.content.KeyPoint, s.content.Nonce = protocol.PaymentKey{}, 0, s.imported.ImportedNonce
		s.signAgain(Result{ID: result.ID, Status: StatusUnknown}, nil)
	case isPointStale && s.isKeyUsed:
		result.Status = StatusUnknown
		result.Err = fmt.Errorf("the account has used the key, and no gateway has its receipt: %w", result.Err)
		s.reportResult(s.callbacks.OnResult, result)
	case isPointStale && !s.content.PaymentKey.IsZero():
		s.signAgain(result, func(ctx context.Context) error { return s.renewPoint(ctx, result.Err) })
	case isTariffOld && s.stored != nil:
		s.signAgain(result, s.renewTariff)
	case refusalCode == api.RefusalCode_REFUSAL_CODE_EXPIRED && s.payment.ValidUntil.IsZero() && s.callerContext.Err() == nil:
		s.signAgain(result, func(ctx context.Context) error { return s.renewValidity(ctx, result.Err) })
	case refusalCode == api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT:
		s.account.client.forgetTariff(s.content.Sender.Shard)
		fallthrough
	default:
		s.reportResult(s.callbacks.OnResult, result)
	}
}

// renewTariff replaces what was chosen from the stored state. The refusal has usually brought the tariff, so that nothing is read.
func (s *settlement) renewTariff(ctx context.Context) error {
	feeLimit, err := s.account.client.findDefaultFeeLimit(ctx, s.callStart)
	if s.stored = nil; s.callerContext.Err() != nil {
		return nil // The same signing goes to all gateways, because only one has refused it.
	}
	if s.content.ValidUntil = 0; s.payment.MaxFee == nil {
		s.content.MaxFee = feeLimit
	}
	return err
}

// renewValidity makes the next signing choose a new expiry. It returns refusal if neither the clock nor a verified block time
// has passed the current one.
func (s *settlement) renewValidity(ctx context.Context, refusal error) error {
	client, shard := s.account.client, s.content.Sender.Shard
	if client.estimateBlockTime(shard) <= s.content.ValidUntil {
		client.forgetTariff(shard)
		if _, err := client.GetTariff(ctx, shard); err != nil || client.estimateBlockTime(shard) <= s.content.ValidUntil {
			return refusal
		}
	}
	s.content.ValidUntil = 0
	return nil
}

// renewPoint brings the index up to date. It returns refusal if all gateways call a point stale that is current.
func (s *settlement) renewPoint(ctx context.Context, refusal error) error {
	if err := s.account.SyncKeys(ctx); err != nil {
		return err
	}
	s.isGenerated = false
	point, isUsed, err := s.account.findPoint(ctx, s.content.PaymentKey)
	if err == nil && !isUsed && point <= s.content.KeyPoint && !s.endsIfStale {
		return refusal
	}
	return err
}

// signAgain submits another signing after prepare, which may be nil. If it cannot, it reports latest with the cause.
func (s *settlement) signAgain(latest Result, prepare func(context.Context) error) {
	client := s.account.client
	reportFailure := func(cause error) {
		latest.Err = cause
		s.reportResult(s.callbacks.OnResult, latest)
	}
	isStarted := client.startWorker(func() {
		var err error
		if prepare != nil {
			err = s.retryWhileUnreachable(func() error { return prepare(client.ctx) })
		}
		if s.endsIfStale, s.isRepeated = false, true; err == nil {
			err = s.submitRepeatedSigning()
		}
		if err != nil {
			reportFailure(err)
		}
	})
	if !isStarted {
		reportFailure(ErrClosed)
	}
}

// submitRepeatedSigning submits nothing with a new expiry once callerContext has ended. A new fee limit also has a new expiry.
func (s *settlement) submitRepeatedSigning() error {
	ctx := s.account.client.ctx
	if s.content.ValidUntil == 0 {
		callCtx, cancel := context.WithCancelCause(s.callerContext)
		defer cancel(nil)
		defer context.AfterFunc(ctx, func() { cancel(ErrClosed) })()
		ctx = callCtx
	}
	_, err := s.submitSigning(ctx)
	return err
}
