package ledger

import (
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Upper bounds on the encoding of one record in a chunk, of one range of unused nonces, and of protocol.Controls.
const (
	maxRecordBytes     = 244
	maxNonceRangeBytes = 6
	maxControlsBytes   = 43 + protocol.MaxQuorumKeys*len(protocol.PublicKey{})
)

// typicalRecordBytes is the buffer space per record in a chunk. It fits an account without rotated keys or unused nonces.
const typicalRecordBytes = 160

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
	return s.encodeAccounts(&s.listChunks()[index], (*spanCopy).encodeRecords)
}

// encodeAccounts returns the encoding of a chunk. It calls encodeRecords for each page that the chunk overlaps.
func (s *Snapshot) encodeAccounts(descriptor *chunkDescriptor, encodeRecords func(*spanCopy, uint32, uint32, *codec.Codec)) []byte {
	records := s.copySpan(descriptor.firstIndex/spanSize, copyAllPages)
	defer spanPool.Put(records)
	return records.encodeChunk(descriptor, encodeRecords)
}

func (c *spanCopy) encodeChunk(descriptor *chunkDescriptor, encodeRecords func(*spanCopy, uint32, uint32, *codec.Codec)) []byte {
	var output codec.Codec
	output.Reset(make([]byte, 0, typicalRecordBytes<<descriptor.level))
	output.ExtensibleTag(tagChunk, c.IsBlinded)
	begin, count := uint32(descriptor.firstIndex%spanSize), uint32(1)<<descriptor.level
	for index := begin; index < begin+count; index += recordstore.RecordsPerPage {
		encodeRecords(c, index-index%recordstore.RecordsPerPage, (1<<min(count,
			recordstore.RecordsPerPage)-1)<<(index%recordstore.RecordsPerPage), &output)
	}
	return output.Buffer()
}

func (s *Snapshot) listChunks() []chunkDescriptor {
	s.describeOnce.Do(func() {
		for span := 0; s.selected == nil && span*spanSize < s.size; span++ {
			s.describeSpan(span)
		}
	})
	return s.chunks
}

// describeSpan appends the chunks of span. It hashes records only if the span is not one chunk.
func (s *Snapshot) describeSpan(span int) {
	records := s.copySpan(span, copyLargePages)
	if selectChunkLevel(&records.Store, 0) < checkpointio.MaxChunkLevel {
		spanPool.Put(records)
		records = s.copySpan(span, copyAllPages)
	}
	defer spanPool.Put(records)
	for index := 0; index < records.Size; {
		descriptor := chunkDescriptor{level: selectChunkLevel(&records.Store, index), firstIndex: records.FirstLeaf + index}
		if descriptor.level == checkpointio.MaxChunkLevel {
			descriptor.root = s.spanRoots[span]
		} else {
			leaves := make([]protocol.Hash, 1<<descriptor.level)
			records.HashRange(leaves, index)
			descriptor.root = protocol.NewTree(leaves).Root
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
		if firstIndex%(1<<level) == 0 && end <= records.Size && estimateChunkBytes(records, firstIndex, end) < MaxChunkBytes {
			return level
		}
	}
	return 0
}

func estimateChunkBytes(records *recordstore.Store, firstIndex, end int) int {
	byteCount := (end - firstIndex) * maxRecordBytes
	for index := firstIndex; index < end; index++ {
		extended := records.ReadExtension(uint32(index))
		byteCount += extended.UnusedNonces.CountRanges() * maxNonceRangeBytes
		if extended.Controls != nil {
			byteCount += maxControlsBytes
		}
	}
	return byteCount
}
