package execution

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/protocol"
)

// Executing a transfer reads the transaction, then the index slots of its accounts, and then their records: three dependent
// cache misses. The first two do not depend on earlier transactions, so all cores take them ahead of the serial loop, and leave hints.
// A hint is only the probable index of a record. The loop prefetches by it, and FindAccount compares the address.

// hintsPerTask is a number of transactions that stay in the level 2 cache until one core executes them.
const hintsPerTask = 512

// lookahead holds the hints for a prefix of the executing round.
type lookahead struct {
	parties []uint32 // The sender and the recipient of each transaction, or the recipient of each credit.
	keys    []recentkeys.Location
}

// selectBatch returns the batch of elements that is distance batches after the one at position. It can be empty.
func selectBatch[Element any](elements []Element, position, distance int) []Element {
	first := position + distance*prefetch.BatchSize
	return elements[min(max(0, first), len(elements)):min(max(0, first+prefetch.BatchSize), len(elements))]
}

// extendHints computes those of the next transactions: all of them on several cores.
func (e *execution) extendHints(transactions []*protocol.Transaction) {
	hints := &e.lookahead
	first, end := len(hints.keys), len(transactions)
	if e.coreCount <= 1 {
		end = min(end, first+hintsPerTask)
	}
	hints.parties, hints.keys = slices.Grow(hints.parties, 2*(end-first))[:2*end], slices.Grow(hints.keys, end-first)[:end]
	parallel.RunRanges(e.coreCount, end-first, hintsPerTask, func(begin, end int) {
		e.computeHints(transactions[first+begin:first+end], hints.parties[2*(first+begin):], hints.keys[first+begin:])
	})
}

// computeHints reads only the indexes, so calls can be concurrent.
func (e *execution) computeHints(transactions []*protocol.Transaction, parties []uint32, keys []recentkeys.Location) {
	var addresses [2 * hintsPerTask]*protocol.Address
	for position, transaction := range transactions {
		addresses[2*position], addresses[2*position+1] = &transaction.Sender, &transaction.Recipient
	}
	e.accounts.GuessIndexes(parties, addresses[:2*len(transactions)])
	for position, transaction := range transactions {
		keys[position] = e.recentKeys.LocateKey(&transaction.PaymentKey, parties[2*position])
	}
}

// prefetchTransactions runs before the batch of transactions at position, which must be a multiple of prefetch.BatchSize.
func (e *execution) prefetchTransactions(transactions []*protocol.Transaction, position int) {
	hints := &e.lookahead
	if position == 0 {
		hints.parties, hints.keys = hints.parties[:0], hints.keys[:0]
		e.prefetchTransactions(transactions, -prefetch.BatchSize)
	}
	next := min(position+prefetch.BatchSize, len(transactions))
	end := min(next+prefetch.BatchSize, len(transactions))
	if end > len(hints.keys) {
		e.extendHints(transactions)
	}
	e.accounts.PrefetchRecords(hints.parties[2*next : 2*end])
	e.recentKeys.PrefetchLocations(hints.keys[next:end])
	prefetch.Values(transactions[next:end])
	if position >= 0 {
		e.accounts.PrefetchNonces(hints.parties[2*position : 2*next])
	}
}

// applyHints precedes the execution of the transaction at position.
func (e *execution) applyHints(transaction *protocol.Transaction, position int) {
	parties := e.lookahead.parties[2*position:][:2]
	e.accounts.SetGuess(&transaction.Recipient, parties[1])
	e.accounts.SetGuess(&transaction.Sender, parties[0])
	if e.coreCount <= 1 {
		prefetch.Slice(transaction.Payload) // For the hash of its receipts.
	}
}

// computeCreditHints returns the hint for the recipient of each of entries.
func (e *execution) computeCreditHints(entries []protocol.OutboxEntry) []uint32 {
	hints := slices.Grow(e.lookahead.parties[:0], len(entries))[:len(entries)]
	parallel.RunRanges(e.coreCount, len(entries), hintsPerTask, func(begin, end int) {
		addresses := make([]*protocol.Address, 0, hintsPerTask)
		for position := begin; position < end; position++ {
			addresses = append(addresses, &entries[position].Recipient)
		}
		e.accounts.GuessIndexes(hints[begin:], addresses)
	})
	e.lookahead.parties = hints
	e.accounts.PrefetchRecords(selectBatch(hints, 0, 0))
	return hints
}
