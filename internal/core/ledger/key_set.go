package ledger

import "slices"

// keySet maps the hashes of recent keys to their sequence numbers, by linear probing. Unlike a Go map, it stores no key, and
// lets a caller prefetch. Deletion leaves no tombstone, so its size depends only on the most keys it has held.
type keySet struct {
	// The number of slots is a power of two. Searching for a new key reads one cache line.
	slots    []keySlot
	keyCount int
}

// keySlot is a key's hash, which is not 0, and its sequence number. The zero value is an empty slot.
type keySlot struct{ hash, sequence uint32 }

func newKeySet() keySet { return keySet{slots: make([]keySlot, 64)} }

func (s *keySet) getMask() uint32 { return uint32(len(s.slots) - 1) }

// containsSlot reports whether isMatch holds for the sequence number of a slot with hash.
func (s *keySet) containsSlot(hash uint32, isMatch func(sequence uint32) bool) bool {
	for position := hash & s.getMask(); s.slots[position].hash != 0; position = (position + 1) & s.getMask() {
		if slot := s.slots[position]; slot.hash == hash && isMatch(slot.sequence) {
			return true
		}
	}
	return false
}

// findPosition returns the first position with expected from the one at which the search for hash starts.
func (s *keySet) findPosition(hash uint32, expected keySlot) uint32 {
	position := hash & s.getMask()
	for s.slots[position] != expected {
		position = (position + 1) & s.getMask()
	}
	return position
}

// insertSlot adds a slot that s does not contain. The slots double when they are 5/8 full.
func (s *keySet) insertSlot(slot keySlot) {
	if s.keyCount++; 8*s.keyCount > 5*len(s.slots) {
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
