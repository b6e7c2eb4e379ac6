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
// a nonce to which database binds no key. It modifies debitsByNonce.
func listAmbiguousKeys(ctx context.Context, database *pebble.DB, debitsByNonce map[uint64]transferContent) (keys []string, _ error) {
	unpaidKeys := map[transferContent][]string{}
	err := scanPayments(ctx, database, func(key string, stored *storedPayment) {
		if content := (transferContent{stored.recipient, stored.amount, string(stored.reference)}); debitsByNonce[stored.nonce] == content {
			delete(debitsByNonce, stored.nonce)
		} else {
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
	debitsByNonce := map[uint64]transferContent{}
	err = account.ReadStoredEntries(ctx, 0, balance.Account.EntryCount, func(entry *protocol.Receipt) {
		if entry.Kind == protocol.ReceiptDebit && entry.Operation == protocol.KindTransfer && entry.PaymentKey.IsZero() {
			debitsByNonce[entry.Nonce] = transferContent{entry.Counterparty, entry.Amount, string(entry.Reference)}
		}
	})
	if err != nil {
		return err
	}
	keys, err := listAmbiguousKeys(ctx, database, debitsByNonce)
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
		return fmt.Errorf("the keys %q have not paid from this state directory, but equal payments have executed; "+
			"first upgrade the directory that has paid them, or if there is none, run 'nalora wallet cancel --key' for each", unusedKeys)
	}
	return err
}
