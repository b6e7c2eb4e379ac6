package ledger

import (
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// Snapshot is a committed state that stays readable while its State executes further blocks. It holds only
// the records that those blocks have modified, and reads the others from the State, so it must be released.
//
// It is safe for concurrent use. Equal states give equal manifests and chunks.
type Snapshot struct {
	state     *State
	version   *Version
	keyQueue  recentkeys.Queue
	size      int
	spanRoots []protocol.Hash // Of the full spans.
	// selected is nil, except in the snapshot of an increment, which holds only the pages of these records and has no chunks.
	selected accounts.IndexSet

	// The state's snapshotMutex guards the next group.
	savedSet     accounts.IndexSet      // The records that are in savedRecords.
	savedRecords []recordstore.UndoList // By span.
	savedCount   int
	// firstSpan is the oldest span that can still be read.
	firstSpan int

	describeOnce sync.Once
	chunks       []chunkDescriptor
}

// Snapshot returns the state at Committed. It costs about as much as executing the speculative blocks again;
// all encoding happens in the methods of the result.
func (s *State) Snapshot() *Snapshot { return s.takeSnapshot(nil) }

func (s *State) takeSnapshot(selected accounts.IndexSet) *Snapshot {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	size := s.committed.CountRecords()
	snapshot := &Snapshot{
		state: s, version: s.committed, keyQueue: s.committedKeys, size: size, selected: selected,
		savedRecords: make([]recordstore.UndoList, size/spanSize+1),
	}
	snapshot.savedSet.GrowSet(size)
	if selected == nil {
		snapshot.spanRoots = s.readCommittedSpanRoots()
	}
	for index := range s.speculative {
		snapshot.saveRecords(&s.speculative[index].Undo, 0)
	}
	s.snapshots = append(s.snapshots, snapshot)
	return snapshot
}

// readCommittedSpanRoots takes the speculative blocks out of the state tree, reads it, and puts them back.
func (s *State) readCommittedSpanRoots() []protocol.Hash {
	roots := make([]protocol.Hash, s.committed.CountRecords()/spanSize)
	if len(roots) == 0 {
		return nil
	}
	swapBlock := func(index int) {
		undo := &s.speculative[index].Undo
		s.accounts.SwapRecords(undo, s.selectCoreCount(undo.Length))
	}
	for index := range slices.Backward(s.speculative) {
		if swapBlock(index); s.speculative[index].IsMigration {
			s.accounts.SwitchTree()
		}
	}
	for span := range roots {
		roots[span] = s.accounts.Tree.ReadNode(checkpointio.MaxChunkLevel, uint64(span))
	}
	for index := range s.speculative {
		if s.speculative[index].IsMigration {
			s.accounts.SwitchTree()
		}
		swapBlock(index)
	}
	return roots
}

// saveRecords keeps the earlier values of the records that a block is the first to modify, from firstPosition in undo on.
func (s *Snapshot) saveRecords(undo *recordstore.UndoLog, firstPosition int) {
	for entry := range undo.ListEntriesFrom(firstPosition) {
		isHeld := int(entry.Index) < s.size && s.getSelectedMask(entry.Index/recordstore.RecordsPerPage) != 0
		if span := int(entry.Index / spanSize); isHeld && span >= s.firstSpan && s.savedSet.InsertIndex(entry.Index) {
			*s.savedRecords[span].AppendEntry() = *entry
			s.savedCount += 1 + entry.Extension.GetWeight()
		}
	}
}

// saveForSnapshots gives every snapshot the entries that undo has gained since the previous call. It needs snapshotMutex.
func (s *State) saveForSnapshots(undo *recordstore.UndoLog) {
	for _, snapshot := range s.snapshots {
		snapshot.saveRecords(undo, undo.SavedLength)
	}
	undo.SavedLength = undo.Length
}

// runUnlocked releases snapshotMutex in the middle of a block, while read runs. A block that mostly reads pages would otherwise
// starve the checkpoint that frees its memory.
func (s *State) runUnlocked(read func()) {
	s.saveForSnapshots(&s.accounts.Undo)
	s.snapshotMutex.Unlock()
	defer s.snapshotMutex.Lock()
	read()
}

// CountSavedRecords returns the number of records that stay in memory for the snapshot.
func (s *Snapshot) CountSavedRecords() int {
	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	return s.savedCount
}

// Version returns the version that the snapshot holds.
func (s *Snapshot) Version() *Version { return s.version }

// ReleaseChunksBefore frees what only the chunks below index need. They must not be encoded afterwards.
func (s *Snapshot) ReleaseChunksBefore(index int) {
	endSpan := len(s.savedRecords)
	if chunks := s.listChunks(); index < len(chunks) {
		endSpan = chunks[index].firstIndex / spanSize
	}
	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	s.releaseSpans(endSpan)
}

// Release ends the work that each block does for the snapshot. Only Version may be called afterwards.
func (s *Snapshot) Release() {
	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	s.releaseSpans(len(s.savedRecords))
	s.state.snapshots = slices.DeleteFunc(s.state.snapshots, func(other *Snapshot) bool { return other == s })
}

func (s *Snapshot) releaseSpans(endSpan int) {
	for ; s.firstSpan < endSpan; s.firstSpan++ {
		for entry := range s.savedRecords[s.firstSpan].ListEntries() {
			s.savedCount -= 1 + entry.Extension.GetWeight()
		}
		s.savedRecords[s.firstSpan].ReleasePages()
	}
}
