package ledger

import (
	"encoding/binary"
	"hash/maphash"
	"runtime"

	"github.com/nalora/nalora/protocol"
)

// recentKey is a payment key with the index of its account's record, which is never listHeadIndex.
type recentKey struct {
	key          protocol.PaymentKey
	accountIndex uint32
}

// keySet is a set of recent keys, by linear probing. Unlike a Go map, it lets a caller load the slots of many keys
// before it needs any of them. Deletion leaves no tombstone, so its size depends only on the most keys it has held.
type keySet struct {
	// seed is random because payers choose their keys. It affects no result.
	seed maphash.Seed
	// A slot is 0 if empty, and otherwise 32 bits of the key's hash over its index in entries. Searching for a new key
	// therefore reads one cache line. The number of slots is a power of two.
	slots       []uint64
	entries     []recentKey // Entry 0 is unused.
	freeIndexes []uint32
}

func newKeySet() keySet {
	return keySet{seed: maphash.MakeSeed(), slots: make([]uint64, 64), entries: make([]recentKey, 1)}
}

// hashKey returns the upper half of the slot of recent.
func (s *keySet) hashKey(recent *recentKey) uint64 {
	var message [20]byte
	*(*protocol.PaymentKey)(message[:]) = recent.key
	binary.LittleEndian.PutUint32(message[16:], recent.accountIndex)
	return maphash.Bytes(s.seed, message[:]) >> 32
}

func (s *keySet) getMask() uint64 { return uint64(len(s.slots) - 1) }

// findPosition returns the position of recent, or of the empty slot at which the search ends.
func (s *keySet) findPosition(recent *recentKey) uint64 {
	hash := s.hashKey(recent)
	for position := hash & s.getMask(); ; position = (position + 1) & s.getMask() {
		if slot := s.slots[position]; slot == 0 || (slot>>32 == hash && s.entries[uint32(slot)] == *recent) {
			return position
		}
	}
}

func (s *keySet) contains(recent recentKey) bool { return s.slots[s.findPosition(&recent)] != 0 }

func (s *keySet) insertSlot(slot uint64) {
	position := slot >> 32 & s.getMask()
	for s.slots[position] != 0 {
		position = (position + 1) & s.getMask()
	}
	s.slots[position] = slot
}

// insertKey adds a key that s does not contain. The slots double when they are 5/8 full.
func (s *keySet) insertKey(recent *recentKey) {
	index := uint32(len(s.entries))
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
		s.entries[index] = *recent
	} else {
		s.entries = append(s.entries, *recent)
	}
	if previous := s.slots; 8*len(s.entries) > 5*len(previous) {
		s.slots = make([]uint64, 2*len(previous))
		for _, slot := range previous {
			if slot != 0 {
				s.insertSlot(slot)
			}
		}
	}
	s.insertSlot(s.hashKey(recent)<<32 | uint64(index))
}

// deleteKey removes a key that s contains, and moves back each later slot whose search passes the emptied one.
func (s *keySet) deleteKey(recent *recentKey) {
	mask, emptied := s.getMask(), s.findPosition(recent)
	s.freeIndexes = append(s.freeIndexes, uint32(s.slots[emptied]))
	for position := (emptied + 1) & mask; s.slots[position] != 0; position = (position + 1) & mask {
		if (position-s.slots[position]>>32)&mask >= (position-emptied)&mask {
			s.slots[emptied], emptied = s.slots[position], position
		}
	}
	s.slots[emptied] = 0
}

// prefetchKeys reads the first slot of the search for each of at most prefetchCount keys.
func (s *keySet) prefetchKeys(keys []recentKey) {
	var positions [prefetchCount]uint64
	for index := range keys {
		positions[index] = s.hashKey(&keys[index]) & s.getMask()
	}
	var sum uint64
	for _, position := range positions[:len(keys)] {
		sum += s.slots[position]
	}
	runtime.KeepAlive(byte(sum))
}
