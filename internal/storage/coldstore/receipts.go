package coldstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

// An object of receipts has these frames, in this order:
//
//   - a receiptDirectory;
//   - bucketCount that map each lookupHash to entries;
//   - one for each block, with what a proof needs of its receipt tree;
//   - the entries, sorted by account and sequence, so that a statement reads little else.
const (
	directoryFrame   = 0
	firstBucketFrame = 1
	bucketCount      = 64
	firstTreeFrame   = firstBucketFrame + bucketCount
	frameEntries     = 256
	// A hash's first byte selects its bucket. Its record is the other suffixBytes, and as a varint the number of entries since
	// that of the bucket's previous record.
	suffixBytes = 3
	// Storing the roots of groups instead of leaves saves 28 bytes per receipt. A proof then reads up to 7 other entries.
	groupLevel    = 3
	groupReceipts = 1 << groupLevel
	// maxLinkedEntries is the most entries that an account can have in a segment if they are to be linked.
	maxLinkedEntries = 4
	prefetchDistance = 8
)

type entryKey struct {
	account  protocol.Address
	sequence uint64
}

func getKey(receipt *protocol.Receipt) entryKey { return entryKey{receipt.Account, receipt.Sequence} }

// compareKeys ignores the shard, which all accounts of an archive share.
func compareKeys(left, right entryKey) int {
	return cmp.Or(bytes.Compare(left.account.KeyHash[:], right.account.KeyHash[:]), cmp.Compare(left.sequence, right.sequence))
}

// receiptDirectory is what every read of entries needs.
type receiptDirectory struct {
	frameKeys  []entryKey           // Of the first entry of each frame of entries.
	blockTimes []protocol.Timestamp // By offset in the segment.
}

// Code implements codec.Value.
func (d *receiptDirectory) Code(c *codec.Codec) {
	codec.List(c, &d.frameKeys, maxFrames, func(key *entryKey, c *codec.Codec) {
		key.account.Code(c)
		c.Varint(&key.sequence)
	})
	codec.List(c, &d.blockTimes, maxSegmentBlocks, (*protocol.Timestamp).Code)
}

// blockTree locates the receipts of one block.
type blockTree struct {
	groupRoots   []protocol.Hash // Of the full groups.
	frameNumbers []uint64        // Of each receipt, counted from the first frame of entries.
}

// Code implements codec.Value.
func (t *blockTree) Code(c *codec.Codec) {
	codec.List(c, &t.groupRoots, maxFrames*frameEntries/groupReceipts, (*protocol.Hash).Code)
	codec.List(c, &t.frameNumbers, maxFrames*frameEntries, func(number *uint64, c *codec.Codec) { c.Varint(number) })
}

func getFirstEntryFrame(heights segment) int { return firstTreeFrame + int(heights.End-heights.Begin) }

// visitRecords passes the suffix and the entry's ordinal of each record in a bucket to visit, until that returns false.
func visitRecords(bucket []byte, visit func(suffix []byte, ordinal uint64) bool) {
	for ordinal := uint64(0); len(bucket) > suffixBytes; {
		distance, length := binary.Uvarint(bucket[suffixBytes:])
		if ordinal += distance; length <= 0 || !visit(bucket[:suffixBytes], ordinal) {
			return
		}
		bucket = bucket[suffixBytes+length:]
	}
}

// indexBuilder derives the frames before the entries from the entries, which it takes in their stored order.
type indexBuilder struct {
	directory    receiptDirectory
	buckets      [bucketCount][]byte
	lastOrdinals [bucketCount]uint64
	frameNumbers [][]uint64 // By block, and index in its receipt tree.
	entryCount   uint64
	lastKey      entryKey
}

func newIndexBuilder(blocks []*protocol.Block) *indexBuilder {
	b := new(indexBuilder)
	for _, block := range blocks {
		b.directory.blockTimes = append(b.directory.blockTimes, block.Header.Time)
		b.frameNumbers = append(b.frameNumbers, make([]uint64, block.Header.Receipts.Size))
	}
	return b
}

func (b *indexBuilder) addEntry(stored *storedEntry, receipt *protocol.Receipt) {
	if b.entryCount%frameEntries == 0 {
		b.directory.frameKeys = append(b.directory.frameKeys, getKey(receipt))
	}
	if b.entryCount == 0 || receipt.Account != b.lastKey.account {
		b.addRecord(hashProperty(&receipt.Account, propertyEntry, nil))
	}
	visitLookupHashes(receipt, b.addRecord)
	b.frameNumbers[stored.blockOffset][stored.index] = b.entryCount / frameEntries
	b.entryCount, b.lastKey = b.entryCount+1, getKey(receipt)
}

func (b *indexBuilder) addRecord(hash lookupHash) {
	bucket := hash.getBucket()
	b.buckets[bucket] = binary.AppendUvarint(append(b.buckets[bucket], hash[1:]...), b.entryCount-b.lastOrdinals[bucket])
	b.lastOrdinals[bucket] = b.entryCount
}

