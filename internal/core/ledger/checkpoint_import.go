package ledger

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// RecordWriter stores the records of a checkpoint in order.
type RecordWriter interface {
	// GetPosition returns the position at which WriteRecord stores the first byte of the next record.
	GetPosition() uint64
	WriteRecord(record []byte) error
	// OpenStorage returns a reader of the records so far.
	OpenStorage() (Storage, error)
}

// CheckpointImporter verifies an untrusted snapshot and writes it as an indexed checkpoint. It holds one span of accounts at a time,
// and sorts the addresses in runs that it stores and then merges. It is not safe for concurrent use.
type CheckpointImporter struct {
	manifest  *manifest
	writer    RecordWriter
	encoder   CheckpointEncoder // Without a snapshot.
	runLength int
	nextChunk int

	span     spanCopy
	leaves   [spanSize]protocol.Hash // Of span.
	prefixes []uint64                // Of the accounts after those in runs.
	runs     []*addressorder.StoredRun
}

// NewCheckpointImporter is NewRestorer for a snapshot that supports increments. The caller must write encodedManifest first.
// The importer sorts about runLength addresses at a time, in 20 bytes each.
func NewCheckpointImporter(
	genesis *protocol.Genesis, trustedHeader *protocol.Header, encodedManifest []byte, writer RecordWriter, runLength int,
) (*CheckpointImporter, error) {
	verified, err := verifyManifest(genesis, trustedHeader, encodedManifest)
	if err != nil {
		return nil, err
	}
	i := &CheckpointImporter{manifest: verified, writer: writer, runLength: runLength, encoder: CheckpointEncoder{isIndexed: true}}
	i.span.Shard, i.span.IsBlinded = trustedHeader.Shard, true
	return i, nil
}

// Version returns the verified version that the snapshot holds.
func (i *CheckpointImporter) Version() *Version { return &i.manifest.version }

// CountChunks returns the number of chunks that Finish needs.
func (i *CheckpointImporter) CountChunks() int { return i.manifest.countChunks() }

// AddChunk verifies and writes the chunk at index, which must be the next. After an error that wraps ErrInvalidSnapshot,
// another copy can be added.
func (i *CheckpointImporter) AddChunk(index int, encoded []byte) error {
	if index != i.nextChunk {
		return fmt.Errorf("chunk %d is out of order, expected chunk %d", index, i.nextChunk)
	}
	var descriptor *chunkDescriptor
	if index < len(i.manifest.chunks) {
		descriptor = &i.manifest.chunks[index]
		i.span.FirstLeaf = descriptor.firstIndex - descriptor.firstIndex%spanSize
		i.span.GrowStore(descriptor.firstIndex%spanSize + 1<<descriptor.level)
	}
	if err := i.manifest.decodeChunk(index, encoded, &i.span.Store, i.leaves[:]); err != nil {
		return err
	}
	if i.nextChunk++; descriptor == nil { // The summary holds the recent keys.
		return nil
	}
	return i.writeAccounts(descriptor)
}

func (i *CheckpointImporter) writeAccounts(descriptor *chunkDescriptor) error {
	begin, end := descriptor.firstIndex%spanSize, i.span.Size
	clear(i.span.pageRoots[:])
	for offset := begin / recordstore.RecordsPerPage; offset < end/recordstore.RecordsPerPage; offset++ {
		i.span.pageRoots[offset] = merkle.ComputeTreeInPlace(i.leaves[offset*recordstore.RecordsPerPage:][:recordstore.RecordsPerPage]).Root
	}
	i.encoder.position = i.writer.GetPosition()
	if err := i.writer.WriteRecord(i.span.encodeChunk(descriptor, i.encoder.encodeExtent)); err != nil {
		return err
	}
	count := len(i.prefixes)
	i.prefixes = append(i.prefixes, make([]uint64, end-begin)...)
	i.span.ComputePrefixes(i.prefixes[count:], begin)
	if len(i.prefixes) < i.runLength || i.nextChunk == len(i.manifest.chunks) {
		return nil
	}
	run := new(addressorder.StoredRun)
	i.runs = append(i.runs, run)
	for entries := range slices.Chunk(i.takeSortedEntries(i.span.FirstLeaf+end), addressorder.OrderRecordLength) {
		if err := i.writer.WriteRecord(run.AppendEntries(entries, i.writer.GetPosition())); err != nil {
			return err
		}
	}
	return nil
}

// takeSortedEntries empties prefixes, whose last element belongs to the record before EndIndex.
func (i *CheckpointImporter) takeSortedEntries(endIndex int) []addressorder.Entry {
	entries := addressorder.SortPrefixes(i.prefixes, 1)
	for position := range entries {
		entries[position].Index += uint32(endIndex - len(entries))
	}
	i.prefixes = i.prefixes[:0]
	return entries
}

// Finish writes the address order and the summary. It fails if a chunk is missing. The importer must not be used afterwards.
func (i *CheckpointImporter) Finish() (err error) {
	if i.nextChunk < i.CountChunks() {
		return fmt.Errorf("%w: chunk %d of %d is missing", ErrInvalidSnapshot, i.nextChunk, i.CountChunks())
	}
	storage, err := i.writer.OpenStorage()
	if err != nil {
		return err
	}
	// No state depends on the runs, so a failed read only ends the import.
	return CatchUnreadableState(func() error { return i.finishWithStorage(storage) })
}

func (i *CheckpointImporter) finishWithStorage(storage Storage) (err error) {
	e := &i.encoder
	for _, run := range i.runs {
		run.Storage = storage
		e.runs = append(e.runs, addressorder.FrozenRun{Run: run})
	}
	e.runs = append(e.runs, addressorder.FrozenRun{Run: addressorder.SliceRun(i.takeSortedEntries(i.Version().CountRecords()))})
	e.order, e.keySegments, e.stages = new(addressorder.StoredRun), i.manifest.keyQueue, append(e.stages, e.encodeOrderEntries)
	e.addSummaryStages(encodeOnce(func() []byte { return codec.Encode(e.order) }))
	for err == nil {
		record := e.EncodeRecord(i.writer.GetPosition())
		if record == nil {
			break
		}
		err = i.writer.WriteRecord(record)
	}
	return err
}
