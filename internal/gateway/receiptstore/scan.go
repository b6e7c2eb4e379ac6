package receiptstore

import (
	"fmt"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// storedBlock is the records of one block, or one chunk of anchors, whose height is zero.
type storedBlock struct {
	height    uint64
	position  store.Position
	record    *blockRecord // Nil for anchors.
	chunks    []*chunkRecord
	positions []store.Position // Of chunks.
}

// decodeEntries returns the index entries of the block's receipts, and passes the receipts to visit.
func (b *storedBlock) decodeEntries(visit func([]protocol.Receipt)) (entries []index.Entry, err error) {
	for chunkIndex, chunk := range b.chunks {
		receipts, err := chunk.decodeReceipts()
		if err != nil {
			return nil, fmt.Errorf("chunk at position %d: %w", b.positions[chunkIndex], err)
		}
		entries = appendIndexEntries(entries, b.positions[chunkIndex], receipts, b.height == anchorHeight)
		visit(receipts)
	}
	return entries, nil
}

// blockScanner assembles the records of the log into blocks. It skips a block that lacks a record.
type blockScanner struct {
	visitBlock func(*storedBlock) error

	block        storedBlock
	missingCount uint64 // The receipts of block that have not been read.
	// holes holds the positions without a valid record, and unusable also the other records of their blocks.
	holes, unusable store.RangeSet
}

func (s *blockScanner) newVisitor() store.Visitor {
	return store.Visitor{VisitRecord: s.visitRecord, VisitDamage: s.visitDamage}
}

func (s *blockScanner) visitDamage(damaged store.Range) error {
	s.holes = s.holes.AddRange(damaged.Begin, damaged.End)
	if s.missingCount > 0 {
		damaged.Begin, s.missingCount = s.block.position, 0
	}
	s.unusable = s.unusable.AddRange(damaged.Begin, damaged.End)
	return nil
}

func (s *blockScanner) visitRecord(position store.Position, record []byte) error {
	chunk, block := new(chunkRecord), new(blockRecord)
	switch {
	case codec.Decode(record, chunk) != nil:
		if err := codec.Decode(record, block); err != nil {
			return fmt.Errorf("record at position %d is neither a chunk nor a block: %w", position, err)
		}
		s.block, s.missingCount = storedBlock{height: block.height, position: position, record: block}, block.countReceipts()
	case chunk.height == anchorHeight:
		return s.visitBlock(&storedBlock{position: position, chunks: []*chunkRecord{chunk}, positions: []store.Position{position}})
	case s.missingCount == 0 || chunk.blockPosition != s.block.position:
		s.unusable = s.unusable.AddRange(chunk.blockPosition, position+1)
		return nil
	default:
		s.block.chunks, s.block.positions = append(s.block.chunks, chunk), append(s.block.positions, position)
		s.missingCount -= uint64(len(chunk.receipts))
	}
	if s.missingCount > 0 {
		return nil
	}
	return s.visitBlock(&s.block)
}
