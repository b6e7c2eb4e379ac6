package coldstore

import (
	"bytes"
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

func (o receiptObject) readDirectory() (*receiptDirectory, error) {
	directory := o.source.receiptDirectory.Load()
	if directory == nil {
		directory = new(receiptDirectory)
		if err := o.source.decodeFrame(directoryFrame, directory); err != nil {
			return nil, err
		}
		o.source.receiptDirectory.Store(directory)
	}
	return directory, nil
}

// frameEntry is a decoded element of a frame. It is immutable.
type frameEntry struct {
	*storedEntry
	entry Entry // Zero if it is linked.
}

func (o receiptObject) readFrame(number uint64) ([]frameEntry, error) {
	id := frameID{source: o.source, number: int(min(number, maxFrames))}
	if entries, isCached := o.archive.frames.Get(id); isCached {
		return entries, nil
	}
	var frame entryFrame
	directory, err := o.readDirectory()
	if err == nil {
		err = o.source.decodeFrame(getFirstEntryFrame(o.heights)+id.number, &frame)
	}
	if err != nil {
		return nil, err
	}
	entries, previous := make([]frameEntry, len(frame)), Entry{}
	for index := range frame {
		stored := &frame[index]
		if stored.blockOffset >= min(uint64(len(directory.blockTimes)), o.heights.End-o.heights.Begin) {
			return nil, fmt.Errorf("%w: it has an entry of block %d of its segment", errInvalid, stored.blockOffset)
		}
		stored.receipt.Time, entries[index].storedEntry = directory.blockTimes[stored.blockOffset], stored
		if stored.flags&isLinked == 0 {
			if err := stored.completeUnlinked(&stored.receipt, previous.Receipt, &previous.hash); err != nil {
				return nil, err
			}
			entries[index].entry = stored.newEntry(o.heights, &stored.receipt)
		}
		previous = entries[index].entry
	}
	o.archive.frames.Add(id, entries)
	return entries, nil
}

// completeEntry reads the block of a linked entry.
func (o receiptObject) completeEntry(stored *frameEntry) (*Entry, error) {
	if stored.flags&isLinked == 0 {
		return new(stored.entry), nil
	}
	height := o.heights.Begin + stored.blockOffset
	block, err := o.lastGroup.readBlock(height, func() ([]*protocol.Block, error) { return o.archive.readGroup(o.ctx, o.trusted, height) })
	if err != nil {
		return nil, err
	}
	receipt := new(stored.receipt)
	if err := stored.completeLinked(receipt, new(listTransfers(&block.Body))); err != nil {
		return nil, err
	}
	return new(stored.newEntry(o.heights, receipt)), nil
}

// visitEntries visits the entries of account from firstSequence on and up to the tip, until visit returns false.
func (o receiptObject) visitEntries(account protocol.Address, firstSequence uint64, isBackward bool, visit func(*Entry) bool) error {
	directory, err := o.readDirectory()
	if err != nil {
		return err
	}
	countFramesUpTo := func(sequence uint64) int {
		keys := directory.frameKeys
		return sort.Search(len(keys), func(index int) bool { return compareKeys(keys[index], entryKey{account, sequence}) > 0 })
	}
	selectIndex := func(begin, end, step int) int {
		if isBackward {
			return end - 1 - step
		}
		return begin + step
	}
	begin, end := max(0, countFramesUpTo(firstSequence)-1), countFramesUpTo(math.MaxUint64)
	for frameStep := range end - begin {
		frame, err := o.readFrame(uint64(selectIndex(begin, end, frameStep)))
		if err != nil {
			return err
		}
		for step := range frame {
			stored := &frame[selectIndex(0, len(frame), step)]
			if stored.accountPrefix != getAccountPrefix(&account) || stored.receipt.Sequence < firstSequence || !o.isBelowTip(stored) {
				continue
			}
			if entry, err := o.completeEntry(stored); err != nil || (entry.Receipt.Account == account && !visit(entry)) {
				return err
			}
		}
	}
	return nil
}

func (o receiptObject) isBelowTip(stored *frameEntry) bool {
	return o.heights.Begin+stored.blockOffset <= o.tipHeight
}

// findNewest returns the newest entry of account that satisfies isMatch, or nil.
func (o receiptObject) findNewest(account protocol.Address, isMatch func(*protocol.Receipt) bool) (found *Entry, _ error) {
	err := o.visitEntries(account, 0, true, func(entry *Entry) bool {
		if isMatch(entry.Receipt) {
			found = entry
		}
		return found == nil
	})
	return found, err
}

// readRun returns the verified entries of account from firstSequence on, up to the one that satisfies isLast or the end of the segment.
func (o receiptObject) readRun(account protocol.Address, firstSequence uint64, isLast func(*protocol.Receipt) bool) (run []Entry, _ error) {
	if err := o.visitEntries(account, firstSequence, false, func(entry *Entry) bool {
		run = append(run, *entry)
		return !isLast(entry.Receipt)
	}); err != nil {
		return nil, err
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
func (o receiptObject) findByHash(hash lookupHash, isMatch func(*protocol.Receipt) bool) (found *Entry, _ error) {
	frames, err := o.source.readFrames(firstBucketFrame+hash.getBucket(), firstBucketFrame+hash.getBucket()+1)
	if err != nil {
		return nil, err
	}
	visitRecords(frames[0], func(suffix []byte, ordinal uint64) bool {
		if !bytes.Equal(suffix, hash[1:]) {
			return true
		}
		var frame []frameEntry
		var entry *Entry
		if frame, err = o.readFrame(ordinal / frameEntries); err == nil && ordinal%frameEntries >= uint64(len(frame)) {
			err = fmt.Errorf("%w: it has no entry %d", errInvalid, ordinal)
		}
		if err == nil && o.isBelowTip(&frame[ordinal%frameEntries]) {
			if entry, err = o.completeEntry(&frame[ordinal%frameEntries]); err == nil && isMatch(entry.Receipt) {
				found = entry
			}
		}
		return err == nil && found == nil
	})
	return found, err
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
			if leavesByGroup[group], err = o.readGroupLeaves(height, &tree, group); err != nil {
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

func (o receiptObject) readGroupLeaves(height uint64, tree *blockTree, group uint64) (leaves []protocol.Hash, _ error) {
	for index := group * groupReceipts; index < min((group+1)*groupReceipts, uint64(len(tree.frameNumbers))); index++ {
		frame, err := o.readFrame(tree.frameNumbers[index])
		if err != nil {
			return nil, err
		}
		slot := slices.IndexFunc(frame, func(stored frameEntry) bool {
			return o.heights.Begin+stored.blockOffset == height && stored.index == index
		})
		if slot < 0 {
			return nil, fmt.Errorf("%w: it lacks receipt %d of height %d", errInvalid, index, height)
		}
		entry, err := o.completeEntry(&frame[slot])
		if err != nil {
			return nil, err
		}
		leaves = append(leaves, entry.hash)
	}
	return leaves, nil
}
