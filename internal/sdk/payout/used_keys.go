package payout

import (
	"context"
	"fmt"
	"slices"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// refreshStates gives each row at indexes the result of its newest used key, and returns the indexes of the rows that it has read.
func (r *runner) refreshStates(ctx context.Context, indexes []int) (readIndexes []int, _ error) {
	journal := r.journal
	for len(indexes) > 0 {
		keys := make([]string, len(indexes))
		for position, index := range indexes {
			keys[position] = journal.deriveOpenKey(index)
		}
		isUsed, err := r.listUsedKeys(ctx, keys)
		if err != nil {
			return nil, err
		}
		usedIndexes, usedKeys := []int(nil), keys[:0]
		for position, index := range indexes {
			if isUsed[position] {
				usedIndexes, usedKeys = append(usedIndexes, index), append(usedKeys, keys[position])
			}
		}
		r.watchdog.pause() // LookUpKeys has its own timeout.
		if err := r.payer.LookUpKeys(ctx, usedKeys, func(position int, result client.Result) {
			state := &journal.states[usedIndexes[position]]
			state.startAttempt()
			// An imported key has a nonce, under which its row can still be paid.
			if state.applyResult(result); state.Status == client.StatusUnknown && result.Nonce == 0 {
				state.Reason = reasonNoReceipt
			}
		}); err != nil {
			return nil, fmt.Errorf("read which rows are paid: %w", err)
		}
		readIndexes = append(readIndexes, usedIndexes...)
		indexes = slices.DeleteFunc(usedIndexes, func(index int) bool { return !journal.states[index].hasFailed() })
	}
	return readIndexes, nil
}

// checkJournalKeys fails if the journal has a receipt whose key the account has not used, because a restart ceremony has reverted it.
func (r *runner) checkJournalKeys(ctx context.Context) error {
	journal := r.journal
	var keys []string
	if journal.commitment != nil {
		keys = append(keys, deriveCommitmentKey(journal.batchName))
	}
	for index := range journal.states {
		if state := &journal.states[index]; state.Nonce > protocol.KeyedNonceBase {
			keys = append(keys, state.deriveKey(journal.batchName, state.attempt))
		}
	}
	isUsed, err := r.listUsedKeys(ctx, keys)
	if err != nil || !slices.Contains(isUsed, false) {
		return err
	}
	return fmt.Errorf("this host has results of batch %q that the ledger lacks, as after a restart ceremony that reverted them, "+
		"and this run paid nothing.\nMove the directory %s away, and run the same command again, which pays no row twice",
		journal.batchName, journal.catalog.store)
}

func (r *runner) listUsedKeys(ctx context.Context, keys []string) ([]bool, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	r.watchdog.pause() // Rebuilding the index of a long history reports no progress, and the SDK bounds each of its requests.
	defer r.watchdog.reset()
	if r.areKeysSynced {
		return r.payer.ListIndexedKeys(ctx, keys)
	}
	r.areKeysSynced = true
	return r.payer.ListUsedKeys(ctx, keys)
}
