package coldstore

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

// The values of bodyDecoder.slots. Higher ones count bodyDecoder.credits.
const (
	slotMissing = iota
	slotTransaction
	slotFirstCredit
)

// maxSegmentTransfers bounds the transfers of a segment, rounded up to packs. Each has a receipt.
const maxSegmentTransfers = maxSegmentReceipts + protocol.MaxBlockTransfers + protocol.MaxBlockCredits

// bodyDecoder returns the transfers of an object of blocks to their bodies.
type bodyDecoder struct {
	pack transferPack
	// The next group is indexed as transferOrder.transfers is. Unless needsBlocks, the transactions are nil and cost no allocation.
	slots        []uint32
	ids          []byte
	transactions []*protocol.Transaction

	credits        []protocol.OutboxEntry // In their stored order.
	bodyCredits    []protocol.OutboxEntry
	bodySignatures []protocol.Signature
	nextIndex      int // Of the first transfer of the next body.
	needsBlocks    bool
	remainingBytes int // Of decompressed frames.
}

// verifierPool recycles the memory of verifyBlocks.
var verifierPool = sync.Pool{New: func() any { return new(bodyDecoder) }}

// verifyBlocks succeeds exactly if decodeBlocks does.
func verifyBlocks(headers headerList, source *object) error {
	_, err := measureBlocks(headers, source)
	return err
}

// measureBlocks is verifyBlocks, and returns the size of the decompressed frames. It holds only one of them at a time.
func measureBlocks(headers headerList, source *object) (byteCount int, err error) {
	d := verifierPool.Get().(*bodyDecoder)
	defer verifierPool.Put(d)
	d.remainingBytes = maxObjectBytes
	_, err = d.decodeObject(headers, source)
	return maxObjectBytes - d.remainingBytes, err
}

// decodeBlocks returns the blocks of source, verified against its headers.
func decodeBlocks(headers headerList, source *object) ([]*protocol.Block, error) {
	blocks, err := (&bodyDecoder{needsBlocks: true, remainingBytes: maxUnverifiedBytes}).decodeObject(headers, source)
	if !errors.Is(err, errFramesTooLarge) {
		return blocks, err
	}
	byteCount, err := measureBlocks(headers, source)
	if err != nil {
		return nil, err
	}
	return (&bodyDecoder{needsBlocks: true, remainingBytes: byteCount}).decodeObject(headers, source)
}

// visitFrames is that of source, and counts the frames against remainingBytes.
func (d *bodyDecoder) visitFrames(source *object, begin, end, stride int, limit int64, visit func(frames [][]byte) error) error {
	return source.visitFrames(begin, end, stride, limit, func(frames [][]byte) error {
		for _, frame := range frames {
			if d.remainingBytes -= len(frame); d.remainingBytes < 0 {
				return errFramesTooLarge
			}
		}
		return visit(frames)
	})
}

func (d *bodyDecoder) decodeObject(headers headerList, source *object) (blocks []*protocol.Block, err error) {
	firstTransferFrame := getFirstTransferFrame(len(headers))
	if source.countFrames() < firstTransferFrame {
		return nil, fmt.Errorf("%w: it has %d frames, expected at least %d", errInvalid, source.countFrames(), firstTransferFrame)
	}
	transferCount, bodyCount, maxCount := 0, 0, (source.countFrames()-firstTransferFrame)/framesPerPack*packTransfers
	if maxCount > maxSegmentTransfers {
		return nil, fmt.Errorf("%w: it has packs for %d transfers, the limit is %d", errInvalid, maxCount, maxSegmentTransfers)
	}
	d.slots, d.credits, d.nextIndex = append(d.slots[:0], make([]uint32, maxCount)...), d.credits[:0], 0
	d.ids = slices.Grow(d.ids[:0], hashBytes*maxCount)[:hashBytes*maxCount]
	d.transactions = slices.Grow(d.transactions[:0], maxCount)[:maxCount]
	if err := d.visitFrames(source, firstTransferFrame, source.countFrames(), framesPerPack, maxReadBytes, func(frames [][]byte) error {
		err := d.addPack(frames)
		transferCount += len(d.pack.transfers)
		return err
	}); err != nil {
		return nil, err
	}
	err = d.visitFrames(source, firstPrefixFrame, firstTransferFrame, 1, maxPrefixFrameBytes, func(frames [][]byte) error {
		var prefixes prefixList
		if err := codec.Decode(frames[0], &prefixes); err != nil {
			return err
		}
		prefixes.toggleVoteHashes()
		for offset := range prefixes {
			if bodyCount == len(headers) || d.completeBody(&prefixes[offset]) != headers[bodyCount].BodyHash {
				return fmt.Errorf("%w: body %d of its segment does not match a header", errInvalid, bodyCount)
			} else if d.needsBlocks {
				blocks = append(blocks, &protocol.Block{Header: headers[bodyCount], Body: prefixes[offset].body})
			}
			bodyCount++
		}
		return nil
	})
	if err == nil && (bodyCount != len(headers) || transferCount != d.nextIndex) {
		err = fmt.Errorf("%w: it has %d bodies and %d transfers, expected %d and %d",
			errInvalid, bodyCount, transferCount, len(headers), d.nextIndex)
	}
	return blocks, err
}

