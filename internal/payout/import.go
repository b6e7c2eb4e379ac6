package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/client"
)

// ImportJournals records on the ledger the keys of the rows that the version 1 journals in directory have sent under nonces,
// except those that expired unexecuted. Afterwards no host pays a row again, with or without the journals. It pays no row, can be
// repeated after any failure, and returns the number of keys that this call added. The caller must exclude other processes from directory.
func ImportJournals(ctx context.Context, fileSystem vfs.FS, directory string, payer Payer, progressTimeout time.Duration) (int, error) {
	catalog, err := openCatalog(fileSystem, directory)
	if err != nil {
		return 0, err
	}
	ctx, watchdog := startWatchdog(ctx, progressTimeout)
	defer watchdog.close()
	importedCount, err := importBatches(ctx, catalog, payer, watchdog)
	return importedCount, errors.Join(err, catalog.log.Close())
}

func importBatches(ctx context.Context, catalog *catalog, payer Payer, watchdog *watchdog) (importedCount int, err error) {
	if !catalog.needsImport() {
		return 0, nil
	}
	balance, err := payer.GetBalance(ctx)
	if err != nil {
		return 0, fmt.Errorf("read the payer's nonces: %w", err)
	}
	// Such a row has not paid and cannot pay under its nonce. Its import would cost a fee, and bind it to a nonce that may be unusable.
	hasExpired := func(state *RowState) bool {
		return state.validUntil < balance.Header.Time && balance.Account.Nonces.IsUnused(state.Nonce)
	}
	batchNames := map[string][]string{} // By key scope, the newest first.
	for _, batchName := range catalog.listBatchesSince(0) {
		batchNames[getKeyScope(batchName)] = append(batchNames[getKeyScope(batchName)], batchName)
	}
	for keyScope, names := range batchNames {
		watchdog.pause()
		states, err := catalog.listSentRows(names)
		if err != nil {
			return importedCount, err
		}
		states = slices.DeleteFunc(states, hasExpired)
		getKey := func(state *RowState) string { return state.deriveKey(keyScope, 0) }
		imported, err := visitKeys(ctx, payer, watchdog, states, getKey, importUnused, func(state *RowState, key string) error {
			payment := state.toClientPayment(key)
			payment.Nonce = state.Nonce
			if err := payer.ImportKey(ctx, payment); !errors.Is(err, client.ErrKeyConflict) { // A used key is what an import is for.
				return err
			}
			return nil
		})
		if err != nil {
			return importedCount, fmt.Errorf("import the rows of batch %q: %w", names[0], cmp.Or(context.Cause(ctx), err))
		}
		importedCount += len(imported)
	}
	return importedCount, catalog.appendEvent("", eventImport)
}

// listSentRows returns the rows that the batches have sent. They share their keys, so a row that several have belongs to the first.
func (c *catalog) listSentRows(batchNames []string) (sent []*RowState, err error) {
	isListed := map[rowID]bool{}
	for _, batchName := range batchNames {
		states := map[rowID]*RowState{}
		log, err := c.openJournalLog(batchName, func(state *RowState) {
			if !isListed[state.rowID] {
				states[state.rowID] = new(*state)
			}
		})
		if err != nil {
			return nil, err
		}
		for id, state := range states {
			if isListed[id] = true; state.Status != StatusPending {
				sent = append(sent, state)
			}
		}
		if err := log.Close(); err != nil {
			return nil, err
		}
	}
	return sent, nil
}
