package recentkeys

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger/hashtable"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// baseSegmentCount is the number of parts in which protocol.MaxRecentKeys are hashed, sent and forgotten.
	baseSegmentCount = 128
	maxSegmentKeys   = protocol.MaxRecentKeys / baseSegmentCount
	maxSegmentCount  = protocol.MaxRetainedKeys / maxSegmentKeys
	// maxExpiredSegments bounds the segments that one block forgets for their age, beyond as many as it adds.
	maxExpiredSegments = 2
	maxLoad            = hashtable.FullLoad / 2
	encodedKeyBytes    = 4 + len(protocol.PaymentKey{})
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
	// time is that of the block that added the last key, or 0 if its rules give keys no lifetime. The Queue encodes it.
	time protocol.Timestamp
}

// Code implements codec.Value. The encoding is also the segment's snapshot chunk.
func (s *Segment) Code(c *codec.Codec) {
	c.Tag(TagSegment)
	if c.IsDecoding() {
		var encoded []byte
		c.Alias(&encoded, c.Length(0, maxSegmentKeys)*encodedKeyBytes)
		s.keys = make([]Key, len(encoded)/encodedKeyBytes)
		for index := range s.keys {
			field := encoded[index*encodedKeyBytes:]
			s.keys[index] = Key{protocol.PaymentKey(field[4:]), binary.BigEndian.Uint32(field)}
		}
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

// Code implements codec.Value. It codes only the hashes and times of the segments.
func (q *Queue) Code(c *codec.Codec) {
	hasTime := func(segment Segment) bool { return segment.time != 0 }
	hasTimes := c.ExtensibleTag(tagKeyQueue, slices.ContainsFunc(*q, hasTime))
	codec.List(c, (*[]Segment)(q), maxSegmentCount, func(segment *Segment, c *codec.Codec) {
		if segment.Hash.Code(c); hasTimes {
			segment.time.Code(c)
		}
	})
	if hasTimes && !slices.ContainsFunc(*q, hasTime) {
		c.Failf("queue of version 2 has no time")
	}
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
	// counts maps hashAccount to the number of the account's keys, if it has any.
	counts hashtable.Set
	// isCapacityFixed is set in a test network, whose genesis limits the keys.
	isCapacityFixed bool
}

// NewIndex returns the index of queue, whose segments must have their keys. It uses at most coreCount cores.
func NewIndex(genesis *protocol.Genesis, queue Queue, coreCount int) *Index {
	capacity := int(cmp.Or(genesis.RecentKeys, protocol.MaxRecentKeys))
	segmentLength := (capacity + baseSegmentCount - 1) / baseSegmentCount
	r := &Index{
		segmentLength: segmentLength, segmentCount: capacity / segmentLength, Queue: queue, hasher: hashtable.NewHasher(),
		set: hashtable.NewSet(len(queue)*segmentLength, maxLoad), counts: hashtable.NewSet(0, maxLoad),
		isCapacityFixed: genesis.RecentKeys != 0,
	}
	parallel.Run(coreCount,
		func() {
			r.visitPrefetchedKeys(queue, 0, r.prefetchCount, func(recent *Key, _ uint32) { r.incrementCount(recent) })
		},
		func() { r.visitPrefetchedKeys(queue, 0, r.prefetchSlot, r.insertSlot) },
	)
	return r
}

func (r *Index) hashKey(recent *Key) uint32 {
	return uint32(r.hasher.HashKey((*[16]byte)(&recent.PaymentKey), recent.AccountIndex)) | 1
}

// ContainsKey reports whether recent is among the recent keys.
func (r *Index) ContainsKey(recent *Key) bool {
	_, isFound := r.set.FindValue(r.hashKey(recent), func(sequence uint32) bool {
		offset, queuedCount := int(sequence-r.firstSequence), r.set.CountKeys()-len(r.added)
		if offset >= queuedCount {
			return r.added[offset-queuedCount] == *recent
		}
		return r.Queue[offset/r.segmentLength].keys[offset%r.segmentLength] == *recent
	})
	return isFound
}

// hashAccount is a random permutation that maps only 0 to 0.
func (r *Index) hashAccount(accountIndex uint32) uint32 {
	hash := accountIndex * (uint32(r.hasher[0]) | 1)
	return (hash ^ hash>>16) * (uint32(r.hasher[1]) | 1)
}

// CountKeys returns the number of recent keys of the record at accountIndex.
func (r *Index) CountKeys(accountIndex uint32) uint64 {
	return uint64(r.counts.FindSlot(r.hashAccount(accountIndex)).Value)
}

// EstimateBytes returns the memory of the keys and of their hash tables.
func (r *Index) EstimateBytes() uint64 {
	const slotBytes = 8
	return uint64(len(r.Queue)*r.segmentLength*encodedKeyBytes + (r.set.CountSlots()+r.counts.CountSlots())*slotBytes)
}

// prefetchKey prefetches what the other methods read for recent.
func (r *Index) prefetchKey(recent *Key) {
	r.prefetchSlot(recent)
	r.prefetchCount(recent)
}

func (r *Index) prefetchSlot(recent *Key) { prefetch.Value(r.set.GetFirstSlot(r.hashKey(recent))) }

func (r *Index) prefetchCount(recent *Key) {
	prefetch.Value(r.counts.GetFirstSlot(r.hashAccount(recent.AccountIndex)))
}

// Location selects the slots that the methods of an Index read for a key.
type Location struct{ keyHash, accountHash uint32 }

// LocateKey returns the zero Location for the zero key. It has no branch, which a mix of keys and nonces would mispredict. Calls
// can be concurrent.
func (r *Index) LocateKey(key *protocol.PaymentKey, accountIndex uint32) Location {
	words := binary.LittleEndian.Uint64(key[:]) | binary.LittleEndian.Uint64(key[8:])
	mask := uint32(int64(words|-words) >> 63)
	return Location{uint32(r.hasher.HashKey((*[16]byte)(key), accountIndex)) & mask, r.hashAccount(accountIndex) & mask}
}

// PrefetchLocations prefetches the slots of locations.
func (r *Index) PrefetchLocations(locations []Location) {
	slots := make([]*hashtable.Slot, 0, 2*prefetch.BatchSize)
	for _, location := range locations {
		slots = append(slots, r.set.GetFirstSlot(location.keyHash), r.counts.GetFirstSlot(location.accountHash))
	}
	prefetch.Values(slots)
}

func (r *Index) insertKey(recent *Key, sequence uint32) {
	r.incrementCount(recent)
	r.insertSlot(recent, sequence)
}

func (r *Index) incrementCount(recent *Key) {
	hash := r.hashAccount(recent.AccountIndex)
	if count := r.counts.FindSlot(hash); count.Hash != 0 {
		count.Value++
	} else {
		r.counts.InsertSlot(hashtable.Slot{Hash: hash, Value: 1})
	}
}

func (r *Index) insertSlot(recent *Key, sequence uint32) {
	r.set.InsertSlot(hashtable.Slot{Hash: r.hashKey(recent), Value: sequence})
}

func (r *Index) deleteKey(recent *Key, sequence uint32) {
	if count := r.counts.FindSlot(r.hashAccount(recent.AccountIndex)); count.Value > 1 {
		count.Value--
	} else {
		r.counts.DeleteSlot(*count)
	}
	r.set.DeleteSlot(hashtable.Slot{Hash: r.hashKey(recent), Value: sequence})
}

// visitKeys calls visitKey for the keys of segments from firstOffset on. The first key of segments must have firstSequence.
func (r *Index) visitKeys(segments Queue, firstOffset int, visitKey func(recent *Key, sequence uint32)) {
	r.visitPrefetchedKeys(segments, firstOffset, r.prefetchKey, visitKey)
}

// visitPrefetchedKeys is visitKeys with the prefetch that visitKey needs.
func (r *Index) visitPrefetchedKeys(segments Queue, firstOffset int, prefetchKey func(*Key), visitKey func(*Key, uint32)) {
	for index := firstOffset / r.segmentLength; index < len(segments); index++ {
		keys, segmentOffset := segments[index].keys, index*r.segmentLength
		for position := max(0, firstOffset-segmentOffset); position < len(keys); position++ {
			if position+4*prefetch.BatchSize < len(keys) {
				prefetchKey(&keys[position+4*prefetch.BatchSize])
			}
			visitKey(&keys[position], r.firstSequence+uint32(segmentOffset+position))
		}
	}
}

// AddKey records a key that the executing block uses.
func (r *Index) AddKey(recent Key) {
	r.insertKey(&recent, r.firstSequence+uint32(r.set.CountKeys()))
	// A copy of the whole key would stall on the forwarding of the caller's two stores.
	r.added = append(r.added, Key{AccountIndex: recent.AccountIndex})
	r.added[len(r.added)-1].PaymentKey = recent.PaymentKey
}

// FinishBlock appends the keys of the block with blockTime to the queue, and forgets the oldest segments beyond the capacity, unless
// they are younger than lifetime.
func (r *Index) FinishBlock(blockTime protocol.Timestamp, lifetime time.Duration) Change {
	if lifetime == 0 || r.isCapacityFixed {
		blockTime, lifetime = 0, 0
	}
	change := Change{parent: r.Queue, extended: r.extendQueue(blockTime)}
	reserveCapacity(&r.set, len(r.added))
	reserveCapacity(&r.counts, len(r.added))
	r.added = r.added[:0]
	count := max(0, len(change.extended)-maxSegmentCount)
	maxCount := min(len(change.extended)-r.segmentCount, len(change.extended)-len(change.parent)+maxExpiredSegments)
	for count < maxCount && change.extended[count].time.Add(lifetime) <= blockTime {
		count++
	}
	r.visitKeys(change.extended[:count], 0, r.deleteKey)
	r.firstSequence += uint32(count * r.segmentLength)
	change.forgottenCount = count
	r.Queue = change.GetQueue()
	return change
}

// reserveCapacity doubles a large set that two more blocks like this one would fill, beside the hashing of the block. AddKey would move its
// keys several times as often, in the serial part of the execution.
func reserveCapacity(set *hashtable.Set, addedCount int) {
	const minDoubledCount = 1 << 15
	expectedCount := set.CountKeys() + 2*addedCount
	if expectedCount >= minDoubledCount && hashtable.FullLoad*expectedCount > maxLoad*set.CountSlots() {
		set.ReserveCapacity(min(2*expectedCount, protocol.MaxRetainedKeys+2*protocol.MaxBlockTransfers))
	}
}

// extendQueue returns queue with the added keys.
func (r *Index) extendQueue(blockTime protocol.Timestamp) Queue {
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
		// Only a block that has been rolled back has used the spare capacity.
		last.keys, remaining = append(slices.Grow(last.keys, r.segmentLength-len(last.keys)), remaining[:count]...), remaining[count:]
		last.Hash, last.time = protocol.HashValue(last), blockTime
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
