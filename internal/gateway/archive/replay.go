package archive

import (
	"fmt"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol/codec"
)

// logReplayer indexes the blocks of the log. It skips a block whose last chunks were never written.
type logReplayer struct {
	archive      *Archive
	block        blockRecord
	position     store.Position // Of block.
	missingCount uint64         // The receipts of block that have not been read.
	entries      []index.Entry
}

func (r *logReplayer) replayRecord(position store.Position, record []byte) error {
	var chunk chunkRecord
	if codec.Decode(record, &chunk) == nil {
		receipts, err := chunk.decodeReceipts()
		if err != nil {
			return fmt.Errorf("chunk at position %d: %w", position, err)
		}
		r.entries = appendIndexEntries(r.entries, position, receipts)
		r.archive.keys.addKeys(receipts)
		r.missingCount -= uint64(len(chunk.receipts))
	} else if err := codec.Decode(record, &r.block); err == nil {
		r.position, r.entries, r.missingCount = position, nil, r.block.countReceipts()
	} else {
		return fmt.Errorf("record at position %d is neither a chunk nor a block: %w", position, err)
	}
	if r.missingCount == 0 {
		r.archive.publishBlock(r.block.height, r.position, r.entries)
	}
	return nil
}
