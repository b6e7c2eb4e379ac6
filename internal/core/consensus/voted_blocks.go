package consensus

import (
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// A rewrite of the vote log keeps the newest blocks up to both bounds, and always the newest one. They are those that a
	// gateway may still lack.
	maxRetainedBlocks     = viewWindow
	maxRetainedBlockBytes = 16 << 20
	// rewriteRatio is the number of bytes appended per byte of the retained blocks, which the next rewrite copies.
	rewriteRatio = 8
)

// retainedBlocks holds the encodings of the newest blocks in the vote log, oldest first.
type retainedBlocks struct {
	records   [][]byte
	byteCount int
}

func (b *retainedBlocks) addRecords(records ...[]byte) {
	for _, added := range records {
		b.records, b.byteCount = append(b.records, added), b.byteCount+len(added)
		for len(b.records) > maxRetainedBlocks || (len(b.records) > 1 && b.byteCount > maxRetainedBlockBytes) {
			b.byteCount -= len(b.records[0])
			b.records = slices.Delete(b.records, 0, 1)
		}
	}
}

// addBlock makes block, which may be nil, durable together with the next vote. Only a block whose parent this process
// has logged is of use after a power loss without a sync of the application's blocks.
func (l *voteLog) addBlock(hash protocol.Hash, block *protocol.Block) {
	if block == nil || block.Header.ParentHash != l.newestBlockHash {
		l.needsBlockSync = true
	}
	if block != nil {
		l.blocks, l.newestBlockHash = append(l.blocks, block), hash
	}
}

func encodeBlocks(blocks []*protocol.Block) (records [][]byte) {
	for _, block := range blocks {
		capacity := 1024
		for _, transaction := range block.Body.Transactions {
			capacity += len(transaction.Bytes())
		}
		records = append(records, codec.Append(make([]byte, 0, capacity), block))
	}
	return records
}

// TakeVotedBlocks returns, once, the blocks that the vote log held at the start, oldest first. The application may have lost
// them. It must store those that extend its chain before the first Tick, and the others when it has their parents.
func (e *Engine) TakeVotedBlocks() (blocks []*protocol.Block) {
	blocks, e.log.loadedBlocks = e.log.loadedBlocks, nil
	return blocks
}
