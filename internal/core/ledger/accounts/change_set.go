package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
)

// ChangeSet collects which accounts have been modified since one committed version, in one bit per account.
type ChangeSet struct {
	Accounts *Table
	// Modified also holds the records of speculative blocks and of those that were rolled back, which is harmless.
	Modified       IndexSet
	Queue          recentkeys.Queue // Of that version, with only the hashes.
	InitialSize    int              // The number of records in that version.
	ReferenceCount int
}

func (c *ChangeSet) insertIndexes(indexes []uint32) {
	c.Modified.GrowSet(c.Accounts.Size)
	for _, index := range indexes {
		c.Modified[index/64] |= 1 << (index % 64)
	}
}

// Release ends the work that each block does for c, which may be nil, once the State's page table no longer needs it.
func (c *ChangeSet) Release() {
	if c == nil {
		return
	}
	if c.ReferenceCount--; c.ReferenceCount == 0 {
		c.Accounts.ChangeSets = slices.DeleteFunc(c.Accounts.ChangeSets, func(other *ChangeSet) bool { return other == c })
	}
}
