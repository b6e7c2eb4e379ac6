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
// table whose buckets can be prefetched. A map with these keys takes several cache misses per lookup.
type entryTable struct {
	seed    maphash.Seed
	buckets [capacity]entryBucket
}

type entryBucket struct {
	newest *poolEntry
	// filter has the bit of each entry since the bucket was last empty. Most lookups find nothing, and so read no entry.
	filter uint64
}

func getFilterBit(keyHash uint64) uint64 { return 1 << (keyHash >> 58) }

func (t *entryTable) getBucket(keyHash uint64) *entryBucket { return &t.buckets[keyHash%capacity] }

// findChain returns the first entry of the bucket of keyHash. It returns nil if the filter excludes that hash.
func (t *entryTable) findChain(keyHash uint64) *poolEntry {
	if bucket := t.getBucket(keyHash); bucket.filter&getFilterBit(keyHash) != 0 {
		return bucket.newest
	}
	return nil
}

func (t *entryTable) computeHash(key identity) uint64 { return maphash.Comparable(t.seed, key) }

// listVariants yields the entries with key, whose hash is keyHash, newest first. The caller may remove the yielded entry.
func (t *entryTable) listVariants(key identity, keyHash uint64) iter.Seq[*poolEntry] {
	return func(yield func(*poolEntry) bool) {
		for entry := t.findChain(keyHash); entry != nil; {
			next := entry.nextInBucket
			if entry.identityHash == keyHash && entry.getIdentity() == key && !yield(entry) {
				return
			}
			entry = next
		}
	}
}

func (t *entryTable) listEntries(yield func(*poolEntry) bool) {
	for _, bucket := range &t.buckets {
		for entry := bucket.newest; entry != nil; entry = entry.nextInBucket {
			if !yield(entry) {
				return
			}
		}
	}
}

func (t *entryTable) insertEntry(entry *poolEntry) {
	bucket := t.getBucket(entry.identityHash)
	entry.nextInBucket, bucket.newest = bucket.newest, entry
	bucket.filter |= getFilterBit(entry.identityHash)
}

func (t *entryTable) deleteEntry(entry *poolEntry) {
	bucket := t.getBucket(entry.identityHash)
	link := &bucket.newest
	for *link != entry {
		link = &(*link).nextInBucket
	}
	*link, entry.nextInBucket = entry.nextInBucket, nil
	if bucket.newest == nil {
		bucket.filter = 0
	}
}
