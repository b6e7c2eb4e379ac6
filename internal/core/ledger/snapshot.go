package ledger

import (
	"math"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	pageLength = recordstore.RecordsPerPage
	spanSize   = accounts.SpanSize
)

// Snapshot is a committed state that stays readable while its State executes further blocks. It holds only
// the records that those blocks have modified, and reads the others from the State, so it must be released.
//
// It is safe for concurrent use. Equal states give equal manifests and chunks.
type Snapshot struct {
	view     *accounts.View // That of an increment has no chunks.
	version  *Version
	keyQueue recentkeys.Queue

	describeOnce sync.Once
	chunks       []chunkDescriptor
}

// Snapshot returns the state at Committed. It copies only the roots of the pages; all encoding happens in the methods of the result.
func (s *State) Snapshot() *Snapshot { return s.newSnapshot(s.accounts.NewView()) }

func (s *State) newSnapshot(view *accounts.View) *Snapshot {
	return &Snapshot{view: view, version: s.committed, keyQueue: s.committedKeys}
}

// CountSavedRecords returns the number of records that stay in memory for the snapshot.
func (s *Snapshot) CountSavedRecords() int { return s.view.CountSavedRecords() }

// Version returns the version that the snapshot holds.
func (s *Snapshot) Version() *Version { return s.version }

// ReleaseChunksBefore frees what only the chunks below index need. They must not be encoded afterwards.
func (s *Snapshot) ReleaseChunksBefore(index int) {
	endSpan := math.MaxInt
	if chunks := s.listChunks(); index < len(chunks) {
		endSpan = chunks[index].firstIndex / spanSize
	}
	s.view.ReleaseSpans(endSpan)
}

// Release ends the work that each block does for the snapshot. Only Version may be called afterwards.
func (s *Snapshot) Release() { s.view.Release() }

// EncodeManifest returns the input of NewRestorer.
func (s *Snapshot) EncodeManifest() []byte {
	return codec.Encode(&manifest{version: *s.version, chunks: s.listChunks(), keyQueue: s.keyQueue})
}

// CountChunks returns the number of chunks.
func (s *Snapshot) CountChunks() int { return len(s.listChunks()) + len(s.keyQueue) }

// EncodeChunk returns the chunk at index, which must be less than CountChunks. It has at most MaxChunkBytes.
func (s *Snapshot) EncodeChunk(index int) []byte {
	if segmentIndex := index - len(s.listChunks()); segmentIndex >= 0 {
		return codec.Encode(&s.keyQueue[segmentIndex])
	}
	var encoder pagestore.Encoder
	s.encodeAccounts(&s.listChunks()[index], &encoder)
	return encoder.Output.Buffer()
}

func (s *Snapshot) encodeAccounts(descriptor *chunkDescriptor, encoder *pagestore.Encoder) {
	s.view.VisitSpan(descriptor.firstIndex/spanSize, accounts.CopyRecords, func(records *recordstore.Store) {
		(&chunk{records, s.view.Layout, descriptor}).encodeRecords(encoder)
	})
}

func (s *Snapshot) listChunks() []chunkDescriptor {
	s.describeOnce.Do(func() {
		for span := 0; s.view.Pages == nil && span*spanSize < s.view.Size; span++ {
			s.describeSpan(span)
		}
	})
	return s.chunks
}

// describeSpan appends the chunks of span. It reads records only if the span is not one chunk.
func (s *Snapshot) describeSpan(span int) {
	isOneChunk := false
	s.view.VisitSpan(span, accounts.CopyExtensions, func(records *recordstore.Store) {
		if isOneChunk = selectChunkLevel(records, 0) == checkpointio.MaxChunkLevel; isOneChunk {
			s.describeChunks(records)
		}
	})
	if !isOneChunk {
		s.view.VisitSpan(span, accounts.CopyRecords, s.describeChunks)
	}
}

func (s *Snapshot) describeChunks(records *recordstore.Store) {
	for index := 0; index < records.Size; {
		descriptor := chunkDescriptor{level: selectChunkLevel(records, index), firstIndex: records.FirstLeaf + index}
		if descriptor.level >= merkle.PageLevel {
			descriptor.roots = commitment.CombineRoots(s.view.Roots[descriptor.firstIndex/pageLength:][:1<<descriptor.level/pageLength])
		} else {
			descriptor.roots, _ = commitment.Hasher{Store: records, Layout: s.view.Layout}.HashSubtree(index, descriptor.level, nil)
		}
		s.chunks = append(s.chunks, descriptor)
		index += 1 << descriptor.level
	}
}

// selectChunkLevel returns the level of the largest subtree at firstIndex that fits MaxChunkBytes. One
// account always fits: its window holds at most NonceWindow/2 ranges.
func selectChunkLevel(records *recordstore.Store, firstIndex int) uint8 {
	for level := uint8(checkpointio.MaxChunkLevel); level > 0; level-- {
		end := firstIndex + 1<<level
		if firstIndex%(1<<level) == 0 && end <= records.Size && pagestore.EstimateBytes(records, firstIndex, end) < MaxChunkBytes {
			return level
		}
	}
	return 0
}
