package pool

import (
	"hash/maphash"

	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/internal/sdk/fairqueue"
)

// senderShare exists while its sender has entries in the pool.
type senderShare struct {
	key               [20]byte
	keyHash           uint64
	nextInBucket      *senderShare
	slotCount         int
	verifiedSlotCount int
	newestRequest     *subscription.Subscription // The last one that reserved an entry.
	flow              fairqueue.Flow             // The entries that wait for a batch.
}

// senderTable is a chained hash table like entryTable, with one element per key.
type senderTable struct {
	seed    maphash.Seed
	buckets [capacity]*senderShare
}

func (t *senderTable) computeHash(key [20]byte) uint64 { return maphash.Comparable(t.seed, key) }

func (t *senderTable) getBucket(keyHash uint64) **senderShare { return &t.buckets[keyHash%capacity] }

// findLink returns the pointer to the sender with key, or the nil pointer that ends its chain.
func (t *senderTable) findLink(key [20]byte, keyHash uint64) **senderShare {
	link := t.getBucket(keyHash)
	for *link != nil && (*link).key != key {
		link = &(*link).nextInBucket
	}
	return link
}

func (t *senderTable) findOrCreateSender(key [20]byte) *senderShare {
	keyHash := t.computeHash(key)
	link := t.findLink(key, keyHash)
	if *link == nil {
		*link = &senderShare{key: key, keyHash: keyHash}
	}
	return *link
}

func (t *senderTable) releaseSender(sender *senderShare) {
	if sender.slotCount == 0 {
		*t.findLink(sender.key, sender.keyHash) = sender.nextInBucket
		sender.nextInBucket = nil
	}
}
