package ledger

import (
	"encoding/binary"
	"math/bits"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// summaryRecordLength is the number of page entries or prefixes in one record.
const summaryRecordLength = 1 << 14

// partialPageFlag is added to the offset of a page in its span if its modified records are partial, since version 2 of their format.
const partialPageFlag = accounts.PagesPerSpan

// CheckpointEncoder yields the records of a snapshot or of an increment while its State executes further blocks.
// It must be released, and is not safe for concurrent use.
type CheckpointEncoder struct {
	snapshot *Snapshot
	// stages holds the remaining kinds of records. Each returns its next record, or nil after the last.
	stages                    []func() []byte
	position, summaryPosition uint64

	records     pagestore.Encoder
	nextChunk   int
	nextPage    int // The position in the view's pages of the first one that an increment has not encoded.
	keySegments recentkeys.Queue

	// entries ascends by page. It has one for each element of pageRoots, and more for a page that is split among chunks.
	entries             paged.Array[pagestore.Entry]
	pageRoots           []commitment.Roots
	nextEntry, nextRoot int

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
	e := &CheckpointEncoder{snapshot: s.Snapshot(), keySegments: s.committedKeys, runs: s.accounts.FreezeOrder()}
	e.stages, e.pageRoots = append(e.stages, encodeOnce(e.snapshot.EncodeManifest), e.encodeChunk), e.snapshot.view.Roots
	e.addOrderAndSummaryStages()
	return e
}

// EncodeIncrement returns the records that advance the indexed checkpoint of table, at whose version changes started, to Committed.
func (s *State) EncodeIncrement(table *PageTable, changes *ChangeSet) *CheckpointEncoder {
	view := s.accounts.NewIncrementView(table, changes.records)
	e := &CheckpointEncoder{snapshot: s.newSnapshot(view), pageRoots: view.Roots, previousSize: changes.records.GetInitialSize()}
	for _, segment := range s.committedKeys {
		if !changes.keySegments[segment.Hash] {
			e.keySegments = append(e.keySegments, segment)
		}
	}
	e.stages = append(e.stages, encodeOnce(e.snapshot.EncodeManifest), e.encodeModifiedRecords)
	e.addSummaryStages(e.encodePrefixes)
	return e
}

func (e *CheckpointEncoder) addOrderAndSummaryStages() {
	e.order, e.stages = new(addressorder.StoredRun), append(e.stages, e.encodeOrderEntries)
	e.addSummaryStages(encodeOnce(func() []byte { return codec.Encode(e.order) }))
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

// EncodeRecord returns the next record, whose first byte the caller must store at position, or nil after the last. The next call
// can overwrite it.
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
	e.snapshot.encodeAccounts(&chunks[e.nextChunk], &e.records)
	e.nextChunk++
	return e.takeRecords()
}

// takeRecords returns the output of records, and keeps its entries.
func (e *CheckpointEncoder) takeRecords() []byte {
	count := e.entries.Len()
	e.entries.Resize(count + len(e.records.Entries))
	for offset, entry := range e.records.Entries {
		entry.Position += e.position
		*e.entries.GetElement(uint32(count + offset)) = entry
	}
	return e.records.Output.Buffer()
}

// encodeModifiedRecords returns the input of modifiedRecords for the remaining pages of one span, or for MaxChunkBytes of them.
func (e *CheckpointEncoder) encodeModifiedRecords() []byte {
	view := e.snapshot.view
	if e.nextPage == len(view.Pages) {
		return nil
	}
	span, pages, recordCount := uint64(view.Pages[e.nextPage]/accounts.PagesPerSpan), view.Pages[e.nextPage:], 0
	for position, pageIndex := range pages {
		if uint64(pageIndex/accounts.PagesPerSpan) != span {
			pages = pages[:position]
			break
		}
		recordCount += bits.OnesCount32(view.GetRecordMask(pageIndex))
	}
	view.VisitSpan(int(span), accounts.CopyRecords, func(records *recordstore.Store) {
		e.records.Reset(records, true, recordCount)
		c := &e.records.Output
		c.ExtensibleTag(checkpointio.TagModifiedRecords, view.Layout == protocol.LayoutSplit)
		for c.Varint(&span); len(pages) > 0 && len(c.Buffer()) < MaxChunkBytes; pages, e.nextPage = pages[1:], e.nextPage+1 {
			pageOffset, recordMask := uint8(pages[0]%accounts.PagesPerSpan), view.GetRecordMask(pages[0])
			firstIndex := int(pageOffset) * pageLength
			if view.CanBePartial(pages[0]) && !records.HasExtensions(uint32(firstIndex), recordMask) {
				c.Reset(binary.BigEndian.AppendUint32(append(c.Buffer(), pageOffset|partialPageFlag), recordMask))
				e.records.EncodePartialExtent(firstIndex, recordMask)
			} else {
				c.Reset(binary.BigEndian.AppendUint32(append(c.Buffer(), pageOffset), recordMask))
				e.records.EncodeExtent(firstIndex, recordMask)
			}
			begin := int(pages[0]) * pageLength
			if firstCreated, end := max(begin, e.previousSize), min(begin+pageLength, view.Size); firstCreated < end {
				e.prefixes = append(e.prefixes, make([]uint64, end-firstCreated)...)
				records.ComputePrefixes(e.prefixes[firstCreated-e.previousSize:], firstCreated%spanSize)
			}
		}
	})
	return e.takeRecords()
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
	const maxEntryBytes = 88
	count := min(e.entries.Len()-e.nextEntry, summaryRecordLength)
	if count == 0 {
		return nil
	}
	var c codec.Codec
	c.Reset(make([]byte, 0, (count+1)*maxEntryBytes))
	coder := pagestore.EntryCoder{IsRelative: e.Version().Layout == protocol.LayoutSplit}
	c.VersionedTag(checkpointio.TagPageEntries, coder.IsRelative, coder.IsRelative)
	for end := e.nextEntry + count; e.nextEntry < end; e.nextEntry++ {
		entry := e.entries.GetElement(uint32(e.nextEntry))
		if e.nextEntry > 0 && e.entries.GetElement(uint32(e.nextEntry-1)).PageIndex != entry.PageIndex {
			e.nextRoot++
		}
		c.Reset(coder.AppendEntry(c.Buffer(), entry, &e.pageRoots[e.nextRoot]))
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
	c.ExtensibleTag(checkpointio.TagModifiedRecords, false)
	if c.Varint(&m.span); m.store == nil {
		c.SkipRest()
	}
	coder := recordstore.Coder{Store: m.store, HasBlinds: true}
	for c.Err() == nil && len(c.Buffer()) > 0 {
		var pageOffset uint8
		var recordMask uint32
		c.Uint8(&pageOffset)
		checkpointio.CodeUint32(c, &recordMask)
		if firstIndex := uint32(m.span*spanSize) + uint32(pageOffset&^partialPageFlag)*pageLength; pageOffset&partialPageFlag == 0 {
			coder.CodeRecords(firstIndex, recordMask, c)
		} else if rest, err := m.store.DecodePartialRecords(c.Buffer(), firstIndex, recordMask); err != nil {
			c.Failf("%w", err)
		} else {
			c.Alias(new([]byte), len(c.Buffer())-len(rest))
		}
	}
}
