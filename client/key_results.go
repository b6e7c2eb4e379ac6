package client

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// lookupIdleTimeout ends LookUpKeys, because a missing receipt or a stalled destination produces no response.
	lookupIdleTimeout = 5 * time.Second
	// maxImportLookups bounds the concurrent lookups of imported keys, each of which is a request of its own.
	maxImportLookups = 256
)

// keyResult is a result for the element at index of a list of keys.
type keyResult struct {
	index  int
	result Result
	isLast bool
}

// LookUpKeys is LookUpKey for many keys, in shared requests. It executes nothing. It returns when every key has its last
// result, or after 5 s without any result, and calls visitResult once for each key, on the caller's goroutine. A key without a receipt
// has StatusUnknown, and a debit without a credit has StatusDebited. Select the used keys with ListUsedKeys first.
func (a *Account) LookUpKeys(ctx context.Context, keys []string, visitResult func(index int, result Result)) error {
	if a.config.Delegation != nil {
		return ErrReadOnly
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	responses := make(chan *keyResult, 2*len(keys)) // It has room for every callback, so none blocks.
	signerCount := min(runtime.GOMAXPROCS(0), len(keys))
	for signerIndex := range signerCount {
		go func() {
			for index := signerIndex; index < len(keys) && ctx.Err() == nil; index += signerCount {
				if err := a.requestReceipt(ctx, keys[index], Callbacks{
					OnDebited: func(result Result) { responses <- &keyResult{index, result, false} },
					OnResult:  func(result Result) { responses <- &keyResult{index, result, true} },
				}); err != nil {
					cancel(err)
				}
			}
		}()
	}
	results, err := collectResults(ctx, responses, len(keys))
	if err == nil {
		err = a.resolveImports(ctx, results)
	}
	if err != nil {
		return err
	}
	for index, received := range results {
		result := Result{Status: StatusUnknown, Err: ErrNotFound}
		if received != nil {
			result = *received
		}
		result.Key = keys[index]
		visitResult(index, result)
	}
	return nil
}

// requestReceipt submits a cancellation of key that expired in 1970. It can never execute, and a gateway responds to it with
// the receipt that used key.
func (a *Account) requestReceipt(ctx context.Context, key string, callbacks Callbacks) (err error) {
	content := a.newSettlement(protocol.KindCancel, Payment{Recipient: a.config.Address}).content
	content.Key, content.ValidUntil = a.config.Signer.PublicKey(), 1
	if content.PaymentKey, err = protocol.HashPaymentKey(content.Sender, key); err != nil {
		return err
	}
	signed, err := signMessage(ctx, a.config.Signer, codec.Encode(&content))
	if err != nil {
		return err
	}
	return a.client.Submit(ctx, Submission{
		Transaction: content.AttachSignature(signed), OnDebited: callbacks.OnDebited, OnResult: callbacks.OnResult,
	})
}

// collectResults returns the newest result that has a receipt for each of keyCount keys, or nil.
func collectResults(ctx context.Context, responses <-chan *keyResult, keyCount int) ([]*Result, error) {
	results := make([]*Result, keyCount)
	idleTimer := time.NewTimer(lookupIdleTimeout)
	defer idleTimer.Stop()
	for awaitedCount := keyCount; awaitedCount > 0; idleTimer.Reset(lookupIdleTimeout) {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-idleTimer.C:
			return results, nil
		case response := <-responses:
			if response.result.Receipt != nil {
				results[response.index] = &response.result
			}
			if response.isLast {
				awaitedCount--
			}
		}
	}
	return results, nil
}

// resolveImports replaces each result that is an import with the result of its nonce.
func (a *Account) resolveImports(ctx context.Context, results []*Result) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxImportLookups)
	for _, result := range results {
		if result != nil && result.Status == StatusImported {
			lookups.Go(func() error {
				imported := result.Receipt
				resolved, err := a.LookUpNonce(ctx, imported.ImportedNonce)
				if *result = restrictToImport(imported, resolved); errors.Is(err, ErrNotFound) || isHistoryIncomplete(err) {
					return nil
				}
				return err
			})
		}
	}
	return lookups.Wait()
}
