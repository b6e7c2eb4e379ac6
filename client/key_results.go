package client

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// After lookupIdleTimeout, LookUpKeys asks for one key by itself, because a missing receipt or a stalled destination produces
	// no response in a shared request.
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
// result, or when 5 s and a LookUpKey of one remaining key have brought no result. It calls visitResult once for each key, on the
// caller's goroutine. A key without a receipt has StatusUnknown, and a debit without a credit has StatusDebited.
// Select the used keys with ListUsedKeys first.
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
	results, err := a.collectResults(ctx, responses, keys)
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

// keyResults holds the newest result that has a receipt for each of some keys, or nil.
type keyResults struct {
	results      []*Result
	isFinished   []bool
	awaitedCount int
}

// addResponse reports whether response is new.
func (k *keyResults) addResponse(response *keyResult) bool {
	index, hasReceipt := response.index, response.result.Receipt != nil
	if k.isFinished[index] || (!response.isLast && (!hasReceipt || k.results[index] != nil)) {
		return false
	}
	if hasReceipt {
		k.results[index] = &response.result
	}
	if k.isFinished[index] = response.isLast; response.isLast {
		k.awaitedCount--
	}
	return true
}

// findAwaitedIndex prefers a key without any result to one that lacks only its credit.
func (k *keyResults) findAwaitedIndex() int {
	for index, isFinished := range k.isFinished {
		if !isFinished && k.results[index] == nil {
			return index
		}
	}
	return slices.Index(k.isFinished, false)
}

// collectResults returns the newest result that has a receipt for each of keys, or nil.
func (a *Account) collectResults(ctx context.Context, responses <-chan *keyResult, keys []string) ([]*Result, error) {
	collected := keyResults{make([]*Result, len(keys)), make([]bool, len(keys)), len(keys)}
	idleTimer, probes := time.NewTimer(lookupIdleTimeout), make(chan *keyResult, 1)
	defer idleTimer.Stop()
	for isProbing, isIdle := false, false; collected.awaitedCount > 0; {
		var response *keyResult
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-idleTimer.C:
			if !isProbing {
				go func(index int) {
					result, _ := a.LookUpKey(ctx, keys[index]) // After an error it has no receipt.
					probes <- &keyResult{index, result, result.Status.IsFinal()}
				}(collected.findAwaitedIndex())
			}
			isProbing, isIdle = true, true
			continue
		case response = <-probes:
			isProbing = false
		case response = <-responses:
		}
		if collected.addResponse(response) {
			isIdle = false
			idleTimer.Reset(lookupIdleTimeout)
		} else if isIdle && !isProbing {
			break
		}
	}
	return collected.results, context.Cause(ctx)
}

// resolveImports replaces each result that is an import with the result of its nonce.
func (a *Account) resolveImports(ctx context.Context, results []*Result) error {
	isImport := func(result *Result) bool { return result != nil && result.Status == StatusImported }
	if !slices.ContainsFunc(results, isImport) {
		return nil
	}
	// An unused nonce has no receipt, so its lookup would wait for every gateway, also for a frozen one.
	balance, balanceErr := a.GetBalance(ctx)
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxImportLookups)
	for _, result := range results {
		if isImport(result) {
			lookups.Go(func() error {
				imported := result.Receipt
				if balanceErr == nil && balance.Account.Nonces.IsUnused(imported.ImportedNonce) {
					*result = restrictToImport(imported, Result{Status: StatusUnknown, Nonce: imported.ImportedNonce, Err: ErrNotFound})
					return nil
				}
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
