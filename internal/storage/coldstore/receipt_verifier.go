package coldstore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// receiptVerifier completes and hashes the entries of an object, one frame at a time.
type receiptVerifier struct {
	blocks    []*protocol.Block
	transfers []transferList
	leaves    [][]protocol.Hash // By block.
	indexes   *indexBuilder

	frame    entryFrame
	linked   []*storedEntry
	encoding []byte
}

// verifyReceipts checks the entries of an object against the trusted blocks of its segment, and its indexes against the entries.
func verifyReceipts(blocks []*protocol.Block, heights segment, source *object) error {
	v := &receiptVerifier{blocks: blocks, indexes: newIndexBuilder(blocks)}
	var receiptCount uint64
	for _, block := range blocks {
		v.transfers = append(v.transfers, listTransfers(&block.Body))
		v.leaves = append(v.leaves, make([]protocol.Hash, block.Header.Receipts.Size))
		receiptCount += block.Header.Receipts.Size
	}
	indexFrames, err := source.readFrames(0, getFirstEntryFrame(heights))
	if err != nil {
		return err
	}
	if err := source.visitFrames(len(indexFrames), 1, func(frames [][]byte) error { return v.addFrame(frames[0]) }); err != nil {
		return err
	}
	if v.indexes.entryCount != receiptCount {
		return fmt.Errorf("%w: it has %d entries, expected %d", errInvalid, v.indexes.entryCount, receiptCount)
	}
	expectedFrames := v.indexes.encodeFrames(v.leaves, func(offset int, tree protocol.Tree) {
		if header := &blocks[offset].Header; tree != header.Receipts {
			err = fmt.Errorf("%w: the receipts at height %d do not match their header", errInvalid, header.Height)
		}
	})
	if err == nil && !slices.EqualFunc(expectedFrames, indexFrames, bytes.Equal) {
		err = fmt.Errorf("%w: its indexes do not match its receipts", errInvalid)
	}
	return err
}

func (v *receiptVerifier) addFrame(encoded []byte) error {
	if err := codec.Decode(encoded, &v.frame); err != nil {
		return err
	}
	if len(v.frame) == 0 || v.indexes.entryCount%frameEntries != 0 {
		return fmt.Errorf("%w: a frame of entries is empty, or follows one that is not full", errInvalid)
	}
	v.linked = v.linked[:0]
	for index := range v.frame {
		stored := &v.frame[index]
		if stored.blockOffset >= uint64(len(v.blocks)) || stored.index >= uint64(len(v.leaves[stored.blockOffset])) {
			return fmt.Errorf("%w: block %d of the segment has no receipt %d", errInvalid, stored.blockOffset, stored.index)
		}
		if stored.receipt.Time = v.indexes.directory.blockTimes[stored.blockOffset]; stored.flags&isLinked != 0 {
			v.linked = append(v.linked, stored)
		}
	}
	if err := v.completeLinked(); err != nil {
		return err
	}
	var previous *protocol.Receipt
	var previousHash protocol.Hash
	for index := range v.frame {
		stored, receipt := &v.frame[index], &v.frame[index].receipt
		if stored.flags&isLinked != 0 {
			previous = nil
		} else if err := stored.completeUnlinked(receipt, previous, &previousHash); err != nil {
			return err
		} else {
			v.encoding = receipt.AppendEncoding(v.encoding[:0])
			previous, previousHash = receipt, sha256.Sum256(v.encoding)
			v.leaves[stored.blockOffset][stored.index] = previousHash
		}
		isOrdered := v.indexes.entryCount == 0 || compareKeys(v.indexes.lastKey, getKey(receipt)) < 0
		if !isOrdered || stored.accountPrefix != getAccountPrefix(&receipt.Account) {
			return fmt.Errorf("%w: entry %d is out of order", errInvalid, v.indexes.entryCount)
		}
		v.indexes.addEntry(stored, receipt)
	}
	return nil
}

// completeLinked completes the frame's linked entries in place. None depends on another, so it hashes them together.
func (v *receiptVerifier) completeLinked() error {
	for _, stored := range v.linked {
		transfers := &v.transfers[stored.blockOffset]
		if index := stored.transferIndex - uint64(len(transfers.credits)); index < uint64(len(transfers.transactions)) {
			prefetch.Value(transfers.transactions[index])
		}
	}
	for _, stored := range v.linked {
		if err := stored.completeLinked(&stored.receipt, &v.transfers[stored.blockOffset]); err != nil {
			return err
		}
	}
	var hashes [frameEntries]protocol.Hash
	protocol.HashMessages(hashes[:len(v.linked)], func(output []byte, index int) []byte {
		return v.linked[index].receipt.AppendEncoding(output)
	})
	for index, stored := range v.linked {
		v.leaves[stored.blockOffset][stored.index] = hashes[index]
	}
	return nil
}