// encodeFrames takes the leaves of each block's receipt tree. It returns the frames, and passes each tree to checkTree.
func (b *indexBuilder) encodeFrames(leaves [][]protocol.Hash, checkTree func(blockOffset int, tree protocol.Tree)) [][]byte {
	frames := append([][]byte{directoryFrame: codec.Encode(&b.directory)}, b.buckets[:]...)
	for offset, nodes := range leaves {
		tail := nodes[len(nodes)-len(nodes)%groupReceipts:]
		for nodes = nodes[:len(nodes)-len(tail)]; len(nodes)*groupReceipts > len(leaves[offset]); nodes = nodes[:len(nodes)/2] {
			digest.SumPairs(nodes[:len(nodes)/2], nodes)
		}
		var frontier protocol.Frontier
		for _, root := range nodes {
			frontier.AppendSubtree(groupLevel, root, nil)
		}
		frontier = frontier.Extend(tail...)
		checkTree(offset, frontier.ComputeTree())
		frames = append(frames, codec.Encode(&blockTree{groupRoots: nodes, frameNumbers: b.frameNumbers[offset]}))
	}
	return frames
}

// receiptPosition locates a receipt and its transfer in a segment.
type receiptPosition struct {
	receipt            *protocol.Receipt
	blockOffset, index uint32
	transferIndex      uint64 // It is noTransfer if the receipt cannot be linked.
}

// appendPositions links in the order of the block, which is that of its transfers, so that it reads both from the processor's cache.
func appendPositions(
	positions []receiptPosition, blockOffset uint32, receipts []protocol.Receipt, transfers *transferList,
) []receiptPosition {
	var lastFound uint64
	for index := range receipts {
		position := receiptPosition{&receipts[index], blockOffset, uint32(index), noTransfer}
		if id := &position.receipt.TransactionID; !id.IsZero() {
			if found := transfers.findTransfer(id, lastFound); found != noTransfer {
				if lastFound = found; transfers.canLink(position.receipt, found) {
					position.transferIndex = found
				}
			}
		}
		positions = append(positions, position)
	}
	return positions
}

// buildReceiptFrames takes the blocks of a segment and their receipts, whose numbers must match the headers.
func buildReceiptFrames(blocks []*protocol.Block, receipts [][]protocol.Receipt) [][]byte {
	transfers, leaves := make([]transferList, len(blocks)), make([][]protocol.Hash, len(blocks))
	positions := make([]receiptPosition, 0, maxSegmentReceipts)
	for offset, block := range blocks {
		transfers[offset], leaves[offset] = listTransfers(&block.Body), protocol.HashEach(receipts[offset])
		positions = appendPositions(positions, uint32(offset), receipts[offset], &transfers[offset])
	}
	positions = sortByAccount(positions)

	indexes, frame := newIndexBuilder(blocks), make(entryFrame, 0, frameEntries)
	var entryFrames [][]byte
	var runEnd, runLength int
	for ordinal, position := range positions {
		if ahead := ordinal + prefetchDistance; ahead < len(positions) {
			prefetch.Value(positions[ahead].receipt)
		}
		receipt, isRunStart := position.receipt, ordinal == runEnd
		if isRunStart {
			for runEnd < len(positions) && positions[runEnd].receipt.Account == receipt.Account {
				runEnd++
			}
			runLength = runEnd - ordinal
		}
		frame = append(frame, storedEntry{
			accountPrefix: getAccountPrefix(&receipt.Account), blockOffset: uint64(position.blockOffset), index: uint64(position.index),
			transferIndex: position.transferIndex,
		})
		stored := &frame[len(frame)-1]
		if runLength <= maxLinkedEntries && position.transferIndex != noTransfer {
			stored.linkReceipt(receipt, &transfers[position.blockOffset])
		} else {
			stored.receipt = *receipt
			if stored.receipt.Time = 0; !isRunStart && len(frame) > 1 && frame[len(frame)-2].flags&isLinked == 0 {
				stored.flags = continuesRun
				stored.receipt.Account, stored.receipt.Sequence, stored.receipt.PreviousHash = protocol.Address{}, 0, protocol.Hash{}
			}
		}
		if indexes.addEntry(stored, receipt); len(frame) == frameEntries || ordinal+1 == len(positions) {
			entryFrames, frame = append(entryFrames, codec.Append(make([]byte, 0, 64*frameEntries), &frame)), frame[:0]
		}
	}
	return append(indexes.encodeFrames(leaves, func(int, protocol.Tree) {}), entryFrames...)
}

// sortByAccount keeps the order of each account's entries. It sorts integers first, which avoids most cache misses.
func sortByAccount(positions []receiptPosition) []receiptPosition {
	const indexMask = maxFrames*frameEntries - 1
	keys, sorted := make([]uint64, len(positions)), make([]receiptPosition, len(positions))
	for index, position := range positions {
		keys[index] = binary.BigEndian.Uint64(position.receipt.Account.KeyHash[:])&^indexMask | uint64(index)
	}
	slices.Sort(keys)
	begin := 0
	for index, key := range keys {
		if sorted[index] = positions[key&indexMask]; index+1 == len(keys) || keys[index+1]^key > indexMask {
			slices.SortFunc(sorted[begin:index+1], func(left, right receiptPosition) int {
				return compareKeys(getKey(left.receipt), getKey(right.receipt))
			})
			begin = index + 1
		}
	}
	return sorted
}
