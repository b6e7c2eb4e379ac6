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
//   - the packs of entries, sorted by account and sequence, so that a statement reads little else.
const (
	directoryFrame   = 0
	firstBucketFrame = 1
	bucketCount      = 64
	firstTreeFrame   = firstBucketFrame + bucketCount
	packEntries      = 256
	// A hash's first byte selects its bucket. Its record is the other suffixBytes, and as a varint the number of entries since
	// that of the bucket's previous record.
	suffixBytes = 3
	// Storing the roots of groups instead of leaves saves 28 bytes per receipt. A proof then reads up to 7 other entries.
	groupLevel    = 3
	groupReceipts = 1 << groupLevel
	// maxLinkedEntries is the most entries that an account can have in a segment if they are to link to transfers of other owners,
	// each of which costs a read.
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
	packKeys   []entryKey           // Of the first entry of each pack of entries.
	blockTimes []protocol.Timestamp // By offset in the segment.
}

// Code implements codec.Value.
func (d *receiptDirectory) Code(c *codec.Codec) {
	codec.List(c, &d.packKeys, maxFrames, func(key *entryKey, c *codec.Codec) {
		key.account.Code(c)
		c.Varint(&key.sequence)
	})
	codec.List(c, &d.blockTimes, maxSegmentBlocks, (*protocol.Timestamp).Code)
}

// blockTree locates the receipts of one block.
type blockTree struct {
	groupRoots  []protocol.Hash // Of the full groups.
	packNumbers []uint64        // Of each receipt, counted from the first pack of entries.
}

// Code implements codec.Value.
func (t *blockTree) Code(c *codec.Codec) {
	codec.List(c, &t.groupRoots, maxFrames*packEntries/groupReceipts, (*protocol.Hash).Code)
	codec.List(c, &t.packNumbers, maxFrames*packEntries, func(number *uint64, c *codec.Codec) { c.Varint(number) })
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
	packNumbers  [][]uint64 // By block, and index in its receipt tree.
	entryCount   uint64
	lastKey      entryKey
}

func newIndexBuilder(blocks []*protocol.Block) *indexBuilder {
	b := new(indexBuilder)
	for _, block := range blocks {
		b.directory.blockTimes = append(b.directory.blockTimes, block.Header.Time)
		b.packNumbers = append(b.packNumbers, make([]uint64, block.Header.Receipts.Size))
	}
	return b
}

func (b *indexBuilder) addEntry(stored *storedEntry, receipt *protocol.Receipt) {
	if b.entryCount%packEntries == 0 {
		b.directory.packKeys = append(b.directory.packKeys, getKey(receipt))
	}
	if b.entryCount == 0 || receipt.Account != b.lastKey.account {
		b.addRecord(hashProperty(&receipt.Account, propertyEntry, nil))
	}
	visitLookupHashes(receipt, b.addRecord)
	b.packNumbers[stored.blockOffset][stored.index] = b.entryCount / packEntries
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
		frames = append(frames, codec.Encode(&blockTree{groupRoots: nodes, packNumbers: b.packNumbers[offset]}))
	}
	return frames
}

// receiptPosition locates a receipt and its transfer in a segment.
type receiptPosition struct {
	receipt            *protocol.Receipt
	blockOffset, index uint32
	transferOrdinal    int // It is negative if the receipt cannot be linked.
}

// isDerivedFromAuthorization holds for the receipts whose ID is that of no transfer in their block, which a search would read in vain.
func isDerivedFromAuthorization(receipt *protocol.Receipt) bool {
	return receipt.Kind == protocol.ReceiptRelease ||
		(receipt.IsCaptureLeg() && (receipt.Kind == protocol.ReceiptDebit || receipt.Counterparty.Shard == receipt.Account.Shard))
}

// listPositions links in the order of execution, so that it reads the receipts and their transfers from the processor's cache.
func listPositions(receipts [][]protocol.Receipt, order *transferOrder) []receiptPosition {
	positions, ordinals := make([]receiptPosition, 0, maxSegmentReceipts), make([]uint32, len(order.keys))
	for ordinal, key := range order.keys {
		ordinals[key&indexMask] = uint32(ordinal)
	}
	var checker linkChecker
	lastFound := 0
	for offset, end := range order.blockEnds {
		for index := range receipts[offset] {
			position := receiptPosition{&receipts[offset][index], uint32(offset), uint32(index), -1}
			distance, id := -1, &position.receipt.TransactionID
			if !id.IsZero() && !isDerivedFromAuthorization(position.receipt) {
				distance = slices.IndexFunc(order.transfers[lastFound:end], func(other transfer) bool { return *other.getID() == *id })
			}
			if lastFound += max(0, distance); distance >= 0 && checker.canLink(position.receipt, order.transfers[lastFound]) {
				position.transferOrdinal = int(ordinals[lastFound])
			}
			positions = append(positions, position)
		}
		lastFound = end
	}
	return positions
}

// buildReceiptFrames takes the blocks of a segment and their receipts, whose numbers must match the headers.
func buildReceiptFrames(blocks []*protocol.Block, receipts [][]protocol.Receipt) [][]byte {
	order, leaves := sortTransfers(blocks), make([][]protocol.Hash, len(blocks))
	for offset := range blocks {
		leaves[offset] = protocol.HashEach(receipts[offset])
	}
	positions := sortByAccount(listPositions(receipts, order))

	indexes, pack := newIndexBuilder(blocks), make(entryPack, 0, packEntries)
	var entryFrames [][]byte
	var runEnd, runLength int
	for ordinal, position := range positions {
		if ahead := ordinal + prefetchDistance; ahead < len(positions) {
			prefetch.Value(positions[ahead].receipt)
		}
		receipt := position.receipt
		stored := storedEntry{
			accountPrefix: getAccountPrefix(&receipt.Account), blockOffset: uint64(position.blockOffset), index: uint64(position.index),
			sequence: receipt.Sequence, previousHash: receipt.PreviousHash[:],
		}
		if ordinal == runEnd {
			for runEnd < len(positions) && positions[runEnd].receipt.Account == receipt.Account {
				runEnd++
			}
			runLength = runEnd - ordinal
		} else if len(pack) > 0 {
			stored.flags = continuesRun
		}
		if linked := position.transferOrdinal; linked >= 0 &&
			(runLength <= maxLinkedEntries || order.keys[linked]&^indexMask == getSortPrefix(&receipt.Account)) {
			stored.transferOrdinal = uint64(linked)
			stored.linkReceipt(receipt, order.transfers[order.keys[linked]&indexMask])
		} else {
			stored.copyReceipt(receipt)
		}
		indexes.addEntry(&stored, receipt)
		if pack = append(pack, stored); len(pack) == packEntries || ordinal+1 == len(positions) {
			entryFrames = append(entryFrames, encodePack(pack.codePack)...)
			pack = pack[:0]
		}
	}
	return append(indexes.encodeFrames(leaves, func(int, protocol.Tree) {}), entryFrames...)
}

// sortByAccount keeps the order of each account's entries. It sorts integers first, which avoids most cache misses.
func sortByAccount(positions []receiptPosition) []receiptPosition {
	keys, sorted := make([]uint64, len(positions)), make([]receiptPosition, len(positions))
	for index, position := range positions {
		keys[index] = getSortPrefix(&position.receipt.Account) | uint64(index)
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
