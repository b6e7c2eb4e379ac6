package ledger

import (
	"cmp"
	"encoding/binary"
	"runtime"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxKeySegments is the number of parts in which the recent keys are hashed, sent and forgotten.
	maxKeySegments = 128
	maxSegmentKeys = protocol.MaxRecentKeys / maxKeySegments
)

var (
	tagKeySegment = codec.Tag{Domain: "LR", Version: 1}
	tagKeyQueue   = codec.Tag{Domain: "LQ", Version: 1}
)

// keySegment is consecutive recent keys. It is immutable.
type keySegment struct {
	keys []recentKey
	hash protocol.Hash // Of the encoding.
}

// Code implements codec.Value. The encoding is also the segment's snapshot chunk.
func (s *keySegment) Code(c *codec.Codec) {
	c.Tag(tagKeySegment)
	codec.List(c, &s.keys, maxSegmentKeys, func(recent *recentKey, c *codec.Codec) {
		var encodedIndex [4]byte
		binary.BigEndian.PutUint32(encodedIndex[:], recent.accountIndex)
		c.Fixed(encodedIndex[:])
		c.Fixed(recent.key[:])
		if c.IsDecoding() {
			recent.accountIndex = binary.BigEndian.Uint32(encodedIndex[:])
		}
	})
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
	added     []recentKey
	forgotten keyQueue // May include keys of added.
}

// recentKeys answers queries about the keyQueue of Head, and about the keys that the executing block has added.
type recentKeys struct {
	segmentLength, segmentCount int
	keys                        keySet
	// counts holds the number of keys by account index. Missing elements are 0.
	counts []uint32
	added  []recentKey
}

func newRecentKeys(genesis *protocol.Genesis, queue keyQueue) *recentKeys {
	capacity := int(cmp.Or(genesis.RecentKeys, protocol.MaxRecentKeys))
	segmentLength := (capacity + maxKeySegments - 1) / maxKeySegments
	r := &recentKeys{segmentLength: segmentLength, segmentCount: capacity / segmentLength, keys: newKeySet()}
	for _, segment := range queue {
		r.insertKeys(segment.keys)
	}
	return r
}

func (r *recentKeys) countKeys(accountIndex uint32) uint64 {
	if int(accountIndex) >= len(r.counts) {
		return 0
	}
	return uint64(r.counts[accountIndex])
}

// prefetchKeys loads what the other methods read for at most prefetchCount keys.
func (r *recentKeys) prefetchKeys(keys []recentKey) {
	r.keys.prefetchKeys(keys)
	var sum uint64
	for index := range keys {
		sum += r.countKeys(keys[index].accountIndex)
	}
	runtime.KeepAlive(byte(sum))
}

func (r *recentKeys) insertKey(recent *recentKey) {
	if missingCount := int(recent.accountIndex) + 1 - len(r.counts); missingCount > 0 {
		r.counts = append(r.counts, make([]uint32, missingCount)...)
	}
	r.counts[recent.accountIndex]++
	r.keys.insertKey(recent)
}

func (r *recentKeys) insertKeys(keys []recentKey) {
	for index := range keys {
		r.insertKey(&keys[index])
	}
}

func (r *recentKeys) deleteKeys(keys []recentKey) {
	for batch := range slices.Chunk(keys, prefetchCount) {
		r.prefetchKeys(batch)
		for index := range batch {
			r.counts[batch[index].accountIndex]--
			r.keys.deleteKey(&batch[index])
		}
	}
}

// addKey records a key that the executing block uses.
func (r *recentKeys) addKey(recent recentKey) {
	r.insertKey(&recent)
	r.added = append(r.added, recent)
}

// finishBlock appends the block's keys to the queue of its parent, and forgets the segments beyond the capacity.
func (r *recentKeys) finishBlock(parent keyQueue) (keyQueue, keyChange) {
	change := keyChange{added: r.added}
	if len(change.added) == 0 {
		return parent, change
	}
	r.added = make([]recentKey, 0, len(change.added))
	queue, unhashed := slices.Clone(parent), change.added
	if last := len(queue) - 1; last >= 0 && len(queue[last].keys) < r.segmentLength {
		queue, unhashed = queue[:last], slices.Concat(queue[last].keys, unhashed)
	}
	for keys := range slices.Chunk(unhashed, r.segmentLength) {
		segment := keySegment{keys: slices.Clone(keys)}
		segment.hash = protocol.HashValue(&segment)
		queue = append(queue, segment)
	}
	excessCount := max(0, len(queue)-r.segmentCount)
	change.forgotten = queue[:excessCount]
	for _, segment := range change.forgotten {
		r.deleteKeys(segment.keys)
	}
	return queue[excessCount:], change
}

// revertBlock undoes the newest block.
func (r *recentKeys) revertBlock(change *keyChange) {
	for _, segment := range change.forgotten {
		r.insertKeys(segment.keys)
	}
	r.deleteKeys(change.added)
}
