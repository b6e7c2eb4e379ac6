package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol/codec"
)

// summaryRecordLength is the number of page entries or prefixes in one record.
const summaryRecordLength = 1 << 14

// CheckpointEncoder yields the records of a snapshot or of an increment while its State executes further blocks.
// It must be released, and is not safe for concurrent use.
type CheckpointEncoder struct {
	snapshot *Snapshot
	// stages holds the remaining kinds of records. Each returns its next record, or nil after the last.
	stages                    []func() []byte
	position, summaryPosition uint64

	isIndexed   bool
	nextChunk   int
	nextIndex   int // The first modified record that has not been encoded, or the snapshot's size.
	keySegments recentkeys.Queue
	entries     paged.Array[accounts.PageEntry]
	nextEntry   int

	runs           []addressorder.FrozenRun
	order          *addressorder.StoredRun // The merged runs below nextOrderEntry.
	nextOrderEntry addressorder.Entry
	previousSize   int // Of the state that an increment advances.
	prefixes       prefixList
}

func encodeOnce(encodeRecord func() []byte) func() []byte {
	isDone := false
	return func() []byte {
		if isDone {
			return nil
		}
		isDone = true
		return encodeRecord()
	}
}

// EncodeSnapshot returns the records of a plain checkpoint at Committed.
func (s *State) EncodeSnapshot() *CheckpointEncoder {
	e := &CheckpointEncoder{snapshot: s.Snapshot(), keySegments: s.committedKeys}
	e.stages = append(e.stages, encodeOnce(e.snapshot.EncodeManifest), e.encodeChunk, e.encodeKeySegment)
	return e
}

// EncodeIndexedSnapshot returns the records that start an indexed checkpoint at Committed, which must support increments.
func (s *State) EncodeIndexedSnapshot() *CheckpointEncoder {
	e := &CheckpointEncoder{snapshot: s.Snapshot(), keySegments: s.committedKeys, isIndexed: true, order: new(addressorder.StoredRun)}
	e.runs = s.accounts.FreezeOrder(e.snapshot.size)
	e.stages = append(e.stages, encodeOnce(e.snapshot.EncodeManifest), e.encodeChunk, e.encodeOrderEntries)
	e.addSummaryStages(encodeOnce(func() []byte { return codec.Encode(e.order) }))
	return e
}

// EncodeIncrement returns the records that advance an indexed checkpoint from the version at which changes started to Committed.
func (s *State) EncodeIncrement(changes *ChangeSet) *CheckpointEncoder {
	e := &CheckpointEncoder{snapshot: s.takeSnapshot(slices.Clone(changes.Modified)), isIndexed: true, previousSize: changes.InitialSize}
	e.nextIndex = e.snapshot.selected.FindNextIndex(0, e.snapshot.size)
	for _, segment := range s.committedKeys {
		if !slices.ContainsFunc(changes.Queue, func(known recentkeys.Segment) bool { return known.Hash == segment.Hash }) {
			e.keySegments = append(e.keySegments, segment)
		}
	}
	e.stages = append(e.stages, encodeOnce(e.snapshot.EncodeManifest), e.encodeModifiedRecords)
	e.addSummaryStages(e.encodePrefixes)
	return e
}

func (e *CheckpointEncoder) addSummaryStages(encodeOrder func() []byte) {
	beginSummary := func() []byte {
		e.summaryPosition = e.position
		return nil
	}
	encodeFooter := func() []byte {
		return binary.BigEndian.AppendUint64(checkpointio.TagFooter.AppendEncoding(nil), e.summaryPosition)
	}
	e.stages = append(e.stages, beginSummary, e.encodeKeySegment, encodeOrder, e.encodePageEntries, encodeOnce(encodeFooter))
}

// Version returns the version that the records lead to.
func (e *CheckpointEncoder) Version() *Version { return e.snapshot.version }

// EncodeRecord returns the next record, whose first byte the caller must store at position, or nil after the last.
func (e *CheckpointEncoder) EncodeRecord(position uint64) []byte {
	for e.position = position; len(e.stages) > 0; e.stages = e.stages[1:] {
		if record := e.stages[0](); record != nil {
			return record
		}
	}
	return nil
}

// CountSavedRecords returns the number of records that stay in memory until they are encoded.
func (e *CheckpointEncoder) CountSavedRecords() int { return e.snapshot.CountSavedRecords() }

// Release ends the work that each block does for e. EncodeRecord must not be called afterwards.
func (e *CheckpointEncoder) Release() { e.snapshot.Release() }

// encodeChunk returns the same bytes as Snapshot.EncodeChunk.
func (e *CheckpointEncoder) encodeChunk() []byte {
	chunks := e.snapshot.listChunks()
	if e.snapshot.ReleaseChunksBefore(e.nextChunk); e.nextChunk == len(chunks) {
		return nil
	}
	e.nextChunk++
	return e.snapshot.encodeAccounts(&chunks[e.nextChunk-1], e.encodeExtent)
}

