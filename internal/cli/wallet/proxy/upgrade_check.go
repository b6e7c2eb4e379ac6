package proxy

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// transferContent identifies a payment under its nonce.
type transferContent struct {
	recipient protocol.Address
	amount    uint64
	reference string
}

// listAmbiguousKeys returns the keys of database that have not paid under their own nonce, while an equal payment has executed under
// a nonce to which database binds no key. If a retention has deleted entries, usedNonces is not nil, and any such key whose result
// would be not_executed counts too. It modifies debitsByNonce.
func listAmbiguousKeys(
	ctx context.Context, database *pebble.DB, debitsByNonce map[uint64]transferContent, usedNonces *protocol.Nonces,
) (keys []string, _ error) {
	unpaidKeys := map[transferContent][]string{}
	err := scanPayments(ctx, database, func(key string, stored *storedPayment) {
		content := transferContent{stored.recipient, stored.amount, string(stored.reference)}
		switch debit, hasDebit := debitsByNonce[stored.nonce]; {
		case debit == content:
			delete(debitsByNonce, stored.nonce)
		case usedNonces != nil && (hasDebit || usedNonces.IsUnused(stored.nonce)):
			keys = append(keys, key)
		default:
			unpaidKeys[content] = append(unpaidKeys[content], key)
		}
	})
	for _, content := range debitsByNonce {
		keys = append(keys, unpaidKeys[content]...)
		delete(unpaidKeys, content)
	}
	return keys, err
}

// checkOtherDirectories fails if another state directory may have paid a key that database holds as unpaid. The first import of
// a key is permanent, so it would make the key's result false.
func checkOtherDirectories(ctx context.Context, account *client.Account, database *pebble.DB) error {
	balance, err := account.AwaitBalance(ctx)
	if err != nil {
		return err
	}
	debitsByNonce, entryCount := map[uint64]transferContent{}, uint64(0)
	err = account.ReadStoredEntries(ctx, 0, balance.Account.EntryCount, func(entry *protocol.Receipt) {
		entryCount++
		if entry.Kind == protocol.ReceiptDebit && entry.Operation == protocol.KindTransfer && entry.PaymentKey.IsZero() {
			debitsByNonce[entry.Nonce] = transferContent{entry.Counterparty, entry.Amount, string(entry.Reference)}
		}
	})
	if err != nil {
		return err
	}
	var usedNonces *protocol.Nonces
	cause := "equal payments have executed"
	if entryCount < balance.Account.EntryCount {
		usedNonces, cause = &balance.Account.Nonces, "equal payments may be among the entries that the gateways have deleted"
	}
	keys, err := listAmbiguousKeys(ctx, database, debitsByNonce, usedNonces)
	if err != nil {
		return err
	}
	areUsed, err := account.ListUsedKeys(ctx, keys)
	var unusedKeys []string
	for index, isUsed := range areUsed {
		if !isUsed {
			unusedKeys = append(unusedKeys, keys[index])
		}
	}
	if len(unusedKeys) > 0 {
		return fmt.Errorf("the keys %q have not paid from this state directory, but %s; "+
			"first upgrade the directory that has paid them, or if there is none, run 'nalora wallet cancel --key' for each",
			unusedKeys, cause)
	}
	return err
}
