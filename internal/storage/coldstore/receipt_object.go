package coldstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/nalora/nalora/protocol"
)

type frameID struct {
	source *object
	number int
}

// receiptObject reads parts of one copy of a segment's receipts. Only proveEntries and verifyRun check them against the chain.
type receiptObject struct {
	*Reader
	source  *object
	heights segment
}

func (r *Reader) readReceipts(heights segment, read func(receiptObject) error) error {
	return r.archive.readSegment(r.ctx, r.archive.receipts, heights, func(source *object) error {
		return read(receiptObject{Reader: r, source: source, heights: heights})
	})
}

func (o receiptObject) readEntries(number int) ([]Entry, error) {
	id := frameID{source: o.source, number: number}
	if entries, isCached := o.archive.frames.Get(id); isCached {
		return entries, nil
	}
	var frame entryFrame
	err := o.source.decodeFrame(getFirstEntryFrame(o.heights)+number, &frame)
	if err == nil {
		o.archive.frames.Add(id, frame)
	}
	return frame, err
}

// findFrames returns the range of frames that can hold the entries of account from firstSequence on.
func (o receiptObject) findFrames(account protocol.Address, firstSequence uint64) (begin, end int, err error) {
	keys := o.source.frameKeys.Load()
	if keys == nil {
		keys = new(frameKeys)
		if err := o.source.decodeFrame(keysFrame, keys); err != nil {
			return 0, 0, err
		}
		o.source.frameKeys.Store(keys)
	}
	countFramesUpTo := func(sequence uint64) int {
		return sort.Search(len(*keys), func(index int) bool { return compareKeys((*keys)[index], entryKey{account, sequence}) > 0 })
	}
	return max(0, countFramesUpTo(firstSequence)-1), countFramesUpTo(math.MaxUint64), nil
}

// findNewest returns the newest entry of account that satisfies isMatch, or nil.
func (o receiptObject) findNewest(account protocol.Address, isMatch func(*protocol.Receipt) bool) (*Entry, error) {
	begin, end, err := o.findFrames(account, 0)
	for number := end - 1; err == nil && number >= begin; number-- {
		var entries []Entry
		entries, err = o.readEntries(number)
		for index := len(entries) - 1; err == nil && index >= 0; index-- {
			if receipt := entries[index].Receipt; entries[index].Height <= o.tipHeight && receipt.Account == account && isMatch(receipt) {
				return &entries[index], nil
			}
		}
	}
	return nil, err
}

// readRun returns the verified entries of account from firstSequence on, up to the one that satisfies isLast or the end of the segment.
func (o receiptObject) readRun(account protocol.Address, firstSequence uint64, isLast func(*protocol.Receipt) bool) (run []Entry, _ error) {
	begin, end, err := o.findFrames(account, firstSequence)
	if err != nil {
		return nil, err
	}
	for number := begin; number < end; number++ {
		entries, err := o.readEntries(number)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if entry.Height <= o.tipHeight && entry.Receipt.Account == account && entry.Receipt.Sequence >= firstSequence {
				if run = append(run, entry); isLast(entry.Receipt) {
					return run, o.verifyRun(run)
				}
			}
		}
	}
	return run, o.verifyRun(run)
}

// verifyRun proves the last entry, whose hash commits to the others.
func (o receiptObject) verifyRun(run []Entry) error {
	if len(run) == 0 {
		return nil
	}
	for index := 1; index < len(run); index++ {
		if run[index].Receipt.PreviousHash != run[index-1].hash {
			return fmt.Errorf("%w: entry %d does not follow its predecessor", errInvalid, run[index].Receipt.Sequence)
		}
	}
	_, _, err := o.proveEntries(run[len(run)-1:])
	return err
}

// findByHash returns an entry with hash that satisfies isMatch, or nil.
func (o receiptObject) findByHash(hash lookupHash, isMatch func(*protocol.Receipt) bool) (*Entry, error) {
	frames, err := o.source.readFrames(firstBucketFrame+hash.getBucket(), firstBucketFrame+hash.getBucket()+1)
	if err != nil {
		return nil, err
	}
	for records := frames[0]; err == nil && len(records) >= recordBytes; records = records[recordBytes:] {
		if !bytes.HasPrefix(records, hash[1:]) {
			continue
		}
		var entries []Entry
		entries, err = o.readEntries(int(binary.BigEndian.Uint16(records[suffixBytes:])))
		for index := 0; err == nil && index < len(entries); index++ {
			if entries[index].Height <= o.tipHeight && isMatch(entries[index].Receipt) {
				return &entries[index], nil
			}
		}
	}
	return nil, err
}

// proveEntries verifies entries of one block, and returns the size of its tree and the nodes that prove them.
func (o receiptObject) proveEntries(entries []Entry) (uint64, protocol.NodeReader, error) {
	height := entries[0].Height
	if height < o.heights.Begin || height >= o.heights.End {
		return 0, nil, fmt.Errorf("%w: it has an entry of height %d", errInvalid, height)
	}
	header, err := o.archive.readHeader(o.ctx, o.trusted, height)
	if err != nil {
		return 0, nil, err
	}
	var tree blockTree
	if err := o.source.decodeFrame(firstTreeFrame+int(height-o.heights.Begin), &tree); err != nil {
		return 0, nil, err
	}
	size := header.Receipts.Size
	if uint64(len(tree.frameNumbers)) != size || uint64(len(tree.groupRoots)) != size/groupReceipts ||
		slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Index >= size }) {
		return 0, nil, fmt.Errorf("%w: the receipt tree at height %d does not have %d leaves", errInvalid, height, size)
	}
	leavesByGroup := map[uint64][]protocol.Hash{}
	for _, entry := range append(slices.Clone(entries), Entry{Index: size}) { // The last group has no stored root.
		if group := entry.Index / groupReceipts; leavesByGroup[group] == nil {
			if leavesByGroup[group], err = o.readGroup(height, &tree, group); err != nil {
				return 0, nil, err
			}
		}
	}
	readNode := func(level uint8, index uint64) protocol.Hash {
		if level >= groupLevel {
			return protocol.NewLeafReader(tree.groupRoots)(level-groupLevel, index)
		}
		nodesPerGroup := uint64(groupReceipts >> level)
		return protocol.NewLeafReader(leavesByGroup[index/nodesPerGroup])(level, index%nodesPerGroup)
	}
	for _, entry := range entries {
		proof := protocol.ProveLeaves(size, []uint64{entry.Index}, readNode)
		if err := header.Receipts.VerifyLeaf(entry.Index, entry.hash, proof); err != nil {
			return 0, nil, err
		}
	}
	return size, readNode, nil
}

func (o receiptObject) readGroup(height uint64, tree *blockTree, group uint64) (leaves []protocol.Hash, _ error) {
	for index := group * groupReceipts; index < min((group+1)*groupReceipts, uint64(len(tree.frameNumbers))); index++ {
		entries, err := o.readEntries(int(tree.frameNumbers[index]))
		if err != nil {
			return nil, err
		}
		slot := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Height == height && entry.Index == index })
		if slot < 0 {
			return nil, fmt.Errorf("%w: it lacks receipt %d of height %d", errInvalid, index, height)
		}
		leaves = append(leaves, entries[slot].hash)
	}
	return leaves, nil
}
