package ledger

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// Executing a transfer reads the transaction, then the index slots of its accounts, and then their records: three dependent
// cache misses. Each stage of a pipeline prefetches one of them, one batch ahead of the next stage.

// prefetchCount is the number of transactions, credits or keys in one batch.
const prefetchCount = 16

// selectBatch returns the batch of elements that is distance batches after the one at position. It can be empty.
func selectBatch[Element any](elements []Element, position, distance int) []Element {
	first := position + distance*prefetchCount
	return elements[min(max(0, first), len(elements)):min(max(0, first+prefetchCount), len(elements))]
}

// prefetchTransactions advances the pipeline for the batch of transactions at position, which must be a multiple of prefetchCount.
func (e *execution) prefetchTransactions(transactions []*protocol.Transaction, position int) {
	if position == 0 {
		for distance := 3; distance > 0; distance-- {
			e.prefetchTransactions(transactions, -distance*prefetchCount)
		}
	}
	prefetch.Values(selectBatch(transactions, position, 3))
	parties := make([]*protocol.Address, 0, 2*prefetchCount)
	for _, transaction := range selectBatch(transactions, position, 2) {
		prefetch.Slice(transaction.Payload)
		parties = append(parties, &transaction.Sender, &transaction.Recipient)
	}
	e.accounts.prefetchSlots(parties)
	next, parties := selectBatch(transactions, position, 1), parties[:0]
	for _, transaction := range next {
		parties = append(parties, &transaction.Sender, &transaction.Recipient)
	}
	e.accounts.prepareLookups(parties)
	e.recentKeys.prefetchPaymentKeys(e.accounts, next)
	e.accounts.prefetchNonces(selectBatch(transactions, position, 0))
}

// prefetchNonces prefetches what the nonces of at most prefetchCount transactions read of their senders' unused nonces, which
// is mostly the two ends of the window. Each loop follows one pointer of all senders, so that their cache misses overlap.
func (t *accountTable) prefetchNonces(transactions []*protocol.Transaction) {
	sets := make([]*nonceSet, 0, prefetchCount)
	for _, transaction := range transactions {
		if extended := t.getExtension(*t.getGuess(&transaction.Sender)); extended != nil {
			prefetch.Value(extended)
			sets = append(sets, &extended.unusedNonces)
		}
	}
	sets = slices.DeleteFunc(sets, func(set *nonceSet) bool { return len(set.pages) == 0 || set.hash.IsZero() })
	for _, set := range sets {
		prefetch.Slice(set.pages)
	}
	for _, set := range sets {
		newest := &set.pages[len(set.pages)-1]
		prefetch.Slice(newest.groups)
		prefetch.Slice(newest.hashes)
		prefetch.Value(&set.pages[0].groups[0])
	}
	for _, set := range sets {
		prefetch.Value(&set.pages[0].groups[0][0])
	}
}

// PrefetchSenders loads what CheckTransaction reads for a few dozen transactions. It needs exclusive access.
func (s *State) PrefetchSenders(transactions []*protocol.Transaction) {
	s.accounts.loadSenders(transactions)
	senders := make([]*protocol.Address, 0, 2*prefetchCount)
	for _, transaction := range transactions {
		senders = append(senders, &transaction.Sender)
	}
	s.accounts.prefetchSlots(senders)
	s.accounts.prepareLookups(senders)
	s.recentKeys.prefetchPaymentKeys(s.accounts, transactions)
}

// prefetchPaymentKeys follows prepareLookups for the senders of transactions.
func (r *recentKeys) prefetchPaymentKeys(accounts *accountTable, transactions []*protocol.Transaction) {
	for _, transaction := range transactions {
		if !transaction.PaymentKey.IsZero() {
			r.prefetchKey(&recentKey{transaction.PaymentKey, *accounts.getGuess(&transaction.Sender)})
		}
	}
}

// prefetchCredits is prefetchTransactions for the entries of a slice, which its verification has just read.
func (t *accountTable) prefetchCredits(entries []protocol.OutboxEntry, position int) {
	if position == 0 {
		for distance := 2; distance > 0; distance-- {
			t.prefetchCredits(entries, -distance*prefetchCount)
		}
	}
	buffer := make([]*protocol.Address, 0, prefetchCount)
	t.prefetchSlots(appendRecipients(buffer, selectBatch(entries, position, 2)))
	t.prepareLookups(appendRecipients(buffer, selectBatch(entries, position, 1)))
}

func appendRecipients(recipients []*protocol.Address, entries []protocol.OutboxEntry) []*protocol.Address {
	for index := range entries {
		recipients = append(recipients, &entries[index].Recipient)
	}
	return recipients
}

// prefetchSlots prefetches the index slots of those addresses that are on this shard.
func (t *accountTable) prefetchSlots(addresses []*protocol.Address) {
	slots := make([]*keySlot, 0, 2*prefetchCount)
	for _, address := range addresses {
		if address.Shard == t.shard {
			slots = append(slots, t.index.getFirstSlot(t.index.hashKey(&address.KeyHash)))
		}
	}
	prefetch.Values(slots)
}

// prepareLookups prefetches the records that addresses most likely have, and stores their indexes as the guesses of findAccount.
func (t *accountTable) prepareLookups(addresses []*protocol.Address) {
	records := make([]*record, 0, 2*prefetchCount)
	for _, address := range addresses {
		index := uint32(listHeadIndex)
		if address.Shard == t.shard {
			index = t.index.guessRecord(t.index.hashKey(&address.KeyHash))
			records = append(records, t.getRecord(index))
		}
		*t.getGuess(address) = index
	}
	prefetch.Values(records)
}

func (s *recordStore) prefetchRecords(indexes []uint32) {
	for _, index := range indexes {
		prefetch.Value(s.getRecord(index))
	}
}
