package ledger

import (
	"math/bits"
	"slices"
)

// fullLoad is the unit of keySet.maxLoad: the load of a set without an empty slot.
const fullLoad = 1024

// keySet maps the hashes of keys to 32-bit values, by linear probing. Unlike a Go map, it stores no key, and
// lets a caller prefetch. Deletion leaves no tombstone, so its size depends only on the most keys it has held.
type keySet struct {
	// The number of slots is a power of two. Searching for a new key reads one cache line.
	slots    []keySlot
	keyCount int32
	maxLoad  int32 // The slots double above it.
}

// keySlot is a key's hash, which is not 0, and its value. The zero value is an empty slot.
type keySlot struct{ hash, value uint32 }

// newKeySet returns an empty set with room for keyCount keys.
func newKeySet(keyCount, maxLoad int) keySet {
	return keySet{slots: make([]keySlot, 1<<bits.Len(uint(keyCount*fullLoad/maxLoad))), maxLoad: int32(maxLoad)}
}

func (s *keySet) getMask() uint32 { return uint32(len(s.slots) - 1) }

// findValue returns the value of a slot with hash for which isMatch holds, or 0.
func (s *keySet) findValue(hash uint32, isMatch func(value uint32) bool) (value uint32, isFound bool) {
	for position := hash & s.getMask(); s.slots[position].hash != 0; position = (position + 1) & s.getMask() {
		if slot := s.slots[position]; slot.hash == hash && isMatch(slot.value) {
			return slot.value, true
		}
	}
	return 0, false
}

// findPosition returns the first position with expected from the one at which the search for hash starts.
func (s *keySet) findPosition(hash uint32, expected keySlot) uint32 {
	position := hash & s.getMask()
	for s.slots[position] != expected {
		position = (position + 1) & s.getMask()
	}
	return position
}

// insertSlot adds a slot that s does not contain.
func (s *keySet) insertSlot(slot keySlot) {
	if s.keyCount++; fullLoad*int(s.keyCount) > int(s.maxLoad)*len(s.slots) {
		previous := slices.DeleteFunc(s.slots, func(slot keySlot) bool { return slot.hash == 0 })
		s.slots = make([]keySlot, 2*len(s.slots))
		for _, moved := range previous {
			s.slots[s.findPosition(moved.hash, keySlot{})] = moved
		}
	}
	s.slots[s.findPosition(slot.hash, keySlot{})] = slot
}

// deleteSlot removes a slot that s contains, and moves back each later slot whose search passes the emptied one.
func (s *keySet) deleteSlot(slot keySlot) {
	mask, emptied := s.getMask(), s.findPosition(slot.hash, slot)
	for position := (emptied + 1) & mask; s.slots[position].hash != 0; position = (position + 1) & mask {
		if (position-s.slots[position].hash)&mask >= (position-emptied)&mask {
			s.slots[emptied], emptied = s.slots[position], position
		}
	}
	s.slots[emptied] = keySlot{}
	s.keyCount--
}
