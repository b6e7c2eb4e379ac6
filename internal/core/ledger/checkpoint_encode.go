package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/protocol/codec"
)

// A checkpoint is a list of records. A plain one is the manifest and the chunks of a Snapshot. An indexed one is a snapshot
// followed by any number of increments, and each of these parts consists of:
//
//   - a manifest, which in an increment names no account chunks;
//   - the account chunks and the sorted address order, or in an increment the modified accounts. A downloaded
//     snapshot also has sorted runs between its chunks, which nothing reads once it is complete;
//   - a summary: the new segments of recent keys, the locations of the order's blocks or in an increment the prefixes
//     of the created accounts, and a pageEntry for each extent;
//   - a footer with the position of the summary.
var (
	tagModifiedRecords = codec.Tag{Domain: "LI", Version: 1}
	tagOrderEntries    = codec.Tag{Domain: "LO", Version: 1}
	tagOrderBlocks     = codec.Tag{Domain: "LX", Version: 1}
	tagPrefixes        = codec.Tag{Domain: "LY", Version: 1}
	tagPageEntries     = codec.Tag{Domain: "LG", Version: 1}
	tagFooter          = codec.Tag{Domain: "LZ", Version: 1}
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
	keySegments keyQueue
	entries     paged.Array[pageEntry]
	nextEntry   int

	runs           []frozenRun
	order          *storedRun // The merged runs below nextOrderEntry.
	nextOrderEntry orderEntry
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
	e := &CheckpointEncoder{snapshot: s.Snapshot(), keySegments: s.committedKeys, isIndexed: true, order: new(storedRun)}
	e.runs = s.accounts.freezeOrder(e.snapshot.size)
	e.stages = append(e.stages, encodeOnce(e.snapshot.EncodeManifest), e.encodeChunk, e.encodeOrderEntries)
	e.addSummaryStages(encodeOnce(func() []byte { return codec.Encode(e.order) }))
	return e
}

// EncodeIncrement returns the records that advance an indexed checkpoint from the version at which changes started to Committed.
func (s *State) EncodeIncrement(changes *ChangeSet) *CheckpointEncoder {
	e := &CheckpointEncoder{snapshot: s.takeSnapshot(slices.Clone(changes.modified)), isIndexed: true, previousSize: changes.initialSize}
	e.nextIndex = e.snapshot.selected.findNextIndex(0, e.snapshot.size)
	for _, segment := range s.committedKeys {
		if !slices.ContainsFunc(changes.keyQueue, func(known keySegment) bool { return known.hash == segment.hash }) {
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
	encodeFooter := func() []byte { return binary.BigEndian.AppendUint64(tagFooter.AppendEncoding(nil), e.summaryPosition) }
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

// encodeExtent is spanCopy.encodeRecords, and also notes the extent's pageEntry.
func (e *CheckpointEncoder) encodeExtent(records *spanCopy, firstIndex, recordMask uint32, c *codec.Codec) {
	offset := len(c.Buffer())
	if records.encodeRecords(firstIndex, recordMask, c); !e.isIndexed {
		return
	}
	entry := pageEntry{root: records.computePageRoot(firstIndex / recordsPerPage), extent: extent{
		position: e.position + uint64(offset), byteCount: uint32(len(c.Buffer()) - offset), recordMask: recordMask,
		pageIndex: (uint32(records.firstLeaf) + firstIndex) / recordsPerPage,
	}}
	for ; recordMask != 0 && !entry.hasLargeRecord; recordMask &= recordMask - 1 {
		index := int(firstIndex) + bits.TrailingZeros32(recordMask)
		entry.hasLargeRecord = estimateChunkBytes(&records.recordStore, index, index+1) > maxRecordBytes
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
	c.Tag(tagModifiedRecords)
	c.Varint(&span)
	for e.nextIndex < records.firstLeaf+records.size && len(c.Buffer()) < MaxChunkBytes {
		begin := e.nextIndex - e.nextIndex%recordsPerPage
		end, pageOffset := min(begin+recordsPerPage, e.snapshot.size), uint8(begin%spanSize/recordsPerPage)
		recordMask := e.snapshot.selected.getPageMask(uint32(begin/recordsPerPage)) & (1<<(end-begin) - 1)
		c.Uint8(&pageOffset)
		codeUint32(&c, &recordMask)
		e.encodeExtent(records, uint32(begin%spanSize), recordMask, &c)
		if firstCreated := max(begin, e.previousSize); firstCreated < end {
			e.prefixes = append(e.prefixes, make([]uint64, end-firstCreated)...)
			records.computePrefixes(e.prefixes[firstCreated-e.previousSize:], firstCreated%spanSize)
		}
		e.nextIndex = e.snapshot.selected.findNextIndex(end, e.snapshot.size)
	}
	return c.Buffer()
}

func (e *CheckpointEncoder) encodeOrderEntries() []byte {
	entries := mergeRuns(e.runs, e.nextOrderEntry)
	if len(entries) == 0 {
		return nil
	}
	e.nextOrderEntry = entries[len(entries)-1].getSuccessor()
	return e.order.appendEntries(entries, e.position)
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
	c.Tag(tagPageEntries)
	for end := min(e.entries.Len(), e.nextEntry+summaryRecordLength); e.nextEntry < end; e.nextEntry++ {
		e.entries.GetElement(uint32(e.nextEntry)).Code(&c)
	}
	return c.Buffer()
}

// modifiedRecords decodes a result of encodeModifiedRecords into store.
type modifiedRecords struct {
	store *recordStore // If it is nil, only span is decoded.
	span  uint64
}

// Code implements codec.Value, only for decoding.
func (m *modifiedRecords) Code(c *codec.Codec) {
	c.Tag(tagModifiedRecords)
	if c.Varint(&m.span); m.store == nil {
		c.SkipRest()
	}
	coder := recordCoder{store: m.store}
	for c.Err() == nil && len(c.Buffer()) > 0 {
		var pageOffset uint8
		var recordMask uint32
		if c.Uint8(&pageOffset); pageOffset >= pagesPerSpan {
			c.Failf("page %d is outside a span of %d pages", pageOffset, pagesPerSpan)
		}
		codeUint32(c, &recordMask)
		coder.codeRecords(uint32(m.span*spanSize)+uint32(pageOffset)*recordsPerPage, recordMask, c)
	}
}
