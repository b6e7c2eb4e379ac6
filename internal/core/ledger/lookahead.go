package ledger

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// Executing a transfer reads the transaction, then the index slots of its accounts, and then their records: three dependent
// cache misses. Each stage of a pipeline prefetches one of them, one batch ahead of the next stage.

// prefetchCount is the number of transactions, credits or keys in one batch.
const prefetchCount = 8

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
	for _, transaction := range selectBatch(transactions, position, 3) {
		prefetch.Value(transaction)
	}
	for _, transaction := range selectBatch(transactions, position, 2) {
		prefetch.Slice(transaction.Payload)
		e.accounts.prefetchSlot(&transaction.Sender)
		e.accounts.prefetchSlot(&transaction.Recipient)
	}
	for _, transaction := range selectBatch(transactions, position, 1) {
		senderIndex := e.accounts.prepareLookup(&transaction.Sender)
		e.accounts.prepareLookup(&transaction.Recipient)
		if !transaction.PaymentKey.IsZero() {
			e.recentKeys.prefetchKey(&recentKey{transaction.PaymentKey, senderIndex})
		}
	}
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

// PrefetchSenders loads what CheckTransaction reads for those of a few dozen transactions that are not nil.
func (s *State) PrefetchSenders(transactions []*protocol.Transaction) {
	s.accounts.loadSenders(transactions)
	for _, transaction := range transactions {
		if transaction != nil {
			s.accounts.prefetchSlot(&transaction.Sender)
		}
	}
	for _, transaction := range transactions {
		if transaction == nil {
			continue
		}
		if senderIndex := s.accounts.prefetchAccount(&transaction.Sender); !transaction.PaymentKey.IsZero() {
			s.recentKeys.prefetchKey(&recentKey{transaction.PaymentKey, senderIndex})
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
	batch := selectBatch(entries, position, 2)
	for index := range batch {
		t.prefetchSlot(&batch[index].Recipient)
	}
	batch = selectBatch(entries, position, 1)
	for index := range batch {
		t.prepareLookup(&batch[index].Recipient)
	}
}

func (t *accountTable) prefetchSlot(address *protocol.Address) {
	if address.Shard == t.shard {
		prefetch.Value(t.index.getFirstSlot(t.index.hashKey(&address.KeyHash)))
	}
}

// prefetchAccount prefetches the record that address most likely has, and returns its index.
func (t *accountTable) prefetchAccount(address *protocol.Address) (index uint32) {
	if address.Shard == t.shard {
		index = t.index.guessRecord(t.index.hashKey(&address.KeyHash))
		prefetch.Value(t.getRecord(index))
	}
	return index
}

// prepareLookup is prefetchAccount for the executing block, which has exclusive access and so can cache the guess.
func (t *accountTable) prepareLookup(address *protocol.Address) uint32 {
	index := t.prefetchAccount(address)
	*t.getGuess(address) = index
	return index
}

func (s *recordStore) prefetchRecords(indexes []uint32) {
	for _, index := range indexes {
		prefetch.Value(s.getRecord(index))
	}
}
