package hashtable

import "github.com/nalora/nalora/internal/core/ledger/paged"

// FullLoad is the unit of a load: that of a set without an empty slot.
const FullLoad = 1024

// Set maps the hashes of keys to 32-bit values, by linear probing. Unlike a Go map, it stores no key, and lets a caller prefetch.
// Deletion leaves no tombstone, so its size depends only on the most keys it has held.
type Set struct {
	slots    []Slot // A search starts at the position that is proportional to its hash.
	keyCount int32
	maxLoad  int32 // The slots grow by a quarter above it.
}

// Slot is a key's hash, which is not 0, and its value. The zero value is an empty slot.
type Slot struct{ Hash, Value uint32 }

// NewSet returns an empty set with the capacity for keyCount keys.
func NewSet(keyCount, maxLoad int) Set {
	s := Set{maxLoad: int32(maxLoad)}
	s.ReserveCapacity(keyCount)
	s.touchSlots()
	return s
}

// CountKeys returns the number of keys.
func (s *Set) CountKeys() int { return int(s.keyCount) }

// CountSlots returns the number of slots, used or not.
func (s *Set) CountSlots() int { return len(s.slots) }

func (s *Set) getFirstPosition(hash uint32) int {
	return int(uint64(hash) * uint64(len(s.slots)) >> 32)
}

func (s *Set) getNextPosition(position int) int {
	if position++; position == len(s.slots) {
		return 0
	}
	return position
}

// GetFirstSlot returns the slot at which the search for hash starts.
func (s *Set) GetFirstSlot(hash uint32) *Slot { return &s.slots[s.getFirstPosition(hash)] }

// GetFirstSlots returns the slots in which most searches for hash end. There must be four.
func (s *Set) GetFirstSlots(hash uint32) *[4]Slot {
	return (*[4]Slot)(s.slots[min(s.getFirstPosition(hash), len(s.slots)-4):])
}

// FindSlot returns the first slot with hash, or an empty one. The caller may change the value of the former.
func (s *Set) FindSlot(hash uint32) *Slot {
	for position := s.getFirstPosition(hash); ; position = s.getNextPosition(position) {
		if slot := &s.slots[position]; slot.Hash == hash || slot.Hash == 0 {
			return slot
		}
	}
}

// FindValue returns the value of a slot with hash for which isMatch holds, or 0.
func (s *Set) FindValue(hash uint32, isMatch func(value uint32) bool) (value uint32, isFound bool) {
	for position := s.getFirstPosition(hash); s.slots[position].Hash != 0; position = s.getNextPosition(position) {
		if slot := s.slots[position]; slot.Hash == hash && isMatch(slot.Value) {
			return slot.Value, true
		}
	}
	return 0, false
}

// findPosition returns the first position with expected from the one at which the search for hash starts.
func (s *Set) findPosition(hash uint32, expected Slot) int {
	position := s.getFirstPosition(hash)
	for s.slots[position] != expected {
		position = s.getNextPosition(position)
	}
	return position
}

// InsertSlot adds a slot that s does not contain.
func (s *Set) InsertSlot(slot Slot) {
	if s.keyCount++; FullLoad*int(s.keyCount) > int(s.maxLoad)*len(s.slots) {
		s.resizeSlots(len(s.slots) + len(s.slots)/4 + 8)
	}
	s.slots[s.findPosition(slot.Hash, Slot{})] = slot
}

// ReserveCapacity makes s hold keyCount keys without growing.
func (s *Set) ReserveCapacity(keyCount int) {
	if slotCount := keyCount*FullLoad/int(s.maxLoad) + 2; slotCount > len(s.slots) {
		s.resizeSlots(slotCount)
	}
}

// touchSlots writes to new slots. An insertion reads first, which in new memory takes two page faults and a flush of all cores' TLBs.
func (s *Set) touchSlots() {
	const slotsPerPage = 512
	for position := 0; position < len(s.slots); position += slotsPerPage {
		s.slots[position] = Slot{}
	}
}

func (s *Set) resizeSlots(slotCount int) {
	previous := s.slots
	s.slots = paged.MakeSlice[Slot](slotCount)
	if s.keyCount > 0 {
		s.touchSlots()
	}
	for _, moved := range previous {
		if moved.Hash != 0 {
			s.slots[s.findPosition(moved.Hash, Slot{})] = moved
		}
	}
}

// DeleteSlot removes a slot that s contains, and moves back each later slot whose search passes the emptied one.
func (s *Set) DeleteSlot(slot Slot) {
	emptied := s.findPosition(slot.Hash, slot)
	for position := s.getNextPosition(emptied); s.slots[position].Hash != 0; position = s.getNextPosition(position) {
		// Unsigned differences order the distances around the end of slots correctly.
		if uint(position-s.getFirstPosition(s.slots[position].Hash)) >= uint(position-emptied) {
			s.slots[emptied], emptied = s.slots[position], position
		}
	}
	s.slots[emptied] = Slot{}
	s.keyCount--
}
