package addressorder

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	orderBlockLength  = 128
	encodedEntryBytes = 12
	// recordLength is the number of entries in one record of a checkpoint.
	recordLength = 128 * orderBlockLength
)

// Run is a sorted set of entries. Each method visits the entries from pivot on, inclusive, until visitEntry returns false.
type Run interface {
	Ascend(pivot Entry, visitEntry func(Entry) bool)
	Descend(pivot Entry, visitEntry func(Entry) bool)
}

// SliceRun is a Run in memory.
type SliceRun []Entry

// countBefore returns the number of entries before pivot. It searches outwards from where evenly distributed hashes put it.
func (r SliceRun) countBefore(pivot Entry) int {
	estimate, _ := bits.Mul64(pivot.GetPrefix(), uint64(len(r)))
	for distance := 256; ; distance *= 4 {
		begin, end := max(0, int(estimate)-distance), min(len(r), int(estimate)+distance)
		if (begin == 0 || r[begin].isBefore(pivot)) && (end == len(r) || !r[end].isBefore(pivot)) {
			return begin + sort.Search(end-begin, func(offset int) bool { return !r[begin+offset].isBefore(pivot) })
		}
	}
}

// Ascend implements Run.
func (r SliceRun) Ascend(pivot Entry, visitEntry func(Entry) bool) {
	for position := r.countBefore(pivot); position < len(r) && visitEntry(r[position]); {
		position++
	}
}

// Descend implements Run.
func (r SliceRun) Descend(pivot Entry, visitEntry func(Entry) bool) {
	for position := r.countBefore(pivot.GetSuccessor()) - 1; position >= 0 && visitEntry(r[position]); {
		position--
	}
}

// orderBlock locates at most orderBlockLength consecutive entries in a checkpoint.
type orderBlock struct {
	position             uint64
	entryCount, checksum uint32
}

// StoredRun is a Run in a checkpoint.
type StoredRun struct {
	Storage      checkpointio.Storage
	blocks       []orderBlock
	firstEntries SliceRun // Of each block.
}

func (e Entry) appendEncoding(output []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(output, e.GetPrefix()), e.Index)
}

func decodeOrderEntry(encoded []byte) Entry {
	return Entry{binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint32(encoded[4:]), binary.BigEndian.Uint32(encoded[8:])}
}

// AppendEntries returns the record that extends the run by entries if it is stored at position.
func (r *StoredRun) AppendEntries(entries []Entry, position uint64) []byte {
	record := checkpointio.TagOrderEntries.AppendEncoding(make([]byte, 0, (len(entries)+1)*encodedEntryBytes))
	for block := range slices.Chunk(entries, orderBlockLength) {
		offset := len(record)
		for _, entry := range block {
			record = entry.appendEncoding(record)
		}
		r.blocks = append(r.blocks, orderBlock{position + uint64(offset), uint32(len(block)), crc32.ChecksumIEEE(record[offset:])})
		r.firstEntries = append(r.firstEntries, block[0])
	}
	return record
}

// WriteEntries extends the run by entries, and stores them with writer.
func (r *StoredRun) WriteEntries(entries []Entry, writer checkpointio.RecordWriter) error {
	for batch := range slices.Chunk(entries, recordLength) {
		if err := writer.WriteRecord(r.AppendEntries(batch, writer.GetPosition())); err != nil {
			return err
		}
	}
	return nil
}

// CountEntries returns the number of entries.
func (r *StoredRun) CountEntries() (count int) {
	for _, block := range r.blocks {
		count += int(block.entryCount)
	}
	return count
}

// VerifyBlocks reads all entries, and verifies their checksums.
func (r *StoredRun) VerifyBlocks() (err error) {
	var buffer []byte
	for index := 0; index < len(r.blocks) && err == nil; index++ {
		_, err = r.readBlock(index, &buffer)
	}
	return err
}

// Code implements codec.Value. It codes the locations of the blocks.
func (r *StoredRun) Code(c *codec.Codec) {
	const maxBlockCount = 1 << 32 / orderBlockLength
	c.Tag(checkpointio.TagOrderBlocks)
	codec.List(c, &r.blocks, maxBlockCount, func(block *orderBlock, c *codec.Codec) {
		c.Varint(&block.position)
		checkpointio.CodeUint32(c, &block.entryCount, &block.checksum)
	})
	codec.List(c, (*[]Entry)(&r.firstEntries), maxBlockCount, func(entry *Entry, c *codec.Codec) {
		checkpointio.CodeUint32(c, &entry.prefixHigh, &entry.prefixLow, &entry.Index)
	})
	if len(r.blocks) != len(r.firstEntries) {
		c.Failf("address order has %d blocks and %d first entries", len(r.blocks), len(r.firstEntries))
	}
}

var orderBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// readBlock returns the content of a block in *buffer.
func (r *StoredRun) readBlock(blockIndex int, buffer *[]byte) ([]byte, error) {
	block := r.blocks[blockIndex]
	byteCount := int(block.entryCount * encodedEntryBytes)
	*buffer = slices.Grow((*buffer)[:0], byteCount)
	encoded := (*buffer)[:byteCount]
	if _, err := r.Storage.ReadAt(encoded, int64(block.position)); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(encoded) != block.checksum {
		return nil, fmt.Errorf("%w: the address order at position %d has a wrong checksum", checkpointio.ErrInvalidSnapshot, block.position)
	}
	return encoded, nil
}

// visitEntries visits the entries after the last one before pivot if step is 1, and the others in reverse if step is -1.
func (r *StoredRun) visitEntries(pivot Entry, step int, visitEntry func(Entry) bool) {
	buffer := orderBufferPool.Get().(*[]byte)
	defer orderBufferPool.Put(buffer)
	for blockIndex := max(0, r.firstEntries.countBefore(pivot)-1); blockIndex >= 0 && blockIndex < len(r.blocks); blockIndex += step {
		encoded, err := r.readBlock(blockIndex, buffer)
		checkpointio.AbortOnError(r.Storage, err)
		count := len(encoded) / encodedEntryBytes
		position := sort.Search(count, func(index int) bool { return !decodeOrderEntry(encoded[index*encodedEntryBytes:]).isBefore(pivot) })
		for position += min(0, step); position >= 0 && position < count; position += step {
			if !visitEntry(decodeOrderEntry(encoded[position*encodedEntryBytes:])) {
				return
			}
		}
	}
}

// Ascend implements Run.
func (r *StoredRun) Ascend(pivot Entry, visitEntry func(Entry) bool) {
	r.visitEntries(pivot, 1, visitEntry)
}

// Descend implements Run.
func (r *StoredRun) Descend(pivot Entry, visitEntry func(Entry) bool) {
	r.visitEntries(pivot.GetSuccessor(), -1, visitEntry)
}

// MergeRuns returns the first recordLength entries of runs from pivot on.
func MergeRuns(runs []FrozenRun, pivot Entry) (merged []Entry) {
	for _, run := range runs {
		previous := merged
		merged = make([]Entry, 0, recordLength+len(previous))
		run.Ascend(pivot, func(entry Entry) bool {
			for ; len(previous) > 0 && previous[0].isBefore(entry); previous = previous[1:] {
				merged = append(merged, previous[0])
			}
			merged = append(merged, entry)
			return len(merged) < recordLength
		})
		merged = append(merged, previous...)
		merged = merged[:min(len(merged), recordLength)]
	}
	return merged
}
