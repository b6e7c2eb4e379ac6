package appwallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// maxListedEntries bounds one call of ListEntries.
const maxListedEntries = 1000

var errLastEntry = errors.New("the last entry was read")

// EntryRange selects consecutive entries.
type EntryRange struct {
	First uint64 `json:"firstSequence"`
	Last  uint64 `json:"lastSequence"`
	// SkipsExpired omits the entries that a retention has deleted.
	SkipsExpired bool `json:"skipsExpired"`
}

// Entry is one verified entry of the account's history.
type Entry struct {
	Sequence        int64  `json:"sequence"`
	Kind            string `json:"kind"`
	TimeMs          int64  `json:"time"`
	ID              string `json:"id"`
	Counterparty    string `json:"counterparty"`
	Reference       string `json:"reference"`
	Amount          int64  `json:"amount,string"`
	Fee             int64  `json:"fee,string"`
	BalanceChange   int64  `json:"balanceChange,string"`
	Reason          string `json:"reason,omitzero"`
	KeyHash         string `json:"keyHash,omitzero"`
	AuthorizationID string `json:"authorizationId,omitzero"`
	IsCapture       bool   `json:"isCapture,omitzero"`
}

// ListEntries returns the oldest first.
func (w *Wallet) ListEntries(ctx context.Context, sequences EntryRange) ([]*Entry, error) {
	if sequences.First == 0 || sequences.Last < sequences.First || sequences.Last-sequences.First >= maxListedEntries {
		return nil, fmt.Errorf("%w: firstSequence is %d and lastSequence is %d, expected 1 to %d entries from sequence 1 on",
			ErrInvalidInput, sequences.First, sequences.Last, maxListedEntries)
	}
	var entries []*Entry
	visitEntry := func(receipt *protocol.Receipt) error {
		if entries = append(entries, convertEntry(receipt)); receipt.Sequence == sequences.Last {
			return errLastEntry
		}
		return nil
	}
	var err error
	if sequences.Last > w.entryCount.Load() { // The feed would wait for an entry that does not exist.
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
		return nil, WrapInvalidInput(err)
	}
	return nil, err
}

// listStoredEntries returns the consecutive entries at the end of sequences that gateways still store.
func (w *Wallet) listStoredEntries(ctx context.Context, sequences EntryRange) ([]*Entry, error) {
	entriesBySequence, entries := map[uint64]*Entry{}, []*Entry{}
	err := w.account.ReadStoredEntries(ctx, sequences.First-1, sequences.Last, func(receipt *protocol.Receipt) {
		entriesBySequence[receipt.Sequence] = convertEntry(receipt)
	})
	for sequence := sequences.Last; entriesBySequence[sequence] != nil; sequence-- {
		entries = append(entries, entriesBySequence[sequence])
	}
	slices.Reverse(entries)
	return entries, err
}

func convertEntry(receipt *protocol.Receipt) *Entry {
	entry := &Entry{
		Sequence: int64(receipt.Sequence), Kind: receipt.GetEntryKind(), TimeMs: receipt.Time.Time().UnixMilli(),
		ID: receipt.TransactionID.String(), Counterparty: receipt.Counterparty.String(),
		Reference: string(bytes.Runes(receipt.Reference)), // Each byte that is not UTF-8 becomes U+FFFD.
		Amount:    int64(receipt.Amount), Fee: int64(receipt.Fee), BalanceChange: receipt.ComputeBalanceChange(),
	}
	if receipt.Kind == protocol.ReceiptRejected {
		entry.Reason = receipt.Reason.String()
	}
	if id, isPresent := receipt.GetAuthorizationID(); isPresent {
		entry.AuthorizationID, entry.Counterparty = id.String(), receipt.Account.String() // Nobody could spend a payment to the slot.
	}
	if entry.IsCapture = receipt.IsCaptureLeg(); !receipt.PaymentKey.IsZero() {
		entry.KeyHash = receipt.PaymentKey.String()
	}
	return entry
}

// HashKey returns the Entry.KeyHash of a payment key.
func (w *Wallet) HashKey(key string) (string, error) {
	hash, err := protocol.HashPaymentKey(w.account.GetAddress(), key)
	return hash.String(), err
}
