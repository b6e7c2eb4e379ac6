package ledger

import "slices"

// ChangeSet collects which accounts have been modified since one committed version, in one bit per account.
type ChangeSet struct {
	accounts *accountTable
	// modified also holds the records of speculative blocks and of those that were rolled back, which is harmless.
	modified       indexSet
	keyQueue       keyQueue // Of that version, with only the hashes.
	initialSize    int      // The number of records in that version.
	referenceCount int
}

// TrackChanges starts a ChangeSet at Committed. That must not be of version 1, because the first block of
// version 2 modifies every account. It needs exclusive access.
func (s *State) TrackChanges() *ChangeSet {
	changes := &ChangeSet{accounts: s.accounts, initialSize: s.committed.countRecords(), referenceCount: 1}
	for _, segment := range s.committedKeys {
		changes.keyQueue = append(changes.keyQueue, keySegment{hash: segment.hash})
	}
	changes.modified.growSet(s.accounts.size)
	for index := range s.speculative {
		for entry := range s.speculative[index].undo.listEntries() {
			changes.modified.insertIndex(entry.index)
		}
	}
	s.accounts.changeSets = append(s.accounts.changeSets, changes)
	return changes
}

func (c *ChangeSet) insertIndexes(indexes []uint32) {
	c.modified.growSet(c.accounts.size)
	for _, index := range indexes {
		c.modified[index/64] |= 1 << (index % 64)
	}
}

// Release ends the work that each block does for c, which may be nil, once the State's page table no longer needs it.
func (c *ChangeSet) Release() {
	if c == nil {
		return
	}
	if c.referenceCount--; c.referenceCount == 0 {
		c.accounts.changeSets = slices.DeleteFunc(c.accounts.changeSets, func(other *ChangeSet) bool { return other == c })
	}
}
