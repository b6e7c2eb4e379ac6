package pool

import (
	"hash/maphash"
	"iter"

	"github.com/nalora/nalora/protocol"
)

// identity is what at most one transaction can use: a payment key of a sender, or without one a nonce.
type identity struct {
	nonce      uint64
	sender     [20]byte
	paymentKey protocol.PaymentKey
}

func newIdentity(sender *protocol.Address, paymentKey protocol.PaymentKey, nonce uint64) identity {
	if !paymentKey.IsZero() {
		nonce = 0
	}
	return identity{sender: sender.KeyHash, paymentKey: paymentKey, nonce: nonce}
}

// entryTable finds the entries of an identity. Every receipt of the shard is looked up in it, so it is a chained hash
// table whose buckets fit a core's cache. A map with these keys takes several cache misses per lookup.
type entryTable struct {
	seed    maphash.Seed
	buckets [capacity]*poolEntry
}

func (t *entryTable) computeHash(key identity) uint64 { return maphash.Comparable(t.seed, key) }

// listVariants yields the entries with key, whose hash is keyHash, newest first. The caller may remove the yielded entry.
func (t *entryTable) listVariants(key identity, keyHash uint64) iter.Seq[*poolEntry] {
	return func(yield func(*poolEntry) bool) {
		for entry := t.buckets[keyHash%capacity]; entry != nil; {
			next := entry.nextInBucket
			if entry.identityHash == keyHash && entry.getIdentity() == key && !yield(entry) {
				return
			}
			entry = next
		}
	}
}

func (t *entryTable) listEntries(yield func(*poolEntry) bool) {
	for _, entry := range &t.buckets {
		for ; entry != nil; entry = entry.nextInBucket {
			if !yield(entry) {
				return
			}
		}
	}
}

func (t *entryTable) insertEntry(entry *poolEntry) {
	bucket := &t.buckets[entry.identityHash%capacity]
	entry.nextInBucket, *bucket = *bucket, entry
}

func (t *entryTable) deleteEntry(entry *poolEntry) {
	link := &t.buckets[entry.identityHash%capacity]
	for *link != entry {
		link = &(*link).nextInBucket
	}
	*link, entry.nextInBucket = entry.nextInBucket, nil
}
