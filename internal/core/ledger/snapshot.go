package ledger

import (
	"slices"
	"sync"

	"github.com/nalora/nalora/protocol"
)

// spanSize is the number of consecutive records that a snapshot copies from its State at once.
const spanSize = 1 << maxChunkLevel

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

	// The state's snapshotMutex guards the next group.
	savedSet     indexSet   // The records in savedRecords.
	savedRecords []undoList // By span.
	// firstSpan is the oldest span that can still be read.
	firstSpan int

	describeOnce sync.Once
	chunks       []chunkDescriptor
}

// Snapshot returns the state at Committed. It costs about as much as executing the speculative blocks again;
// all encoding happens in the methods of the result.
func (s *State) Snapshot() *Snapshot {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	size := s.committed.countRecords()
	snapshot := &Snapshot{
		state: s, version: s.committed, keyQueue: s.committedKeys, size: size, spanRoots: s.readCommittedSpanRoots(),
		savedRecords: make([]undoList, size/spanSize+1),
	}
	snapshot.savedSet.growSet(size)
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
		if span := int(entry.index / spanSize); int(entry.index) < s.size && span >= s.firstSpan && s.savedSet.insertIndex(entry.index) {
			*s.savedRecords[span].appendEntry() = *entry
		}
	}
}

// spanPool holds the stores that copySpan fills.
var spanPool = sync.Pool{New: func() any { return new(recordStore) }}

// copySpan returns the snapshot's records in span, in a store from spanPool.
func (s *Snapshot) copySpan(span int) *recordStore {
	copied := spanPool.Get().(*recordStore)
	copied.shard, copied.firstLeaf, copied.isBlinded = s.version.Header.Shard, span*spanSize, !s.version.isVersion1()
	copied.growStore(min(spanSize, s.size-copied.firstLeaf))

	s.state.snapshotMutex.Lock()
	defer s.state.snapshotMutex.Unlock()
	if span < s.firstSpan {
		panic("ledger: read of a released part of a snapshot")
	}
	live := &s.state.accounts.recordStore
	for index := range uint32(copied.size) {
		leafIndex := uint32(copied.firstLeaf) + index
		*copied.getRecord(index) = *live.getRecord(leafIndex)
		copied.setExtension(index, live.getExtension(leafIndex))
	}
	for saved := range s.savedRecords[span].listEntries() {
		saved.restoreRecord(copied, saved.index%spanSize)
	}
	return copied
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
