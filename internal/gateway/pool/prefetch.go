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
	p.senders.prefetchChains(transactions)
	p.prefetchEntries(keyHashes)
}

// PrefetchReceipts loads what ResolveReceipt reads for at most PrefetchCount receipts.
func (p *Pool) PrefetchReceipts(receipts []protocol.Receipt) {
	keyHashes := make([]uint64, 0, PrefetchCount)
	for index := range receipts {
		if receipt := &receipts[index]; receipt.UsesNonce() {
			keyHashes = append(keyHashes, p.entries.computeHash(newIdentity(&receipt.Account, receipt.PaymentKey, receipt.Nonce)))
		}
	}
	p.prefetchEntries(keyHashes)
}

// prefetchEntries loads the buckets of keyHashes, their entries, and the transactions and senders of those that match.
// It descends all chains by one entry per pass.
func (p *Pool) prefetchEntries(keyHashes []uint64) {
	for _, keyHash := range keyHashes {
		prefetch.Value(p.entries.getBucket(keyHash))
	}
	type chainCursor struct {
		entry   *poolEntry
		keyHash uint64
	}
	cursors, senders := make([]chainCursor, 0, PrefetchCount), make([]*senderShare, 0, PrefetchCount)
	appendCursor := func(entry *poolEntry, keyHash uint64) {
		if entry != nil {
			cursors = append(cursors, chainCursor{entry, keyHash})
		}
	}
	for _, keyHash := range keyHashes {
		appendCursor(p.entries.findChain(keyHash), keyHash)
	}
	for len(cursors) > 0 {
		current := cursors
		cursors = cursors[:0]
		for _, cursor := range current {
			prefetch.Value(cursor.entry)
		}
		for _, cursor := range current {
			if cursor.entry.identityHash == cursor.keyHash {
				prefetch.Value(cursor.entry.transaction)
				prefetch.Value(cursor.entry.sender)
				senders = append(senders, cursor.entry.sender)
			}
			appendCursor(cursor.entry.nextInBucket, cursor.keyHash)
		}
	}
	for _, sender := range senders {
		prefetch.Value(p.senders.getBucket(sender.keyHash))
	}
}

// prefetchChains loads the buckets of the senders of at most PrefetchCount transactions, and the first element of each.
func (t *senderTable) prefetchChains(transactions []*protocol.Transaction) {
	buckets := make([]**senderShare, 0, PrefetchCount)
	for _, transaction := range transactions {
		buckets = append(buckets, t.getBucket(t.computeHash(transaction.Sender.KeyHash)))
	}
	prefetch.Values(buckets)
	for _, bucket := range buckets {
		if *bucket != nil {
			prefetch.Value(*bucket)
		}
	}
}

// prefetchShares loads entries and the shares of their senders.
func prefetchShares(entries []*poolEntry) {
	prefetch.Values(entries)
	for _, entry := range entries {
		if entry.sender != nil {
			prefetch.Value(entry.sender)
		}
	}
}

// prefetchEncodings loads what encoding a batch of transactions reads.
func prefetchEncodings(transactions []*protocol.Transaction) {
	prefetch.Values(transactions)
	for _, transaction := range transactions {
		prefetch.Slice(transaction.Bytes())
	}
}
