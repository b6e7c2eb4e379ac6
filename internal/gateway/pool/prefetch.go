package pool

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// PrefetchCount is the number of transactions or receipts whose cache misses overlap. Each lookup alone would wait for
// three or four misses in a row, which is most of the pool's time on the event loop.
const PrefetchCount = 32

// prefetchTransactions loads what reserveEntry reads for those of at most PrefetchCount transactions that are not nil.
func (p *Pool) prefetchTransactions(transactions []*protocol.Transaction) {
	transactions = slices.DeleteFunc(append(p.prefetched[:0], transactions...),
		func(transaction *protocol.Transaction) bool { return transaction == nil })
	defer clear(transactions)
	prefetch.Values(transactions)
	keyHashes := make([]uint64, 0, PrefetchCount)
	for _, transaction := range transactions {
		key := newIdentity(&transaction.Sender, transaction.PaymentKey, transaction.Nonce)
		keyHashes = append(keyHashes, p.entries.computeHash(key))
	}
	if p.config.PrefetchSenders != nil {
		p.config.PrefetchSenders(transactions)
	}
	p.entries.prefetchEntries(keyHashes)
}

// PrefetchReceipts loads what ResolveReceipt reads for at most PrefetchCount receipts.
func (p *Pool) PrefetchReceipts(receipts []protocol.Receipt) {
	keyHashes := make([]uint64, 0, PrefetchCount)
	for index := range receipts {
		if receipt := &receipts[index]; receipt.UsesNonce() {
			keyHashes = append(keyHashes, p.entries.computeHash(newIdentity(&receipt.Account, receipt.PaymentKey, receipt.Nonce)))
		}
	}
	p.entries.prefetchEntries(keyHashes)
}

// prefetchEntries loads the buckets of keyHashes, their entries, and the transactions and senders of those that match.
// It descends all chains by one entry per pass.
func (t *entryTable) prefetchEntries(keyHashes []uint64) {
	var cursors [PrefetchCount]*poolEntry
	for _, keyHash := range keyHashes {
		prefetch.Value(&t.buckets[keyHash%capacity])
	}
	for index, keyHash := range keyHashes {
		cursors[index] = t.buckets[keyHash%capacity]
	}
	for hasEntries := true; hasEntries; {
		hasEntries = false
		for _, entry := range cursors[:len(keyHashes)] {
			if entry != nil {
				prefetch.Value(entry)
				hasEntries = true
			}
		}
		for index, entry := range cursors[:len(keyHashes)] {
			if entry == nil {
				continue
			}
			if cursors[index] = entry.nextInBucket; entry.identityHash == keyHashes[index] {
				prefetch.Value(entry.transaction)
				prefetch.Value(entry.sender)
			}
		}
	}
}
