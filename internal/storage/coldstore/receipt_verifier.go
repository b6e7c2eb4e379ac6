package coldstore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// receiptVerifier completes and hashes the entries of an object, one pack at a time.
type receiptVerifier struct {
	order   *transferOrder
	leaves  [][]protocol.Hash // By block.
	indexes *indexBuilder

	pack          entryPack
	receipts      [packEntries]protocol.Receipt // Of pack.
	firstReceipts []*protocol.Receipt           // Those that do not continue a run.
	encoding      []byte
}

// verifyReceipts checks the entries of an object against the trusted blocks of its segment, and its indexes against the entries.
func verifyReceipts(blocks []*protocol.Block, heights segment, source *object) (*bucketDigests, error) {
	v := &receiptVerifier{order: sortTransfers(blocks), indexes: newIndexBuilder(blocks)}
	var receiptCount uint64
	for _, block := range blocks {
		v.leaves = append(v.leaves, make([]protocol.Hash, block.Header.Receipts.Size))
		receiptCount += block.Header.Receipts.Size
	}
	indexFrames, err := source.readFrames(0, getFirstEntryFrame(heights))
	if err != nil {
		return nil, err
	}
	if err := source.visitFrames(len(indexFrames), source.countFrames(), framesPerPack, maxReadBytes, v.addPack); err != nil {
		return nil, err
	}
	if v.indexes.entryCount != receiptCount {
		return nil, fmt.Errorf("%w: it has %d entries, expected %d", errInvalid, v.indexes.entryCount, receiptCount)
	}
	expectedFrames := v.indexes.encodeFrames(v.leaves, func(offset int, tree protocol.Tree) {
		if header := &blocks[offset].Header; tree != header.Receipts {
			err = fmt.Errorf("%w: the receipts at height %d do not match their header", errInvalid, header.Height)
		}
	})
	if err == nil && !slices.EqualFunc(expectedFrames, indexFrames, bytes.Equal) {
		err = fmt.Errorf("%w: its indexes do not match its receipts", errInvalid)
	}
	return computeBucketDigests(indexFrames[firstBucketFrame:firstTreeFrame]), err
}

func (v *receiptVerifier) addPack(frames [][]byte) error {
	if err := decodePack(frames, v.pack.codePack); err != nil {
		return err
	}
	if v.indexes.entryCount%packEntries != 0 {
		return fmt.Errorf("%w: a pack of entries follows one that is not full", errInvalid)
	}
	if err := v.completeReceipts(); err != nil {
		return err
	}
	// The first entries of the runs do not depend on each other, so they are hashed together.
	var buffer [packEntries]protocol.Hash
	var hash protocol.Hash
	firstHashes := buffer[:len(v.firstReceipts)]
	protocol.HashMessages(firstHashes, func(output []byte, index int) []byte { return v.firstReceipts[index].AppendEncoding(output) })
	for index := range v.pack {
		stored, receipt := &v.pack[index], &v.receipts[index]
		if stored.flags&continuesRun == 0 {
			hash, firstHashes = firstHashes[0], firstHashes[1:]
		} else {
			receipt.PreviousHash = hash
			v.encoding = receipt.AppendEncoding(v.encoding[:0])
			hash = sha256.Sum256(v.encoding)
		}
		if v.indexes.entryCount > 0 && compareKeys(v.indexes.lastKey, getKey(receipt)) >= 0 {
			return fmt.Errorf("%w: entry %d is out of order", errInvalid, v.indexes.entryCount)
		}
		v.leaves[stored.blockOffset][stored.index] = hash
		v.indexes.addEntry(stored, receipt)
	}
	return nil
}

// completeReceipts sets receipts and firstReceipts.
func (v *receiptVerifier) completeReceipts() (err error) {
	var transfers [packEntries]transfer
	for index := range v.pack {
		stored := &v.pack[index]
		if stored.blockOffset >= uint64(len(v.leaves)) || stored.index >= uint64(len(v.leaves[stored.blockOffset])) {
			return fmt.Errorf("%w: block %d of the segment has no receipt %d", errInvalid, stored.blockOffset, stored.index)
		} else if stored.flags&isLinked == 0 {
			continue
		}
		if transfers[index], err = v.order.getTransfer(stored.transferOrdinal); err != nil {
			return err
		} else if sent := transfers[index].transaction; sent != nil {
			prefetch.Value(sent)
		}
	}
	v.firstReceipts = v.firstReceipts[:0]
	for index := 0; err == nil && index < len(v.pack); index++ {
		stored, receipt, previous := &v.pack[index], &v.receipts[index], &v.receipts[max(0, index-1)]
		err = stored.completeReceipt(receipt, v.indexes.directory.blockTimes[stored.blockOffset], transfers[index], &previous.Account)
		if stored.flags&continuesRun == 0 {
			v.firstReceipts = append(v.firstReceipts, receipt)
		}
	}
	return err
}
