package hashtable

import (
	"math/bits"
	"slices"
)

// FullLoad is the unit of Set.maxLoad: the load of a set without an empty slot.
const FullLoad = 1024

// Set maps the hashes of keys to 32-bit values, by linear probing. Unlike a Go map, it stores no key, and
// lets a caller prefetch. Deletion leaves no tombstone, so its size depends only on the most keys it has held.
type Set struct {
	// The number of slots is a power of two. Searching for a new key reads one cache line.
	Slots    []Slot
	KeyCount int32
	maxLoad  int32 // The slots double above it.
}

// Slot is a key's hash, which is not 0, and its value. The zero value is an empty slot.
type Slot struct{ Hash, Value uint32 }

// NewSet returns an empty set with room for KeyCount keys.
func NewSet(keyCount, maxLoad int) Set {
	return Set{Slots: make([]Slot, 1<<bits.Len(uint(keyCount*FullLoad/maxLoad))), maxLoad: int32(maxLoad)}
}

// GetMask returns the mask that reduces a hash to a position.
func (s *Set) GetMask() uint32 { return uint32(len(s.Slots) - 1) }

// FindValue returns the value of a slot with hash for which isMatch holds, or 0.
func (s *Set) FindValue(hash uint32, isMatch func(value uint32) bool) (value uint32, isFound bool) {
	for position := hash & s.GetMask(); s.Slots[position].Hash != 0; position = (position + 1) & s.GetMask() {
		if slot := s.Slots[position]; slot.Hash == hash && isMatch(slot.Value) {
			return slot.Value, true
		}
	}
	return 0, false
}

// findPosition returns the first position with expected from the one at which the search for hash starts.
func (s *Set) findPosition(hash uint32, expected Slot) uint32 {
	position := hash & s.GetMask()
	for s.Slots[position] != expected {
		position = (position + 1) & s.GetMask()
	}
	return position
}

// InsertSlot adds a slot that s does not contain.
func (s *Set) InsertSlot(slot Slot) {
	if s.KeyCount++; FullLoad*int(s.KeyCount) > int(s.maxLoad)*len(s.Slots) {
		previous := slices.DeleteFunc(s.Slots, func(slot Slot) bool { return slot.Hash == 0 })
		s.Slots = make([]Slot, 2*len(s.Slots))
		for _, moved := range previous {
			s.Slots[s.findPosition(moved.Hash, Slot{})] = moved
		}
	}
	s.Slots[s.findPosition(slot.Hash, Slot{})] = slot
}

// DeleteSlot removes a slot that s contains, and moves back each later slot whose search passes the emptied one.
func (s *Set) DeleteSlot(slot Slot) {
	mask, emptied := s.GetMask(), s.findPosition(slot.Hash, slot)
	for position := (emptied + 1) & mask; s.Slots[position].Hash != 0; position = (position + 1) & mask {
		if (position-s.Slots[position].Hash)&mask >= (position-emptied)&mask {
			s.Slots[emptied], emptied = s.Slots[position], position
		}
	}
	s.Slots[emptied] = Slot{}
	s.KeyCount--
}