func (d *bodyDecoder) addPack(frames [][]byte) error {
	if err := d.pack.decodeFrames(frames); err != nil {
		return err
	}
	for offset := range d.pack.transfers {
		stored := &d.pack.transfers[offset]
		if stored.index >= uint64(len(d.slots)) {
			return newOrdinalError(stored.index)
		}
		// A repeated index leaves another one missing, or makes the number of transfers exceed that of the bodies.
		if stored.hasFlag(shapeIsCredit) {
			d.slots[stored.index], d.credits = slotFirstCredit+uint32(len(d.credits)), append(d.credits, stored.getCredit())
		} else {
			d.slots[stored.index] = slotTransaction
			prefetch.Value(&d.ids[hashBytes*int(stored.index)])
		}
	}
	if d.needsBlocks {
		return d.addTransactions()
	}
	var ids [packTransfers]protocol.Hash
	digest.SumMessages(ids[:], d.pack.encodings)
	for offset, stored := range d.pack.transactions {
		copy32Bytes(d.ids[hashBytes*int(stored.index):], ids[offset][:])
	}
	return nil
}

func (d *bodyDecoder) addTransactions() error {
	transactions, err := d.pack.takeTransactions()
	for offset := 0; err == nil && offset < len(transactions); offset++ {
		index := int(d.pack.transactions[offset].index)
		d.transactions[index] = transactions[offset]
		copy32Bytes(d.ids[hashBytes*index:], transactions[offset].ID[:])
	}
	return err
}

// completeBody adds the next transfers to the body of prefix, and returns its hash, or zero if they are not of the expected kinds.
func (d *bodyDecoder) completeBody(prefix *bodyPrefix) (hash protocol.Hash) {
	body := &prefix.body
	if d.bodyCredits = d.bodyCredits[:0]; d.needsBlocks {
		d.bodyCredits, d.bodySignatures = nil, nil
	}
	var begin int
	for index, count := range prefix.counts {
		if begin, d.nextIndex = d.nextIndex, d.nextIndex+int(count); d.nextIndex > len(d.slots) {
			return hash
		}
		isSlice := index < len(body.Slices)
		for _, slot := range d.slots[begin:d.nextIndex] {
			if slot == slotMissing || isSlice != (slot >= slotFirstCredit) {
				return hash
			} else if isSlice {
				d.bodyCredits = append(d.bodyCredits, d.credits[slot-slotFirstCredit])
			}
		}
		if isSlice {
			body.Slices[index].Entries = slices.Clip(d.bodyCredits[len(d.bodyCredits)-int(count):])
		}
	}
	body.Transactions = slices.Clip(d.transactions[begin:d.nextIndex])
	d.bodySignatures = prefix.restoreCertificates(d.bodySignatures[:0])
	return body.ComputeHashFromIDs(d.ids[hashBytes*begin : hashBytes*d.nextIndex])
}
