package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxKeySegments is the number of parts in which the recent keys are hashed, sent and forgotten.
	maxKeySegments  = 128
	maxSegmentKeys  = protocol.MaxRecentKeys / maxKeySegments
	encodedKeyBytes = 4 + len(protocol.PaymentKey{})
)

var (
	tagKeySegment = codec.Tag{Domain: "LR", Version: 1}
	tagKeyQueue   = codec.Tag{Domain: "LQ", Version: 1}
)

// recentKey is a payment key with the index of its account's record, which is never listHeadIndex.
type recentKey struct {
	key          protocol.PaymentKey
	accountIndex uint32
}

// keySegment is consecutive recent keys. It is immutable.
type keySegment struct {
	keys []recentKey
	hash protocol.Hash // Of the encoding.
}

// Code implements codec.Value. The encoding is also the segment's snapshot chunk.
func (s *keySegment) Code(c *codec.Codec) {
	c.Tag(tagKeySegment)
	if c.IsDecoding() {
		codec.List(c, &s.keys, maxSegmentKeys, func(recent *recentKey, c *codec.Codec) {
			var encodedIndex [4]byte
			c.Fixed(encodedIndex[:])
			c.Fixed(recent.key[:])
			recent.accountIndex = binary.BigEndian.Uint32(encodedIndex[:])
		})
		return
	}
	c.Length(len(s.keys), maxSegmentKeys)
	output := slices.Grow(c.Buffer(), len(s.keys)*encodedKeyBytes)
	for index := range s.keys {
		output = append(binary.BigEndian.AppendUint32(output, s.keys[index].accountIndex), s.keys[index].key[:]...)
	}
	c.Reset(output)
}

// keyQueue is the recent keys after one block, oldest first. Only its last segment can be incomplete. It is immutable.
type keyQueue []keySegment

// Code implements codec.Value. It codes only the hashes of the segments.
func (q *keyQueue) Code(c *codec.Codec) {
	c.Tag(tagKeyQueue)
	codec.List(c, (*[]keySegment)(q), maxKeySegments, func(segment *keySegment, c *codec.Codec) { segment.hash.Code(c) })
}

// keyChange is the effect of one block on the recent keys.
type keyChange struct {
	parent keyQueue
	// extended is parent with the block's keys, of which the block has forgotten the first forgottenCount segments.
	extended       keyQueue
	forgottenCount int
}

// recentKeys serves queries about the keyQueue of Head, and about the keys that the executing block has added.
type recentKeys struct {
	segmentLength, segmentCount int
	queue                       keyQueue
	added                       []recentKey
	// The keys of queue and then of added have consecutive sequence numbers from firstSequence on, modulo 2^32.
	firstSequence uint32
	hasher        keyHasher
	set           keySet // Its values are the sequence numbers.
	// counts holds the number of keys by account index. Missing elements are 0.
	counts paged.Array[uint32]
}

func newRecentKeys(genesis *protocol.Genesis, queue keyQueue) *recentKeys {
	capacity := int(cmp.Or(genesis.RecentKeys, protocol.MaxRecentKeys))
	segmentLength := (capacity + maxKeySegments - 1) / maxKeySegments
	r := &recentKeys{
		segmentLength: segmentLength, segmentCount: capacity / segmentLength, queue: queue, hasher: newKeyHasher(),
		set: newKeySet(len(queue)*segmentLength, 5*fullLoad/8),
	}
	r.visitKeys(queue, 0, r.insertKey)
	return r
}

func (r *recentKeys) countKeys(accountIndex uint32) uint64 {
	if int(accountIndex) >= r.counts.Len() {
		return 0
	}
	return uint64(*r.counts.GetElement(accountIndex))
}

func (r *recentKeys) hashKey(recent *recentKey) uint32 {
	return uint32(r.hasher.hashKey((*[16]byte)(&recent.key), recent.accountIndex)) | 1<<31
}

