package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The delays between the lookups of a leg that has no credit yet.
const (
	minLegPollDelay = 20 * time.Millisecond
	maxLegPollDelay = time.Second
)

// Capture collects under an authorization whose capture key is that of the account's Signer.
type Capture struct {
	Authorization protocol.AuthorizationID
	// Number counts the authorization's captures from 1, without gaps. One number pays once, from any host, so store it with your
	// invoice. 0 means the only capture: it has number 1, is final, and is refused for a mandate with a period.
	Number uint64
	// Legs has 1 to protocol.MaxCaptureLegs payments. Each recipient gets its amount minus the fee. A zero Recipient is the account.
	Legs     []protocol.CaptureLeg
	IsFinal  bool           // Closes the authorization, and returns the rest of a hold.
	Preimage *protocol.Hash // Of the hash lock.
	MaxFee   *uint64        // Of each leg, as in Payment.
	// OnDebited, if not nil, is called once the capture has executed, before the wait for legs to other shards.
	OnDebited func(Result)
}

// CaptureResult is the verified state of a capture. StatusDebited means that it has executed, and StatusSettled that all legs are
// credited. With StatusNotExecuted, the authorization has closed without it. A capture is never rejected: while the terms or the
// payer's funds do not permit it, it is StatusRefused, and its number stays free.
type CaptureResult struct {
	Result
	Authorization protocol.AuthorizationID
	Number        uint64
	// Legs has one element for each leg once the capture has executed. Each is an ordinary payment, which its ID refunds and proves.
	Legs []Result
}

// Capture pays all legs of request or none. The error is nil exactly if the result is final. After an error, repeat the call with the
// same Number. If another capture has that number, the error wraps ErrKeyConflict.
func (a *Account) Capture(ctx context.Context, request Capture) (result CaptureResult, err error) {
	result = CaptureResult{Authorization: request.Authorization, Number: max(1, request.Number)}
	capture, err := a.buildCapture(request)
	if err != nil {
		result.Result, _ = newRefusedCall(err)
		return result, err
	}
	maxFee, err := a.checkCapture(ctx, request)
	if err != nil {
		result.Result, _ = newUndecidedCall(err)
		return result, err
	}
	if result.Result, err = a.executeCapture(ctx, capture, result.Number, maxFee); result.Status != StatusSettled {
		return result, err
	}
	if result.Status = StatusDebited; request.OnDebited != nil {
		request.OnDebited(result.Result)
	}
	result.Legs = make([]Result, len(capture.Legs))
	var lookups sync.WaitGroup
	for index := range result.Legs {
		lookups.Go(func() {
			result.Legs[index] = a.client.awaitLeg(ctx, request.Authorization.Shard, request.Authorization.ComputeLegID(result.Number,
				index))
		})
	}
	lookups.Wait()
	for _, leg := range result.Legs {
		if leg.Status != StatusSettled {
			result.Err = leg.Err
			return result, result.Err
		}
	}
	result.Status = StatusSettled
	return result, nil
}

func (a *Account) buildCapture(request Capture) (_ *protocol.Capture, err error) {
	id := request.Authorization
	capture := &protocol.Capture{Authorization: id, IsFinal: request.IsFinal || request.Number == 0, Preimage: request.Preimage}
	for _, leg := range request.Legs {
		if leg.Recipient == (protocol.Address{}) {
			leg.Recipient = a.config.Address
		}
		capture.Legs = append(capture.Legs, leg)
	}
	switch err = errors.Join(capture.Validate(len(a.client.shards)), id.Shard.Validate(len(a.client.shards))); {
	case a.config.Delegation != nil:
		return nil, ErrReadOnly
	case len(capture.Legs) == 0:
		return nil, fmt.Errorf("%w: the capture has no leg", ErrInvalidAuthorization)
	case request.Number > protocol.MaxCaptures:
		return nil, fmt.Errorf("%w: number is %d, expected at most %d", ErrInvalidAuthorization, request.Number, protocol.MaxCaptures)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalidAuthorization, err)
	}
	return capture, nil
}

