//go:build js && wasm

package main

import (
	"context"
	"errors"
	"fmt"
	"syscall/js"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// maxListedEntries bounds one call of listEntries.
const maxListedEntries = 1000

var errLastEntry = errors.New("the last entry was read")

type entryRange struct {
	First uint64 `json:"firstSequence"`
	Last  uint64 `json:"lastSequence"`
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
	switch {
	case errors.Is(err, errLastEntry):
		return entries, nil
	case errors.Is(err, client.ErrUnknownSequence):
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	return nil, err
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
