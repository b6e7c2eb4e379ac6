package recentkeys

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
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
	// TagSegment starts the encoding of a Segment.
	TagSegment  = codec.Tag{Domain: "LR", Version: 1}
	tagKeyQueue = codec.Tag{Domain: "LQ", Version: 1}
)

// Key is a payment key with the index of its account's record, which is never ListHeadIndex.
type Key struct {
	PaymentKey   protocol.PaymentKey
	AccountIndex uint32
}

// Segment is consecutive recent keys. It is immutable.
type Segment struct {
	keys []Key
	Hash protocol.Hash // Of the encoding.
}

// Code implements codec.Value. The encoding is also the segment's snapshot chunk.
func (s *Segment) Code(c *codec.Codec) {
	c.Tag(TagSegment)
	if c.IsDecoding() {
		codec.List(c, &s.keys, maxSegmentKeys, func(recent *Key, c *codec.Codec) {
			var encodedIndex [4]byte
			c.Fixed(encodedIndex[:])
			c.Fixed(recent.PaymentKey[:])
			recent.AccountIndex = binary.BigEndian.Uint32(encodedIndex[:])
		})
		return
	}
	c.Length(len(s.keys), maxSegmentKeys)
	output := slices.Grow(c.Buffer(), len(s.keys)*encodedKeyBytes)
	for index := range s.keys {
		output = append(binary.BigEndian.AppendUint32(output, s.keys[index].AccountIndex), s.keys[index].PaymentKey[:]...)
	}
	c.Reset(output)
}

// Queue is the recent keys after one block, oldest first. Only its last segment can be incomplete. It is immutable.
type Queue []Segment

// Code implements codec.Value. It codes only the hashes of the segments.
func (q *Queue) Code(c *codec.Codec) {
	c.Tag(tagKeyQueue)
	codec.List(c, (*[]Segment)(q), maxKeySegments, func(segment *Segment, c *codec.Codec) { segment.Hash.Code(c) })
}

// Change is the effect of one block on the recent keys.
type Change struct {
	parent Queue
	// extended is parent with the block's keys, of which the block has forgotten the first forgottenCount segments.
	extended       Queue
	forgottenCount int
}

// Index serves queries about the Queue of Head, and about the keys that the executing block has added.
type Index struct {
	segmentLength, segmentCount int
	Queue                       Queue
	added                       []Key
	// The keys of queue and then of added have consecutive sequence numbers from firstSequence on, modulo 2^32.
	firstSequence uint32
	hasher        hashtable.Hasher
	set           hashtable.Set // Its values are the sequence numbers.
	// counts holds the number of keys by account index. Missing elements are 0.
	counts paged.Array[uint32]
}

// NewIndex returns the index of queue, whose segments must have their keys.
func NewIndex(genesis *protocol.Genesis, queue Queue) *Index {
	capacity := int(cmp.Or(genesis.RecentKeys, protocol.MaxRecentKeys))
	segmentLength := (capacity + maxKeySegments - 1) / maxKeySegments
	r := &Index{
		segmentLength: segmentLength, segmentCount: capacity / segmentLength, Queue: queue, hasher: hashtable.NewHasher(),
		set: hashtable.NewSet(len(queue)*segmentLength, 5*hashtable.FullLoad/8),
	}
	r.visitKeys(queue, 0, r.insertKey)
	return r
}

// CountKeys returns the number of recent keys of the record at accountIndex.
func (r *Index) CountKeys(accountIndex uint32) uint64 {
	if int(accountIndex) >= r.counts.Len() {
		return 0
	}
	return uint64(*r.counts.GetElement(accountIndex))
}

func (r *Index) hashKey(recent *Key) uint32 {
	return uint32(r.hasher.HashKey((*[16]byte)(&recent.PaymentKey), recent.AccountIndex)) | 1<<31
}

// ContainsKey reports whether recent is among the recent keys.
func (r *Index) ContainsKey(recent *Key) bool {
	_, isFound := r.set.FindValue(r.hashKey(recent), func(sequence uint32) bool {
		offset, queuedCount := int(sequence-r.firstSequence), int(r.set.KeyCount)-len(r.added)
		if offset >= queuedCount {
			return r.added[offset-queuedCount] == *recent
		}
		return r.Queue[offset/r.segmentLength].keys[offset%r.segmentLength] == *recent
	})
	return isFound
}

