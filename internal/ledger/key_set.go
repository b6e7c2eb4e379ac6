package ledger

import (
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
	seed  maphash.Seed
	slots []recentKey // Their number is a power of two. An empty slot is zero.
	count int
}

func newKeySet() keySet { return keySet{seed: maphash.MakeSeed(), slots: make([]recentKey, 64)} }

// getHomePosition returns the position at which the search for recent starts.
func (s *keySet) getHomePosition(recent *recentKey) int {
	return int(maphash.Comparable(s.seed, *recent) & uint64(len(s.slots)-1))
}

// findPosition returns the position of recent, or of the empty slot at which the search ends.
func (s *keySet) findPosition(recent *recentKey) int {
	position := s.getHomePosition(recent)
	for s.slots[position].accountIndex != 0 && s.slots[position] != *recent {
		position = (position + 1) & (len(s.slots) - 1)
	}
	return position
}

func (s *keySet) contains(recent recentKey) bool {
	return s.slots[s.findPosition(&recent)].accountIndex != 0
}

// insertKey adds a key that s does not contain. The table doubles when it is 5/8 full.
func (s *keySet) insertKey(recent *recentKey) {
	if s.count++; 8*s.count > 5*len(s.slots) {
		previous := s.slots
		s.slots = make([]recentKey, 2*len(previous))
		for position := range previous {
			if moved := &previous[position]; moved.accountIndex != 0 {
				s.slots[s.findPosition(moved)] = *moved
			}
		}
	}
	s.slots[s.findPosition(recent)] = *recent
}

// deleteKey removes a key that s contains, and moves back each later key whose search passes the emptied slot.
func (s *keySet) deleteKey(recent *recentKey) {
	mask, emptied := len(s.slots)-1, s.findPosition(recent)
	for position := (emptied + 1) & mask; s.slots[position].accountIndex != 0; position = (position + 1) & mask {
		if (position-s.getHomePosition(&s.slots[position]))&mask >= (position-emptied)&mask {
			s.slots[emptied], emptied = s.slots[position], position
		}
	}
	s.slots[emptied] = recentKey{}
	s.count--
}

// prefetchKeys reads the first two cache lines of the search for each of at most prefetchCount keys.
func (s *keySet) prefetchKeys(keys []recentKey) {
	const slotsPerLine = 3
	var positions [prefetchCount]int
	for index := range keys {
		positions[index] = s.getHomePosition(&keys[index])
	}
	var sum byte
	for _, position := range positions[:len(keys)] {
		sum += s.slots[position].key[0] + s.slots[(position+slotsPerLine)&(len(s.slots)-1)].key[4]
	}
	runtime.KeepAlive(sum)
}
