package ledger

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// CheckpointImporter verifies an untrusted snapshot and writes it as an indexed checkpoint. By default it holds few spans of accounts,
// and sorts the addresses in runs that it stores and then merges. It is not safe for concurrent use.
type CheckpointImporter struct {
	manifest  *manifest
	writer    RecordWriter
	encoder   CheckpointEncoder // Its snapshot has only a version.
	runLength int
	nextChunk int

	span     recordstore.Store
	prefixes []uint64 // Of the accounts after those in runs.
	runs     []*addressorder.StoredRun

	coreCount int
	prepared  map[int]*preparedChunk  // By index, from the last PrepareChunks.
	residents *accounts.ImportedPages // Nil unless KeepAccounts has been called.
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
	i := &CheckpointImporter{manifest: verified, writer: writer, runLength: runLength}
	i.encoder.snapshot, i.span.Shard = &Snapshot{version: &verified.version}, trustedHeader.Shard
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
	if prepared := i.prepared[index]; prepared != nil {
		return i.addPreparedChunk(prepared)
	}
	var descriptor *chunkDescriptor
	if index < len(i.manifest.chunks) {
		descriptor = &i.manifest.chunks[index]
		i.span.FirstLeaf = descriptor.firstIndex - descriptor.firstIndex%spanSize
		i.span.GrowStore(descriptor.firstIndex%spanSize + 1<<descriptor.level)
	}
	pageRoots, err := i.manifest.decodeChunk(index, encoded, &i.span)
	if err != nil {
		return err
	}
	if i.nextChunk++; descriptor == nil { // The summary holds the recent keys.
		return nil
	}
	if end := i.span.Size; pageRoots == nil && (end%pageLength == 0 || i.nextChunk == len(i.manifest.chunks)) {
		pageRoots = make([]commitment.Roots, 1) // The chunk completes a page.
		commitment.Hasher{Store: &i.span, Layout: i.Version().Layout}.HashPages(pageRoots, (end-1)/pageLength, nil)
	}
	i.encoder.pageRoots = append(i.encoder.pageRoots, pageRoots...)
	decoded := &chunk{&i.span, i.Version().Layout, descriptor}
	decoded.encodeRecords(&i.encoder.records)
	return i.writeAccounts(descriptor, &i.encoder.records, decoded.computePrefixes())
}

// writeAccounts takes the encoding of the chunk with descriptor, and the prefixes of its addresses.
func (i *CheckpointImporter) writeAccounts(descriptor *chunkDescriptor, records *pagestore.Encoder, prefixes []uint64) error {
	i.encoder.position, i.encoder.records = i.writer.GetPosition(), *records
	if err := i.writer.WriteRecord(i.encoder.takeRecords()); err != nil {
		return err
	}
	if i.prefixes == nil {
		i.prefixes = make([]uint64, 0, min(i.runLength+spanSize, i.Version().CountRecords()))
	}
	if i.prefixes = append(i.prefixes, prefixes...); len(i.prefixes) < i.runLength || i.nextChunk == len(i.manifest.chunks) {
		return nil
	}
	run := new(addressorder.StoredRun)
	i.runs = append(i.runs, run)
	return run.WriteEntries(i.takeSortedEntries(descriptor.firstIndex+len(prefixes)), i.writer)
}

// takeSortedEntries empties prefixes, whose last element belongs to the record before endIndex.
func (i *CheckpointImporter) takeSortedEntries(endIndex int) []addressorder.Entry {
	entries := addressorder.SortPrefixesFrom(endIndex-len(i.prefixes), i.prefixes, i.coreCount)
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
	e.keySegments = i.manifest.keyQueue
	for e.addOrderAndSummaryStages(); err == nil; {
		record := e.EncodeRecord(i.writer.GetPosition())
		if record == nil {
			break
		}
		err = i.writer.WriteRecord(record)
	}
	return err
}
