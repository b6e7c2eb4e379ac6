package ledger

import (
	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
)

// minChunkRecordBytes is below the size of every encoded account. It bounds the memory that a list of invalid chunks can take.
const minChunkRecordBytes = 64

// preparedChunk is a verified chunk of a whole span, with all that the importer derives from it.
type preparedChunk struct {
	descriptor *chunkDescriptor
	store      recordstore.Store
	nodes      []*merkle.Page // Nil unless the importer keeps the accounts.
	pageRoots  []commitment.Roots
	records    pagestore.Encoder
	prefixes   []uint64
}

// SetCoreCount lets PrepareChunks and Finish use coreCount cores.
func (i *CheckpointImporter) SetCoreCount(coreCount int) { i.coreCount = coreCount }

// KeepAccounts makes the importer keep the accounts of PrepareChunks in memory, and returns them. State.InstallPages then spares
// the imported state their reading and hashing.
func (i *CheckpointImporter) KeepAccounts() *ImportedPages {
	i.residents = new(ImportedPages)
	return i.residents
}

// PrepareChunks verifies concurrently the chunks that the next calls of AddChunk receive, which must be the elements of encoded.
// Those calls then only write. It ignores elements that are invalid, or are not whole spans of accounts.
func (i *CheckpointImporter) PrepareChunks(encoded [][]byte) {
	descriptors := i.manifest.chunks[min(i.nextChunk, len(i.manifest.chunks)):]
	chunks := make([]*preparedChunk, min(len(encoded), len(descriptors)))
	for offset := range chunks {
		if byteCount := len(encoded[offset]); descriptors[offset].level == checkpointio.MaxChunkLevel &&
			byteCount >= spanSize*minChunkRecordBytes && byteCount <= MaxChunkBytes {
			chunks[offset] = i.allocateChunk(&descriptors[offset])
		}
	}
	parallel.RunIndexes(i.coreCount, len(chunks), func(offset int) {
		if chunks[offset] != nil && !chunks[offset].decodeAccounts(i.Version(), encoded[offset]) {
			chunks[offset] = nil
		}
	})
	i.prepared = map[int]*preparedChunk{}
	for offset, prepared := range chunks {
		i.prepared[i.nextChunk+offset] = prepared
	}
}

func (i *CheckpointImporter) allocateChunk(descriptor *chunkDescriptor) *preparedChunk {
	prepared := &preparedChunk{descriptor: descriptor}
	prepared.store.Shard, prepared.store.FirstLeaf = i.span.Shard, descriptor.firstIndex
	if i.residents != nil {
		prepared.nodes = i.residents.AllocateSpan(&prepared.store, i.Version().CountRecords())
	}
	return prepared
}

// decodeAccounts reports whether encoded is valid.
func (p *preparedChunk) decodeAccounts(version *Version, encoded []byte) (isValid bool) {
	if p.nodes == nil {
		defer accounts.BorrowSpan(&p.store)()
	}
	var err error
	decoded := &chunk{&p.store, version.Layout, p.descriptor}
	if p.pageRoots, err = decoded.decodeRecords(encoded, p.nodes); err != nil {
		return false
	}
	decoded.encodeRecords(&p.records)
	p.prefixes = decoded.computePrefixes()
	return true
}

func (i *CheckpointImporter) addPreparedChunk(prepared *preparedChunk) error {
	delete(i.prepared, i.nextChunk)
	i.nextChunk++
	i.encoder.pageRoots = append(i.encoder.pageRoots, prepared.pageRoots...)
	if prepared.nodes != nil {
		i.residents.AddSpan(&prepared.store, prepared.nodes, prepared.pageRoots)
	}
	return i.writeAccounts(prepared.descriptor, &prepared.records, prepared.prefixes)
}

// InstallPages makes those of pages resident that are absent and unchanged, on at most coreCount cores.
func (s *State) InstallPages(pages *ImportedPages, coreCount int) {
	s.accounts.InstallImported(pages, coreCount)
}