// encodeExtent is spanCopy.encodeRecords, and also notes the extent's PageEntry.
func (e *CheckpointEncoder) encodeExtent(records *spanCopy, firstIndex, recordMask uint32, c *codec.Codec) {
	offset := len(c.Buffer())
	if records.encodeRecords(firstIndex, recordMask, c); !e.isIndexed {
		return
	}
	entry := accounts.PageEntry{Root: records.computePageRoot(firstIndex / recordstore.RecordsPerPage), Extent: accounts.Extent{
		Position: e.position + uint64(offset), ByteCount: uint32(len(c.Buffer()) - offset), RecordMask: recordMask,
		PageIndex: (uint32(records.FirstLeaf) + firstIndex) / recordstore.RecordsPerPage,
	}}
	for ; recordMask != 0 && !entry.HasLargeRecord; recordMask &= recordMask - 1 {
		index := int(firstIndex) + bits.TrailingZeros32(recordMask)
		entry.HasLargeRecord = estimateChunkBytes(&records.Store, index, index+1) > maxRecordBytes
	}
	e.entries.Resize(e.entries.Len() + 1)
	*e.entries.GetElement(uint32(e.entries.Len() - 1)) = entry
}

// encodeModifiedRecords returns the input of modifiedRecords for the remaining pages of one span, or for MaxChunkBytes of them.
func (e *CheckpointEncoder) encodeModifiedRecords() []byte {
	if e.nextIndex == e.snapshot.size {
		return nil
	}
	span := uint64(e.nextIndex / spanSize)
	records := e.snapshot.copySpan(int(span), copyAllPages)
	defer spanPool.Put(records)
	var c codec.Codec
	c.Tag(checkpointio.TagModifiedRecords)
	c.Varint(&span)
	for e.nextIndex < records.FirstLeaf+records.Size && len(c.Buffer()) < MaxChunkBytes {
		begin := e.nextIndex - e.nextIndex%recordstore.RecordsPerPage
		end, pageOffset := min(begin+recordstore.RecordsPerPage, e.snapshot.size), uint8(begin%spanSize/recordstore.RecordsPerPage)
		recordMask := e.snapshot.selected.GetPageMask(uint32(begin/recordstore.RecordsPerPage)) & (1<<(end-begin) - 1)
		c.Uint8(&pageOffset)
		checkpointio.CodeUint32(&c, &recordMask)
		e.encodeExtent(records, uint32(begin%spanSize), recordMask, &c)
		if firstCreated := max(begin, e.previousSize); firstCreated < end {
			e.prefixes = append(e.prefixes, make([]uint64, end-firstCreated)...)
			records.ComputePrefixes(e.prefixes[firstCreated-e.previousSize:], firstCreated%spanSize)
		}
		e.nextIndex = e.snapshot.selected.FindNextIndex(end, e.snapshot.size)
	}
	return c.Buffer()
}

func (e *CheckpointEncoder) encodeOrderEntries() []byte {
	entries := addressorder.MergeRuns(e.runs, e.nextOrderEntry)
	if len(entries) == 0 {
		return nil
	}
	e.nextOrderEntry = entries[len(entries)-1].GetSuccessor()
	return e.order.AppendEntries(entries, e.position)
}

func (e *CheckpointEncoder) encodeKeySegment() []byte {
	if len(e.keySegments) == 0 {
		return nil
	}
	segment := &e.keySegments[0]
	e.keySegments = e.keySegments[1:]
	return codec.Encode(segment)
}

func (e *CheckpointEncoder) encodePrefixes() []byte {
	if len(e.prefixes) == 0 {
		return nil
	}
	batch := e.prefixes[:min(len(e.prefixes), summaryRecordLength)]
	e.prefixes = e.prefixes[len(batch):]
	return codec.Encode(&batch)
}

func (e *CheckpointEncoder) encodePageEntries() []byte {
	if e.nextEntry == e.entries.Len() {
		return nil
	}
	var c codec.Codec
	c.Tag(checkpointio.TagPageEntries)
	for end := min(e.entries.Len(), e.nextEntry+summaryRecordLength); e.nextEntry < end; e.nextEntry++ {
		e.entries.GetElement(uint32(e.nextEntry)).Code(&c)
	}
	return c.Buffer()
}

// modifiedRecords decodes a result of encodeModifiedRecords into store.
type modifiedRecords struct {
	store *recordstore.Store // If it is nil, only span is decoded.
	span  uint64
}

// Code implements codec.Value, only for decoding.
func (m *modifiedRecords) Code(c *codec.Codec) {
	c.Tag(checkpointio.TagModifiedRecords)
	if c.Varint(&m.span); m.store == nil {
		c.SkipRest()
	}
	coder := recordstore.Coder{Store: m.store}
	for c.Err() == nil && len(c.Buffer()) > 0 {
		var pageOffset uint8
		var recordMask uint32
		if c.Uint8(&pageOffset); pageOffset >= pagesPerSpan {
			c.Failf("page %d is outside a span of %d pages", pageOffset, pagesPerSpan)
		}
		checkpointio.CodeUint32(c, &recordMask)
		coder.CodeRecords(uint32(m.span*spanSize)+uint32(pageOffset)*recordstore.RecordsPerPage, recordMask, c)
	}
}
