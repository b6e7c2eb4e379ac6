package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// ChangeSet collects which records have been modified since one committed block, in one bit per record.
type ChangeSet struct {
	table *Table
	// modified also holds the records of speculative blocks and of those that were rolled back, which is harmless.
	modified       recordstore.IndexSet
	linkedPages    recordstore.IndexSet // The same for the pages with a new link.
	initialSize    int
	initialLayout  protocol.StateLayout
	referenceCount int
}

// TrackChanges starts a ChangeSet at the newest committed block.
func (t *Table) TrackChanges() *ChangeSet {
	tree, _ := t.getCommittedTree()
	changes := &ChangeSet{table: t, initialSize: t.countCommitted(), initialLayout: tree.Layout, referenceCount: 1}
	changes.insertIndexes(nil, nil)
	for _, undo := range t.speculative {
		for entry := range undo.ListEntries() {
			changes.modified.InsertIndex(entry.Index)
		}
		for _, replaced := range undo.roots.Links {
			changes.linkedPages.InsertIndex(replaced.Index)
		}
	}
	t.changeSets = append(t.changeSets, changes)
	return changes
}

// GetInitialSize returns the number of records at the start of c.
func (c *ChangeSet) GetInitialSize() int { return c.initialSize }

func (c *ChangeSet) insertIndexes(indexes, linkedPages []uint32) {
	c.modified.GrowSet(c.table.Size)
	c.linkedPages.GrowSet(recordstore.CountPages(c.table.Size))
	for _, index := range indexes {
		c.modified.InsertIndex(index)
	}
	for _, pageIndex := range linkedPages {
		c.linkedPages.InsertIndex(pageIndex)
	}
}

// Release ends the work that each block does for c, which may be nil, once the table's checkpoint no longer needs it.
func (c *ChangeSet) Release() {
	if c == nil {
		return
	}
	if c.referenceCount--; c.referenceCount == 0 {
		c.table.changeSets = slices.DeleteFunc(c.table.changeSets, func(other *ChangeSet) bool { return other == c })
	}
}
