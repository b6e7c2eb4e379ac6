package receiptstore

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/nalora/nalora/protocol"
)

const keyBufferBuckets = 1 << 15

// bufferedKey is the payment key of a receipt with its Receipt.GetKeyNumber.
type bufferedKey struct {
	account  protocol.Address
	key      protocol.PaymentKey
	number   uint64
	previous uint32 // The next older key of the bucket, as in keyBuffer.heads.
}

// keyBuffer holds the payment keys that the key log has not written. It is a chained hash table by account, without
// pointers and without an allocation per account.
type keyBuffer struct {
	seed  maphash.Seed
	keys  []bufferedKey
	heads [keyBufferBuckets]uint32 // One more than the index of each bucket's newest key, or 0.
}

func newKeyBuffer() *keyBuffer { return &keyBuffer{seed: maphash.MakeSeed()} }

// clearKeys keeps the storage for the next keys.
func (b *keyBuffer) clearKeys() {
	b.keys = b.keys[:0]
	clear(b.heads[:])
}

func (b *keyBuffer) getHead(account *protocol.Address) *uint32 {
	return &b.heads[maphash.Bytes(b.seed, account.KeyHash[:])%keyBufferBuckets]
}

func (b *keyBuffer) addKey(added bufferedKey) {
	head := b.getHead(&added.account)
	added.previous = *head
	b.keys = append(b.keys, added)
	*head = uint32(len(b.keys))
}

// listBucket yields the keys of the bucket with head, newest first. They can belong to several accounts.
func (b *keyBuffer) listBucket(head uint32) iter.Seq[*bufferedKey] {
	return func(yield func(*bufferedKey) bool) {
		for position := head; position != 0 && yield(&b.keys[position-1]); {
			position = b.keys[position-1].previous
		}
	}
}

// listRecords yields all keys as records of consecutive numbers. A record is valid until the next one.
func (b *keyBuffer) listRecords(yield func(*keyRecord) bool) {
	var bucket []*bufferedKey
	var record keyRecord
	for _, head := range &b.heads {
		bucket = slices.AppendSeq(bucket[:0], b.listBucket(head))
		// Backfilled blocks arrive after newer ones, and a replay repeats keys.
		slices.SortFunc(bucket, compareBufferedKeys)
		keys := slices.CompactFunc(bucket, func(left, right *bufferedKey) bool { return compareBufferedKeys(left, right) == 0 })
		for len(keys) > 0 {
			record = keyRecord{account: keys[0].account, firstNumber: keys[0].number, keys: record.keys[:0]}
			for len(keys) > 0 && record.countKeys() < maxRecordKeys &&
				keys[0].account == record.account && keys[0].number == record.firstNumber+record.countKeys() {
				record.keys, keys = append(record.keys, keys[0].key[:]...), keys[1:]
			}
			if !yield(&record) {
				return
			}
		}
	}
}

// compareBufferedKeys orders by account and number. The accounts of one store have the same shard.
func compareBufferedKeys(left, right *bufferedKey) int {
	return cmp.Or(bytes.Compare(left.account.KeyHash[:], right.account.KeyHash[:]), cmp.Compare(left.number, right.number))
}
