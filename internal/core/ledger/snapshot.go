package ledger

import (
	"slices"
	"sync"

	"github.com/nalora/nalora/protocol"
)

// Snapshot is a committed state that stays readable while its State executes further blocks. It holds only
// the records that those blocks have modified, and reads the others from the State, so it must be released.
//
// It is safe for concurrent use. Equal states give equal manifests and chunks.
type Snapshot struct {
	state     *State
	version   *Version
	keyQueue  keyQueue
	size      int
	spanRoots []protocol.Hash // Of the full spans.
	// selected is nil, except in the snapshot of an increment, which holds only the pages of these records and has no chunks.
	selected indexSet

	// The state's snapshotMutex guards the next group.
	savedSet     indexSet   // The records that are in savedRecords.
	savedRecords []undoList // By span.
	// firstSpan is the oldest span that can still be read.
	firstSpan int

	describeOnce sync.Once
	chunks       []chunkDescriptor
}

// Snapshot returns the state at Committed. It costs about as much as executing the speculative blocks again;
// all encoding happens in the methods of the result.
func (s *State) Snapshot() *Snapshot { return s.takeSnapshot(nil) }

func (s *State) takeSnapshot(selected indexSet) *Snapshot {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	size := s.committed.countRecords()
	snapshot := &Snapshot{
		state: s, version: s.committed, keyQueue: s.committedKeys, size: size, selected: selected,
		savedRecords: make([]undoList, size/spanSize+1),
	}
	snapshot.savedSet.growSet(size)
	if selected == nil {
		snapshot.spanRoots = s.readCommittedSpanRoots()
	}
	for index := range s.speculative {
		snapshot.saveRecords(&s.speculative[index].undo)
	}
	s.snapshots = append(s.snapshots, snapshot)
	return snapshot
}

// readCommittedSpanRoots takes the speculative blocks out of the state tree, reads it, and puts them back.
func (s *State) readCommittedSpanRoots() []protocol.Hash {
	roots := make([]protocol.Hash, s.committed.countRecords()/spanSize)
	if len(roots) == 0 {
		return nil
	}
	swapBlock := func(index int) {
		undo := &s.speculative[index].undo
		s.accounts.swapRecords(undo, s.selectCoreCount(undo.length))
	}
	for index := range slices.Backward(s.speculative) {
		if swapBlock(index); s.speculative[index].isMigration {
			s.accounts.switchTree()
		}
	}
	for span := range roots {
		roots[span] = s.accounts.tree.ReadNode(maxChunkLevel, uint64(span))
	}
	for index := range s.speculative {
		if s.speculative[index].isMigration {
			s.accounts.switchTree()
		}
		swapBlock(index)
	}
	return roots
}

// saveRecords keeps the earlier values of the records that a block is the first to modify.
func (s *Snapshot) saveRecords(undo *undoLog) {
	for entry := range undo.listEntries() {
		isHeld := int(entry.index) < s.size && s.getSelectedMask(entry.index/recordsPerPage) != 0
		if span := int(entry.index / spanSize); isHeld && span >= s.firstSpan && s.savedSet.insertIndex(entry.index) {
			*s.savedRecords[span].appendEntry() = *entry
		}
	}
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
		s.savedRecords[s.firstSpan].releasePages()
	}
}