func (r *recentKeys) containsKey(recent *recentKey) bool {
	_, isFound := r.set.findValue(r.hashKey(recent), func(sequence uint32) bool {
		offset, queuedCount := int(sequence-r.firstSequence), int(r.set.keyCount)-len(r.added)
		if offset >= queuedCount {
			return r.added[offset-queuedCount] == *recent
		}
		return r.queue[offset/r.segmentLength].keys[offset%r.segmentLength] == *recent
	})
	return isFound
}

// prefetchKey prefetches what the other methods read for recent.
func (r *recentKeys) prefetchKey(recent *recentKey) {
	prefetch.Value(&r.set.slots[r.hashKey(recent)&r.set.getMask()])
	if int(recent.accountIndex) < r.counts.Len() {
		prefetch.Value(r.counts.GetElement(recent.accountIndex))
	}
}

func (r *recentKeys) insertKey(recent *recentKey, sequence uint32) {
	if int(recent.accountIndex) >= r.counts.Len() {
		r.counts.Resize(int(recent.accountIndex) + 1)
	}
	*r.counts.GetElement(recent.accountIndex)++
	r.set.insertSlot(keySlot{r.hashKey(recent), sequence})
}

func (r *recentKeys) deleteKey(recent *recentKey, sequence uint32) {
	*r.counts.GetElement(recent.accountIndex)--
	r.set.deleteSlot(keySlot{r.hashKey(recent), sequence})
}

// visitKeys calls visitKey for the keys of segments from firstOffset on. The first key of segments must have firstSequence.
func (r *recentKeys) visitKeys(segments keyQueue, firstOffset int, visitKey func(recent *recentKey, sequence uint32)) {
	for index := firstOffset / r.segmentLength; index < len(segments); index++ {
		keys, segmentOffset := segments[index].keys, index*r.segmentLength
		for position := max(0, firstOffset-segmentOffset); position < len(keys); position++ {
			if position+2*prefetchCount < len(keys) {
				r.prefetchKey(&keys[position+2*prefetchCount])
			}
			visitKey(&keys[position], r.firstSequence+uint32(segmentOffset+position))
		}
	}
}

// addKey records a key that the executing block uses.
func (r *recentKeys) addKey(recent recentKey) {
	r.insertKey(&recent, r.firstSequence+uint32(r.set.keyCount))
	r.added = append(r.added, recent)
}

// finishBlock appends the block's keys to the queue, and forgets the segments beyond the capacity.
func (r *recentKeys) finishBlock() keyChange {
	change := keyChange{parent: r.queue, extended: r.extendQueue()}
	r.added = r.added[:0]
	change.forgottenCount = max(0, len(change.extended)-r.segmentCount)
	r.visitKeys(change.extended[:change.forgottenCount], 0, r.deleteKey)
	r.firstSequence += uint32(change.forgottenCount * r.segmentLength)
	r.queue = change.getQueue()
	return change
}

// extendQueue returns queue with the added keys.
func (r *recentKeys) extendQueue() keyQueue {
	if len(r.added) == 0 {
		return r.queue
	}
	queue := append(make(keyQueue, 0, len(r.queue)+len(r.added)/r.segmentLength+1), r.queue...)
	for remaining := r.added; len(remaining) > 0; {
		if len(queue) == 0 || len(queue[len(queue)-1].keys) == r.segmentLength {
			queue = append(queue, keySegment{})
		}
		last := &queue[len(queue)-1]
		count := min(len(remaining), r.segmentLength-len(last.keys))
		last.keys, remaining = slices.Concat(last.keys, remaining[:count]), remaining[count:]
		last.hash = protocol.HashValue(last)
	}
	return queue
}

// getQueue returns the recent keys after the block.
func (c *keyChange) getQueue() keyQueue { return c.extended[c.forgottenCount:] }

// revertBlock undoes the newest block.
func (r *recentKeys) revertBlock(change *keyChange) {
	r.firstSequence -= uint32(change.forgottenCount * r.segmentLength)
	r.visitKeys(change.extended[:change.forgottenCount], 0, r.insertKey)
	parentKeyCount := 0
	for _, segment := range change.parent {
		parentKeyCount += len(segment.keys)
	}
	r.visitKeys(change.extended, parentKeyCount, r.deleteKey)
	r.queue = change.parent
}
