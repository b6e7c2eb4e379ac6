package pagestore

import (
	"math"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Upper bounds on the encoding of a record without unused nonces and controls, of one range of those nonces, and of protocol.Controls.
const (
	maxRecordBytes     = 244
	maxNonceRangeBytes = 6
	maxControlsBytes   = 43 + protocol.MaxQuorumKeys*len(protocol.PublicKey{})
)

// maxAttachmentPrefixBytes bounds the tag and the length that precede an attachment.
const maxAttachmentPrefixBytes = 7

// typicalRecordBytes fits a record without rotated keys or unused nonces.
const typicalRecordBytes = 168

// EstimateBytes returns an upper bound on the encoding of the records from begin up to end. It reads only their extensions.
func EstimateBytes(records *recordstore.Store, begin, end int) int {
	const pageLength = recordstore.RecordsPerPage
	byteCount := (end - begin) * maxRecordBytes
	for index := begin; index < end; index++ {
		extensions := records.Extensions[index/pageLength]
		if extensions == nil {
			index |= pageLength - 1
		} else if extended := extensions[index%pageLength]; extended != nil {
			if len(extended.Attachment) > 0 {
				byteCount += maxAttachmentPrefixBytes + len(extended.Attachment)
			}
			if byteCount += extended.UnusedNonces.CountRanges() * maxNonceRangeBytes; extended.Controls != nil {
				byteCount += maxControlsBytes
			}
		}
	}
	return byteCount
}

// Encoder writes the extents of one record of a checkpoint.
type Encoder struct {
	Output  codec.Codec
	Entries []Entry // Their positions are relative to Output.
	coder   recordstore.Coder
}

// Reset overwrites Output, and makes room for about recordCount of records.
func (e *Encoder) Reset(records *recordstore.Store, hasBlinds bool, recordCount int) {
	e.Output.Reset(slices.Grow(e.Output.Buffer()[:0], 512+typicalRecordBytes*recordCount))
	e.Entries, e.coder = e.Entries[:0], recordstore.Coder{Store: records, HasBlinds: hasBlinds}
}

// EncodeExtent appends the records in recordMask of the page that starts at firstIndex.
func (e *Encoder) EncodeExtent(firstIndex int, recordMask uint32) {
	records, offset := e.coder.Store, len(e.Output.Buffer())
	e.coder.CodeRecords(uint32(firstIndex), recordMask, &e.Output)
	entry := e.newEntry(offset, firstIndex, recordMask)
	for ; recordMask != 0 && records.Extensions[firstIndex/recordstore.RecordsPerPage] != nil; recordMask &= recordMask - 1 {
		index := firstIndex + bits.TrailingZeros32(recordMask)
		entry.HasLargeRecord = entry.HasLargeRecord || EstimateBytes(records, index, index+1) > maxRecordBytes
	}
	e.Entries = append(e.Entries, entry)
}

// EncodePartialExtent is EncodeExtent for records without an extension, whose key hashes and link hashes an earlier extent holds.
func (e *Encoder) EncodePartialExtent(firstIndex int, recordMask uint32) {
	offset := len(e.Output.Buffer())
	e.Output.Reset(e.coder.Store.AppendPartialRecords(e.Output.Buffer(), uint32(firstIndex), recordMask))
	entry := e.newEntry(offset, firstIndex, recordMask)
	entry.size |= partialFlag
	e.Entries = append(e.Entries, entry)
}

// newEntry returns the entry of Output from offset on.
func (e *Encoder) newEntry(offset, firstIndex int, recordMask uint32) Entry {
	return Entry{
		Extent:    Extent{Position: uint64(offset), size: uint32(len(e.Output.Buffer()) - offset), RecordMask: recordMask},
		PageIndex: uint32((e.coder.Store.FirstLeaf + firstIndex) / recordstore.RecordsPerPage),
	}
}

// EncodeRange appends the records from begin up to end, as one extent for each page.
func (e *Encoder) EncodeRange(begin, end int) {
	const pageLength = recordstore.RecordsPerPage
	for begin < end {
		offset := begin % pageLength
		count := min(end-begin, pageLength-offset)
		e.EncodeExtent(begin-offset, uint32(math.MaxUint32)>>(pageLength-count)<<offset)
		begin += count
	}
}
