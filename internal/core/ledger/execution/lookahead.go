package execution

import (
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/protocol"
)

// Executing a transfer reads the transaction, then the index slots of its accounts, and then their records: three dependent
// cache misses. Each stage of a pipeline prefetches one of them, one batch ahead of the next stage.

// selectBatch returns the batch of elements that is distance batches after the one at position. It can be empty.
func selectBatch[Element any](elements []Element, position, distance int) []Element {
	first := position + distance*prefetch.BatchSize
	return elements[min(max(0, first), len(elements)):min(max(0, first+prefetch.BatchSize), len(elements))]
}

// prefetchTransactions advances the pipeline for the batch of transactions at position, which must be a multiple of prefetch.BatchSize.
func (e *execution) prefetchTransactions(transactions []*protocol.Transaction, position int) {
	if position == 0 {
		for distance := 3; distance > 0; distance-- {
			e.prefetchTransactions(transactions, -distance*prefetch.BatchSize)
		}
	}
	prefetch.Values(selectBatch(transactions, position, 3))
	parties := make([]*protocol.Address, 0, 2*prefetch.BatchSize)
	for _, transaction := range selectBatch(transactions, position, 2) {
		prefetch.Slice(transaction.Payload)
		parties = append(parties, &transaction.Sender, &transaction.Recipient)
	}
	e.accounts.PrefetchSlots(parties)
	next, parties := selectBatch(transactions, position, 1), parties[:0]
	for _, transaction := range next {
		parties = append(parties, &transaction.Sender, &transaction.Recipient)
	}
	e.accounts.PrepareLookups(parties)
	e.prefetchPaymentKeys(next)
	e.accounts.PrefetchNonces(selectBatch(transactions, position, 0))
}

// prefetchPaymentKeys follows PrepareLookups for the senders of transactions.
func (x *Executor) prefetchPaymentKeys(transactions []*protocol.Transaction) {
	for _, transaction := range transactions {
		if !transaction.PaymentKey.IsZero() {
			x.recentKeys.PrefetchKey(&recentkeys.Key{PaymentKey: transaction.PaymentKey,
				AccountIndex: x.accounts.GuessIndex(&transaction.Sender)})
		}
	}
}

// prefetchCredits is prefetchTransactions for the entries of a slice, which its verification has just read.
func (x *Executor) prefetchCredits(entries []protocol.OutboxEntry, position int) {
	if position == 0 {
		for distance := 2; distance > 0; distance-- {
			x.prefetchCredits(entries, -distance*prefetch.BatchSize)
		}
	}
	buffer := make([]*protocol.Address, 0, prefetch.BatchSize)
	x.accounts.PrefetchSlots(appendRecipients(buffer, selectBatch(entries, position, 2)))
	x.accounts.PrepareLookups(appendRecipients(buffer, selectBatch(entries, position, 1)))
}

func appendRecipients(recipients []*protocol.Address, entries []protocol.OutboxEntry) []*protocol.Address {
	for index := range entries {
		recipients = append(recipients, &entries[index].Recipient)
	}
	return recipients
}
