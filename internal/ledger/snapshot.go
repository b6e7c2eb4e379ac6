package ledger

import (
	"slices"
	"sync"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Upper bounds on the encoding of one record in a chunk, and of one range of unused nonces.
const (
	maxRecordBytes     = 200
	maxNonceRangeBytes = 6
)

// Snapshot is an immutable copy of a committed state. It is safe for concurrent use. Equal states give
// equal manifests and chunks, so a Restorer can combine chunks from several nodes.
type Snapshot struct {
	version *Version
	store   recordStore

	describeOnce sync.Once
	chunks       []chunkDescriptor
}

// Snapshot returns a copy of the state at Committed. It copies only page pointers and the pages that
// speculative blocks modified; all hashing and encoding happen in the methods of the result.
func (s *State) Snapshot() *Snapshot {
	snapshot := &Snapshot{version: s.committed, store: s.accounts.forkStore()}
	for _, block := range slices.Backward(s.speculative) {
		block.undo.revertStore(&snapshot.store)
	}
	return snapshot
}

// Version returns the version that the snapshot holds.
func (s *Snapshot) Version() *Version { return s.version }

// EncodeManifest returns the input of NewRestorer.
func (s *Snapshot) EncodeManifest() []byte {
	return codec.Encode(&manifest{version: *s.version, chunks: s.listChunks()})
}

// CountChunks returns the number of chunks.
func (s *Snapshot) CountChunks() int { return len(s.listChunks()) }

// EncodeChunk returns the chunk at index, which must be less than CountChunks. It has at most MaxChunkBytes.
func (s *Snapshot) EncodeChunk(index int) []byte {
	descriptor := &s.listChunks()[index]
	return codec.Append(make([]byte, 0, 112<<descriptor.level), &chunk{&s.store, descriptor})
}

func (s *Snapshot) listChunks() []chunkDescriptor {
	s.describeOnce.Do(func() {
		leaves := make([]protocol.Hash, min(s.store.size, 1<<maxChunkLevel))
		for firstIndex := 0; firstIndex < s.store.size; {
			level := s.selectChunkLevel(firstIndex)
			s.store.hashRange(leaves[:1<<level], firstIndex)
			s.chunks = append(s.chunks, chunkDescriptor{level, hashSubtree(leaves[:1<<level]), firstIndex})
			firstIndex += 1 << level
		}
	})
	return s.chunks
}

// selectChunkLevel returns the level of the largest subtree at firstIndex that fits MaxChunkBytes. One
// account always fits: its window holds at most NonceWindow/2 ranges.
func (s *Snapshot) selectChunkLevel(firstIndex int) uint8 {
	for level := uint8(maxChunkLevel); level > 0; level-- {
		if end := firstIndex + 1<<level; firstIndex%(1<<level) == 0 && end <= s.store.size && s.estimateBytes(firstIndex, end) < MaxChunkBytes {
			return level
		}
	}
	return 0
}

func (s *Snapshot) estimateBytes(firstIndex, end int) int {
	byteCount := (end - firstIndex) * maxRecordBytes
	for index := firstIndex; index < end; index++ {
		byteCount += s.store.readExtension(uint32(index)).unusedNonces.countRanges() * maxNonceRangeBytes
	}
	return byteCount
}

// hashSubtree returns the root over a power of two of leaves.
func hashSubtree(leaves []protocol.Hash) protocol.Hash {
	return new(protocol.Frontier).Extend(leaves...).Roots[0]
}