// checkCapture returns the fee limit of request, or the reason for which it cannot execute. A closed authorization passes, because
// only a receipt tells whether the capture came first.
func (a *Account) checkCapture(ctx context.Context, request Capture) (maxFee uint64, _ error) {
	reads, ctx := errgroup.WithContext(ctx)
	if request.MaxFee != nil {
		maxFee = *request.MaxFee
	} else {
		reads.Go(func() (err error) {
			maxFee, err = a.client.openAnonymousAccount(request.Authorization.Shard).FindFeeLimit(ctx)
			return err
		})
	}
	reads.Go(func() error {
		current, err := a.readAuthorization(ctx, request.Authorization, max(1, request.Number)-1)
		switch {
		case err != nil || current.IsClosed:
			return err
		case current.Record.CaptureKey != a.config.Signer.PublicKey():
			return fmt.Errorf("%w: it names another capture key, %s", ErrInvalidAuthorization, current.Record.CaptureKey)
		case request.Number == 0 && current.Record.HasPeriod(), request.Number > current.CaptureCount+1:
			return fmt.Errorf("%w: the capture needs its number, and the next one is %d", ErrInvalidAuthorization, current.CaptureCount+1)
		}
		return nil
	})
	err := reads.Wait()
	return maxFee, err
}

// executeCapture returns the result of the slot's transaction, which is StatusSettled once it has executed.
func (a *Account) executeCapture(ctx context.Context, capture *protocol.Capture, number, maxFee uint64) (Result, error) {
	// Calls within half the validity sign the same bytes, so their repeats during a stall share one pending transaction.
	blockTime := a.client.estimateBlockTime(capture.Authorization.Shard).Time().Truncate(DefaultValidity / 2)
	content := capture.NewContent(a.client.network.ID, number, maxFee, protocol.NewTimestamp(blockTime.Add(DefaultValidity)))
	content.Key = a.config.Signer.PublicKey()
	signed, err := signMessage(ctx, a.config.Signer, codec.Encode(&content))
	if err != nil {
		return newRefusedCall(err)
	}
	result, err := a.Execute(ctx, content.AttachSignature(signed))
	release := (&protocol.Capture{Authorization: capture.Authorization, IsFinal: true}).NewContent(content.Network, number, 0, 0)
	if release.Key = content.Key; result.Status == StatusNotExecuted && result.Receipt.Kind != protocol.ReceiptVoid &&
		!bytes.Equal(result.Receipt.Reference, release.ComputeCaptureDigest()) {
		err = fmt.Errorf("%w: capture %d of the authorization has other content or another key", ErrKeyConflict, number)
		result.Status, result.Err = StatusConflict, err
	}
	if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal && refusal.canFollowOldTariff() {
		a.client.forgetTariff(capture.Authorization.Shard)
	}
	return result, err
}

// awaitLeg returns the settled result of a leg that is known to be debited, or the last one when ctx ends.
func (c *Client) awaitLeg(ctx context.Context, shard protocol.ShardID, id protocol.Hash) Result {
	result := Result{ID: id, Status: StatusDebited}
	for delay := minLegPollDelay; ; delay = min(maxLegPollDelay, delay*3/2) {
		if result.Receipt == nil {
			result.Receipt, result.Err = c.findReceipt(ctx, shard, id)
		}
		if result.Receipt != nil {
			if result = c.resolveReceipt(ctx, result.Receipt); result.Status == StatusSettled {
				return result
			}
		}
		if !failover.Sleep(ctx, delay) || c.ctx.Err() != nil {
			// The cause is only text, because the leg exists whatever a gateway has said.
			result.Err = fmt.Errorf("leg %s has no verified credit yet: %s: %w", id, result.Err.Error(), errors.Join(context.Cause(ctx),
				c.ctx.Err()))
			return result
		}
	}
}
