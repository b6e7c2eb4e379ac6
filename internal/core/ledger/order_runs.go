package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	orderBlockLength  = 128
	encodedEntryBytes = 12
	// orderRecordLength is the number of entries in one record of a checkpoint.
	orderRecordLength = 128 * orderBlockLength
)

// orderRun is a sorted set of entries. Each method visits the entries from pivot on, inclusive, until visitEntry returns false.
type orderRun interface {
	Ascend(pivot orderEntry, visitEntry func(orderEntry) bool)
	Descend(pivot orderEntry, visitEntry func(orderEntry) bool)
}

// sliceRun is an orderRun in memory.
type sliceRun []orderEntry

// countBefore returns the number of entries before pivot. It searches outwards from where evenly distributed hashes put it.
func (r sliceRun) countBefore(pivot orderEntry) int {
	estimate, _ := bits.Mul64(pivot.getPrefix(), uint64(len(r)))
	for distance := 256; ; distance *= 4 {
		begin, end := max(0, int(estimate)-distance), min(len(r), int(estimate)+distance)
		if (begin == 0 || r[begin].isBefore(pivot)) && (end == len(r) || !r[end].isBefore(pivot)) {
			return begin + sort.Search(end-begin, func(offset int) bool { return !r[begin+offset].isBefore(pivot) })
		}
	}
}

func (r sliceRun) Ascend(pivot orderEntry, visitEntry func(orderEntry) bool) {
	for position := r.countBefore(pivot); position < len(r) && visitEntry(r[position]); {
		position++
	}
}

func (r sliceRun) Descend(pivot orderEntry, visitEntry func(orderEntry) bool) {
	for position := r.countBefore(pivot.getSuccessor()) - 1; position >= 0 && visitEntry(r[position]); {
		position--
	}
}

// orderBlock locates at most orderBlockLength consecutive entries in a checkpoint.
type orderBlock struct {
	position             uint64
	entryCount, checksum uint32
}

// storedRun is an orderRun in a checkpoint.
type storedRun struct {
	storage      Storage
	blocks       []orderBlock
	firstEntries sliceRun // Of each block.
}

func (e orderEntry) appendEncoding(output []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(output, e.getPrefix()), e.index)
}

func decodeOrderEntry(encoded []byte) orderEntry {
	return orderEntry{binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint32(encoded[4:]), binary.BigEndian.Uint32(encoded[8:])}
}

// appendEntries returns the record that extends the run by entries if it is stored at position.
func (r *storedRun) appendEntries(entries []orderEntry, position uint64) []byte {
	record := tagOrderEntries.AppendEncoding(make([]byte, 0, (len(entries)+1)*encodedEntryBytes))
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

// Code implements codec.Value. It codes the locations of the blocks.
func (r *storedRun) Code(c *codec.Codec) {
	const maxBlockCount = maxChunkCount * spanSize / orderBlockLength
	c.Tag(tagOrderBlocks)
	codec.List(c, &r.blocks, maxBlockCount, func(block *orderBlock, c *codec.Codec) {
		c.Varint(&block.position)
		codeUint32(c, &block.entryCount, &block.checksum)
	})
	codec.List(c, (*[]orderEntry)(&r.firstEntries), maxBlockCount, func(entry *orderEntry, c *codec.Codec) {
		codeUint32(c, &entry.prefixHigh, &entry.prefixLow, &entry.index)
	})
}

var orderBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// readBlock returns the content of a block in *buffer.
func (r *storedRun) readBlock(blockIndex int, buffer *[]byte) ([]byte, error) {
	block := r.blocks[blockIndex]
	byteCount := int(block.entryCount * encodedEntryBytes)
	*buffer = slices.Grow((*buffer)[:0], byteCount)
	encoded := (*buffer)[:byteCount]
	if _, err := r.storage.ReadAt(encoded, int64(block.position)); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(encoded) != block.checksum {
		return nil, fmt.Errorf("%w: the address order at position %d has a wrong checksum", ErrInvalidSnapshot, block.position)
	}
	return encoded, nil
}

// visitEntries visits the entries after the last one before pivot if step is 1, and the others in reverse if step is -1.
func (r *storedRun) visitEntries(pivot orderEntry, step int, visitEntry func(orderEntry) bool) {
	buffer := orderBufferPool.Get().(*[]byte)
	defer orderBufferPool.Put(buffer)
	for blockIndex := max(0, r.firstEntries.countBefore(pivot)-1); blockIndex >= 0 && blockIndex < len(r.blocks); blockIndex += step {
		encoded, err := r.readBlock(blockIndex, buffer)
		abortOnError(r.storage, err)
		count := len(encoded) / encodedEntryBytes
		position := sort.Search(count, func(index int) bool { return !decodeOrderEntry(encoded[index*encodedEntryBytes:]).isBefore(pivot) })
		for position += min(0, step); position >= 0 && position < count; position += step {
			if !visitEntry(decodeOrderEntry(encoded[position*encodedEntryBytes:])) {
				return
			}
		}
	}
}

func (r *storedRun) Ascend(pivot orderEntry, visitEntry func(orderEntry) bool) {
	r.visitEntries(pivot, 1, visitEntry)
}

func (r *storedRun) Descend(pivot orderEntry, visitEntry func(orderEntry) bool) {
	r.visitEntries(pivot.getSuccessor(), -1, visitEntry)
}

// mergeRuns returns the first orderRecordLength entries of runs from pivot on.
func mergeRuns(runs []frozenRun, pivot orderEntry) (merged []orderEntry) {
	for _, run := range runs {
		previous := merged
		merged = make([]orderEntry, 0, orderRecordLength+len(previous))
		run.Ascend(pivot, func(entry orderEntry) bool {
			for ; len(previous) > 0 && previous[0].isBefore(entry); previous = previous[1:] {
				merged = append(merged, previous[0])
			}
			merged = append(merged, entry)
			return len(merged) < orderRecordLength
		})
		merged = append(merged, previous...)
		merged = merged[:min(len(merged), orderRecordLength)]
	}
	return merged
}
