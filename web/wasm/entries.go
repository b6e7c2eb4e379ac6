//go:build js && wasm

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall/js"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// maxListedEntries bounds one call of listEntries.
const maxListedEntries = 1000

var errLastEntry = errors.New("the last entry was read")

type entryRange struct {
	First uint64 `json:"firstSequence"`
	Last  uint64 `json:"lastSequence"`
	// SkipsExpired omits the entries that a retention has deleted.
	SkipsExpired bool `json:"skipsExpired"`
}

func (w *wallet) listEntries(ctx context.Context, sequences entryRange, _ func()) (any, error) {
	if sequences.First == 0 || sequences.Last < sequences.First || sequences.Last-sequences.First >= maxListedEntries {
		return nil, fmt.Errorf("%w: firstSequence is %d and lastSequence is %d, expected 1 to %d entries from sequence 1 on",
			errInvalidInput, sequences.First, sequences.Last, maxListedEntries)
	}
	var entries []any
	visitEntry := func(receipt *protocol.Receipt) error {
		if entries = append(entries, convertEntry(receipt)); receipt.Sequence == sequences.Last {
			return errLastEntry
		}
		return nil
	}
	var err error
	if sequences.Last > w.entryCount { // The feed would wait for an entry that does not exist.
		err = w.account.CheckSequence(ctx, sequences.Last)
	}
	if err == nil {
		err = w.account.FollowEntries(ctx, sequences.First-1, visitEntry)
	}
	switch refusal, isRefusal := errors.AsType[*client.RefusalError](err); {
	case sequences.SkipsExpired && isRefusal && refusal.Code == api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE:
		return w.listStoredEntries(ctx, sequences)
	case errors.Is(err, errLastEntry):
		return entries, nil
	case errors.Is(err, client.ErrUnknownSequence):
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	return nil, err
}

// listStoredEntries returns the consecutive entries at the end of sequences that gateways still store.
func (w *wallet) listStoredEntries(ctx context.Context, sequences entryRange) (any, error) {
	entriesBySequence, entries := map[uint64]map[string]any{}, []any{}
	err := w.account.ReadStoredEntries(ctx, sequences.First-1, sequences.Last, func(receipt *protocol.Receipt) {
		entriesBySequence[receipt.Sequence] = convertEntry(receipt)
	})
	for sequence := sequences.Last; entriesBySequence[sequence] != nil; sequence-- {
		entries = append(entries, entriesBySequence[sequence])
	}
	slices.Reverse(entries)
	return entries, err
}

// convertEntry returns an Entry of web/src/types.ts.
func convertEntry(receipt *protocol.Receipt) map[string]any {
	entry := map[string]any{
		"sequence": receipt.Sequence, "kind": receipt.GetEntryKind(), "time": receipt.Time.Time().UnixMilli(),
		"id": receipt.TransactionID.String(), "counterparty": receipt.Counterparty.String(), "reference": string(receipt.Reference),
		"amount": fmt.Sprint(receipt.Amount), "fee": fmt.Sprint(receipt.Fee), "balanceChange": fmt.Sprint(receipt.ComputeBalanceChange()),
	}
	if receipt.Kind == protocol.ReceiptRejected {
		entry["reason"] = receipt.Reason.String()
	}
	if !receipt.PaymentKey.IsZero() {
		entry["keyHash"] = receipt.PaymentKey.String()
	}
	return entry
}

func (w *wallet) hashKey(_ js.Value, arguments []js.Value) any {
	hash, err := protocol.HashPaymentKey(w.account.GetAddress(), arguments[0].String())
	if err != nil {
		return js.Undefined()
	}
	return hash.String()
}