// PrefetchKey prefetches what the other methods read for recent.
func (r *Index) PrefetchKey(recent *Key) {
	prefetch.Value(&r.set.Slots[r.hashKey(recent)&r.set.GetMask()])
	if int(recent.AccountIndex) < r.counts.Len() {
		prefetch.Value(r.counts.GetElement(recent.AccountIndex))
	}
}

func (r *Index) insertKey(recent *Key, sequence uint32) {
	if int(recent.AccountIndex) >= r.counts.Len() {
		r.counts.Resize(int(recent.AccountIndex) + 1)
	}
	*r.counts.GetElement(recent.AccountIndex)++
	r.set.InsertSlot(hashtable.Slot{Hash: r.hashKey(recent), Value: sequence})
}

func (r *Index) deleteKey(recent *Key, sequence uint32) {
	*r.counts.GetElement(recent.AccountIndex)--
	r.set.DeleteSlot(hashtable.Slot{Hash: r.hashKey(recent), Value: sequence})
}

// visitKeys calls visitKey for the keys of segments from firstOffset on. The first key of segments must have firstSequence.
func (r *Index) visitKeys(segments Queue, firstOffset int, visitKey func(recent *Key, sequence uint32)) {
	for index := firstOffset / r.segmentLength; index < len(segments); index++ {
		keys, segmentOffset := segments[index].keys, index*r.segmentLength
		for position := max(0, firstOffset-segmentOffset); position < len(keys); position++ {
			if position+2*prefetch.BatchSize < len(keys) {
				r.PrefetchKey(&keys[position+2*prefetch.BatchSize])
			}
			visitKey(&keys[position], r.firstSequence+uint32(segmentOffset+position))
		}
	}
}

// AddKey records a key that the executing block uses.
func (r *Index) AddKey(recent Key) {
	r.insertKey(&recent, r.firstSequence+uint32(r.set.KeyCount))
	r.added = append(r.added, recent)
}

// FinishBlock appends the block's keys to the queue, and forgets the segments beyond the capacity.
func (r *Index) FinishBlock() Change {
	change := Change{parent: r.Queue, extended: r.extendQueue()}
	r.added = r.added[:0]
	change.forgottenCount = max(0, len(change.extended)-r.segmentCount)
	r.visitKeys(change.extended[:change.forgottenCount], 0, r.deleteKey)
	r.firstSequence += uint32(change.forgottenCount * r.segmentLength)
	r.Queue = change.GetQueue()
	return change
}

// extendQueue returns queue with the added keys.
func (r *Index) extendQueue() Queue {
	if len(r.added) == 0 {
		return r.Queue
	}
	queue := append(make(Queue, 0, len(r.Queue)+len(r.added)/r.segmentLength+1), r.Queue...)
	for remaining := r.added; len(remaining) > 0; {
		if len(queue) == 0 || len(queue[len(queue)-1].keys) == r.segmentLength {
			queue = append(queue, Segment{})
		}
		last := &queue[len(queue)-1]
		count := min(len(remaining), r.segmentLength-len(last.keys))
		last.keys, remaining = slices.Concat(last.keys, remaining[:count]), remaining[count:]
		last.Hash = protocol.HashValue(last)
	}
	return queue
}

// GetQueue returns the recent keys after the block.
func (c *Change) GetQueue() Queue { return c.extended[c.forgottenCount:] }

// RevertBlock undoes the newest block.
func (r *Index) RevertBlock(change *Change) {
	r.firstSequence -= uint32(change.forgottenCount * r.segmentLength)
	r.visitKeys(change.extended[:change.forgottenCount], 0, r.insertKey)
	parentKeyCount := 0
	for _, segment := range change.parent {
		parentKeyCount += len(segment.keys)
	}
	r.visitKeys(change.extended, parentKeyCount, r.deleteKey)
	r.Queue = change.parent
}
