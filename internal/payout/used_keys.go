package payout

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
)

// refreshStates gives each row the result of its newest used key, and returns the indexes of the rows that changed.
func (r *runner) refreshStates(ctx context.Context) (changedIndexes map[int]bool, err error) {
	journal, changedIndexes := r.journal, map[int]bool{}
	indexes := selectRows(journal.states, func(state *RowState) bool { return state.Status != client.StatusSettled })
	for len(indexes) > 0 {
		indexes, err = visitKeys(ctx, r.payer, r.watchdog, indexes, journal.deriveOpenKey, lookUpUsed, func(index int, key string) error {
			result, err := r.payer.LookUpKey(ctx, key)
			if err != nil && !errors.Is(err, client.ErrNotFound) { // Without a receipt the row is unknown, and is sent again.
				return err
			}
			journal.states[index].startAttempt()
			journal.states[index].applyResult(result)
			return nil
		})
		if err != nil {
			return nil, err
		}
		for _, index := range indexes {
			changedIndexes[index] = true
		}
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return !journal.states[index].hasFailed() })
	}
	return changedIndexes, nil
}

// keySelection states which keys visitKeys visits, and how many at a time.
type keySelection struct {
	isUsed      bool
	concurrency int
}

var (
	lookUpUsed   = keySelection{isUsed: true, concurrency: 256}   // Each lookup is a request of its own.
	importUnused = keySelection{isUsed: false, concurrency: 4096} // Imports share requests.
)

// visitKeys calls visitItem concurrently for each of items whose key matches selection, and returns those items.
func visitKeys[T any](ctx context.Context, payer Payer, watchdog *watchdog, items []T, getKey func(T) string, selection keySelection,
	visitItem func(item T, key string) error,
) (visited []T, err error) {
	watchdog.pause() // Rebuilding the index of a long history reports no progress, and the SDK bounds each of its requests.
	keys := make([]string, len(items))
	for index, item := range items {
		keys[index] = getKey(item)
	}
	isUsed, err := payer.ListUsedKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	watchdog.reset()
	calls, callsContext := errgroup.WithContext(ctx)
	calls.SetLimit(selection.concurrency)
	for index := 0; index < len(items) && callsContext.Err() == nil; index++ {
		if isUsed[index] == selection.isUsed {
			visited = append(visited, items[index])
			calls.Go(func() error {
				defer watchdog.reset()
				return visitItem(items[index], keys[index])
			})
		}
	}
	return visited, cmp.Or(calls.Wait(), context.Cause(ctx))
}
