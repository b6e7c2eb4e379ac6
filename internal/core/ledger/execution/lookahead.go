package execution

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/protocol"
)

// Executing a transfer reads the transaction, then the index slots of its accounts, and then their records: three dependent cache
// misses. The lookups in the index precede execution, on all cores. A pipeline then prefetches the transactions and the records.

// cachedLookupCount is the number of transactions that stay in the level 2 cache between their lookups and their execution.
const cachedLookupCount = 512

func getParty(transactions []*protocol.Transaction, position int) *protocol.Address {
	if position%2 == 0 {
		return &transactions[position/2].Sender
	}
	return &transactions[position/2].Recipient
}

// findParties sets partyIndexes for transactions. It loads the senders, and the recipients for which isAuthorized holds.
func (x *Executor) findParties(transactions []*protocol.Transaction, coreCount int, isAuthorized func(*protocol.Transaction) bool) {
	x.partyIndexes = slices.Grow(x.partyIndexes[:0], 2*len(transactions))[:2*len(transactions)]
	getAddress := func(position int) *protocol.Address { return getParty(transactions, position) }
	prefetch.Values(transactions[:min(len(transactions), prefetch.BatchSize)])
	x.accounts.GuessIndexes(x.partyIndexes, coreCount, func(position int) *protocol.Address {
		if next := position/2 + prefetch.BatchSize; position%2 == 0 && next < len(transactions) {
			prefetch.Value(transactions[next])
		}
		return getParty(transactions, position)
	})
	x.accounts.LoadAccounts(x.partyIndexes, getAddress, func(position int) bool { return position%2 == 0 })
	if isAuthorized != nil {
		x.accounts.LoadAccounts(x.partyIndexes, getAddress, func(position int) bool {
			return position%2 == 1 && isAuthorized(transactions[position/2])
		})
	}
}

// PrefetchSenders loads what CheckTransaction reads for a few dozen transactions, and the index slots of their recipients.
func (x *Executor) PrefetchSenders(transactions []*protocol.Transaction) {
	x.findParties(transactions, 1, nil)
	for position, transaction := range transactions {
		x.prepareSender(transaction, x.partyIndexes[2*position])
	}
}

func (x *Executor) prepareSender(transaction *protocol.Transaction, index uint32) {
	if x.accounts.PrepareLookup(&transaction.Sender, index); !transaction.PaymentKey.IsZero() {
		x.recentKeys.PrefetchKey(&recentkeys.Key{PaymentKey: transaction.PaymentKey, AccountIndex: index})
	}
}

// selectBatch returns the positions below count of the batch that is distance batches after the one at position.
func selectBatch(count, position, distance int) (begin, end int) {
	first := position + distance*prefetch.BatchSize
	return min(max(0, first), count), min(max(0, first+prefetch.BatchSize), count)
}

// prefetchTransactions follows findParties. It advances the pipeline for the batch of transactions at position, which must be a
// multiple of prefetch.BatchSize.
func (e *execution) prefetchTransactions(transactions []*protocol.Transaction, position int) {
	if position == 0 {
		e.prefetchTransactions(transactions, -2*prefetch.BatchSize)
		e.prefetchTransactions(transactions, -prefetch.BatchSize)
	}
	if begin, end := selectBatch(len(transactions), position, 2); len(transactions) > cachedLookupCount {
		prefetch.Values(transactions[begin:end])
	}
	for next, end := selectBatch(len(transactions), position, 1); next < end; next++ {
		transaction := transactions[next]
		e.prepareSender(transaction, e.partyIndexes[2*next])
		e.accounts.PrepareLookup(&transaction.Recipient, e.partyIndexes[2*next+1])
		prefetch.Slice(transaction.Payload)
	}
	begin, end := selectBatch(len(transactions), position, 0)
	e.accounts.PrefetchNonces(transactions[begin:end])
}

// findRecipients is findParties for the entries of a slice.
func (e *execution) findRecipients(entries []protocol.OutboxEntry) {
	e.partyIndexes = slices.Grow(e.partyIndexes[:0], len(entries))[:len(entries)]
	getAddress := func(position int) *protocol.Address { return &entries[position].Recipient }
	e.accounts.GuessIndexes(e.partyIndexes, e.coreCount, getAddress)
	e.accounts.LoadAccounts(e.partyIndexes, getAddress, func(int) bool { return true })
}

// prefetchCredits is prefetchTransactions after findRecipients.
func (e *execution) prefetchCredits(entries []protocol.OutboxEntry, position int) {
	if position == 0 {
		e.prefetchCredits(entries, -prefetch.BatchSize)
	}
	for next, end := selectBatch(len(entries), position, 1); next < end; next++ {
		e.accounts.PrepareLookup(&entries[next].Recipient, e.partyIndexes[next])
	}
}
