package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore"
)

// maxConcurrentImports is large because imports share requests.
const maxConcurrentImports = 4096

// ImportJournals records on the ledger the keys of the rows that the version 1 journals in store have sent under nonces,
// except those that expired unexecuted. Afterwards no host pays a row again, with or without the journals. It pays no row, can be
// repeated after any failure, and returns the number of keys that this call added.
func ImportJournals(ctx context.Context, store journalstore.Store, payer Payer, progressTimeout time.Duration) (int, error) {
	catalog, err := openCatalog(store)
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
	journalNames := map[string][]string{} // By batch name, the newest first.
	for _, journalName := range catalog.listJournalsSince(0) {
		journalNames[getBatchName(journalName)] = append(journalNames[getBatchName(journalName)], journalName)
	}
	for batchName, names := range journalNames {
		watchdog.pause()
		states, err := catalog.listSentRows(names)
		if err != nil {
			return importedCount, err
		}
		count, err := importRows(ctx, payer, watchdog, batchName, slices.DeleteFunc(states, hasExpired))
		if importedCount += count; err != nil {
			return importedCount, fmt.Errorf("import the rows of batch %q: %w", names[0], cmp.Or(context.Cause(ctx), err))
		}
	}
	return importedCount, catalog.appendRun(runRecord{event: eventImport})
}

func importRows(ctx context.Context, payer Payer, watchdog *watchdog, batchName string, states []*RowState) (importedCount int, _ error) {
	keys := make([]string, len(states))
	for index, state := range states {
		keys[index] = state.deriveKey(batchName, 0)
	}
	isUsed, err := payer.ListUsedKeys(ctx, keys)
	if err != nil {
		return 0, err
	}
	watchdog.reset()
	imports, importsContext := errgroup.WithContext(ctx)
	imports.SetLimit(maxConcurrentImports)
	for index := 0; index < len(states) && importsContext.Err() == nil; index++ {
		if isUsed[index] {
			continue
		}
		importedCount++
		imports.Go(func() error {
			defer watchdog.reset()
			payment := states[index].toClientPayment(keys[index])
			payment.Nonce = states[index].Nonce
			if err := payer.ImportKey(ctx, payment); !errors.Is(err, client.ErrKeyConflict) { // A used key is what an import is for.
				return err
			}
			return nil
		})
	}
	return importedCount, cmp.Or(imports.Wait(), context.Cause(ctx))
}

// listSentRows returns the rows that the journals have sent. They share their keys, so a row that several have belongs to the first.
func (c *catalog) listSentRows(journalNames []string) (sent []*RowState, err error) {
	isListed := map[rowID]bool{}
	for _, journalName := range journalNames {
		states := map[rowID]*RowState{}
		log, err := c.openJournalLog(journalName, func(state *RowState) {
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
