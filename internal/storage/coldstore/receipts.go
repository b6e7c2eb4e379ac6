package coldstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// An object of receipts has these frames, in this order:
//
//   - one with the account and sequence of the first entry of each frame of entries;
//   - bucketCount that map each lookupHash to frames of entries;
//   - one for each block, with what a proof needs of its receipt tree;
//   - the entries, sorted by account and sequence, so that a statement reads little else.
const (
	keysFrame        = 0
	firstBucketFrame = 1
	bucketCount      = 64
	firstTreeFrame   = firstBucketFrame + bucketCount
	frameEntries     = 256
	// A hash's first byte selects its bucket. Its record is the other suffixBytes and a 2-byte frame number.
	suffixBytes = 3
	recordBytes = suffixBytes + 2
	// Storing the roots of groups instead of leaves saves 28 bytes per receipt. A proof then reads up to 7 other entries.
	groupLevel    = 3
	groupReceipts = 1 << groupLevel
)

// Entry is a receipt with its position in the chain. It is immutable.
type Entry struct {
	Receipt       *protocol.Receipt
	Encoded       []byte // The encoding of Receipt.
	Height, Index uint64 // Index is in the block's receipt tree.
	hash          protocol.Hash
}

type entryKey struct {
	account  protocol.Address
	sequence uint64
}

func getKey(receipt *protocol.Receipt) entryKey { return entryKey{receipt.Account, receipt.Sequence} }

// compareKeys ignores the shard, which all accounts of an archive share.
func compareKeys(left, right entryKey) int {
	return cmp.Or(bytes.Compare(left.account.KeyHash[:], right.account.KeyHash[:]), cmp.Compare(left.sequence, right.sequence))
}

type frameKeys []entryKey

// Code implements codec.Value.
func (k *frameKeys) Code(c *codec.Codec) {
	codec.List(c, (*[]entryKey)(k), maxFrames, func(key *entryKey, c *codec.Codec) {
		key.account.Code(c)
		c.Varint(&key.sequence)
	})
}

// blockTree locates the receipts of one block.
type blockTree struct {
	groupRoots   []protocol.Hash // Of the full groups.
	frameNumbers []uint16        // Of each receipt, counted from the first frame of entries.
}

// Code implements codec.Value.
func (t *blockTree) Code(c *codec.Codec) {
	codec.List(c, &t.groupRoots, maxFrames*frameEntries/groupReceipts, (*protocol.Hash).Code)
	codec.List(c, &t.frameNumbers, maxFrames*frameEntries, func(number *uint16, c *codec.Codec) { c.Uint16(number) })
}

// entryFrame omits the account, sequence and previous hash of an entry that follows its predecessor.
type entryFrame []Entry

// Code implements codec.Value.
func (f *entryFrame) Code(c *codec.Codec) {
	var previous Entry
	codec.List(c, (*[]Entry)(f), frameEntries, func(entry *Entry, c *codec.Codec) {
		stored := new(protocol.Receipt)
		if !c.IsDecoding() {
			if *stored = *entry.Receipt; previous.Receipt != nil && stored.Account == previous.Receipt.Account {
				stored.Account, stored.Sequence, stored.PreviousHash = protocol.Address{}, 0, protocol.Hash{}
			}
		}
		c.Varint(&entry.Height)
		c.Varint(&entry.Index)
		if stored.Code(c); c.IsDecoding() {
			if stored.Sequence == 0 && previous.Receipt != nil {
				stored.Account, stored.Sequence, stored.PreviousHash = previous.Receipt.Account, previous.Receipt.Sequence+1, previous.hash
			}
			entry.Receipt, entry.Encoded = stored, stored.AppendEncoding(make([]byte, 0, 192))
			entry.hash = sha256.Sum256(entry.Encoded)
		}
		previous = *entry
	})
}

func getFirstEntryFrame(heights segment) int { return firstTreeFrame + int(heights.End-heights.Begin) }

// newEntries returns the entries of the receipts of one block.
func newEntries(height uint64, receipts []protocol.Receipt) []Entry {
	entries := make([]Entry, len(receipts))
	for index, hash := range protocol.HashEach(receipts) {
		entries[index] = Entry{Receipt: &receipts[index], Height: height, Index: uint64(index), hash: hash}
	}
	return entries
}

// buildReceiptFrames takes the entries of each block of a segment, in the order of its receipt tree.
func buildReceiptFrames(blocks [][]Entry) [][]byte {
	trees, sorted := make([]blockTree, len(blocks)), []*Entry(nil)
	for offset, entries := range blocks {
		trees[offset].frameNumbers = make([]uint16, len(entries))
		for leaves := range slices.Chunk(listLeaves(entries), groupReceipts) {
			if len(leaves) == groupReceipts {
				trees[offset].groupRoots = append(trees[offset].groupRoots, protocol.NewTree(leaves).Root)
			}
		}
		for index := range entries {
			sorted = append(sorted, &entries[index])
		}
	}
	var firstHeight uint64
	if index := slices.IndexFunc(blocks, func(entries []Entry) bool { return len(entries) > 0 }); index >= 0 {
		firstHeight = blocks[index][0].Height - uint64(index)
	}
	sorted = sortByAccount(sorted)

	frames := make([][]byte, firstTreeFrame+len(blocks))
	var keys frameKeys
	var frame entryFrame
	for entries := range slices.Chunk(sorted, frameEntries) {
		number := uint16(len(keys))
		keys, frame = append(keys, getKey(entries[0].Receipt)), frame[:0]
		addRecord := func(hash lookupHash) {
			bucket := &frames[firstBucketFrame+hash.getBucket()]
			*bucket = binary.BigEndian.AppendUint16(append(*bucket, hash[1:]...), number)
		}
		for index, entry := range entries {
			frame, trees[entry.Height-firstHeight].frameNumbers[entry.Index] = append(frame, *entry), number
			if index == 0 || entry.Receipt.Account != entries[index-1].Receipt.Account {
				addRecord(hashProperty(&entry.Receipt.Account, propertyEntry, nil))
			}
			visitLookupHashes(entry.Receipt, addRecord)
		}
		frames = append(frames, codec.Append(make([]byte, 0, 160*frameEntries), &frame))
	}
	frames[keysFrame] = codec.Encode(&keys)
	for offset := range trees {
		frames[firstTreeFrame+offset] = codec.Encode(&trees[offset])
	}
	return frames
}

// sortByAccount keeps the order of each account's entries. It sorts integers first, which avoids most cache misses.
func sortByAccount(entries []*Entry) []*Entry {
	const indexMask = maxFrames*frameEntries - 1
	keys, sorted := make([]uint64, len(entries)), make([]*Entry, len(entries))
	for index, entry := range entries {
		keys[index] = binary.BigEndian.Uint64(entry.Receipt.Account.KeyHash[:])&^indexMask | uint64(index)
	}
	slices.Sort(keys)
	begin := 0
	for index, key := range keys {
		if sorted[index] = entries[key&indexMask]; index+1 == len(keys) || keys[index+1]^key > indexMask {
			slices.SortFunc(sorted[begin:index+1], func(left, right *Entry) int {
				return compareKeys(getKey(left.Receipt), getKey(right.Receipt))
			})
			begin = index + 1
		}
	}
	return sorted
}

func checkReceiptTree(header *protocol.Header, entries []Entry) error {
	if uint64(len(entries)) != header.Receipts.Size || (len(entries) > 0 && protocol.NewTree(listLeaves(entries)) != header.Receipts) {
		return fmt.Errorf("%w: the receipts at height %d do not match their header", errInvalid, header.Height)
	}
	return nil
}

func listLeaves(entries []Entry) []protocol.Hash {
	leaves := make([]protocol.Hash, len(entries))
	for index := range entries {
		leaves[index] = entries[index].hash
	}
	return leaves
}

// verifyReceipts checks the entries of an object against the trusted headers of its segment, and its indexes against the entries.
func verifyReceipts(headers []*protocol.Header, heights segment, source *object) error {
	frames, err := source.readFrames(0, source.countFrames())
	if err != nil {
		return err
	}
	blocks := make([][]Entry, len(headers))
	for offset, header := range headers {
		blocks[offset] = make([]Entry, header.Receipts.Size)
	}
	for _, encoded := range frames[min(getFirstEntryFrame(heights), len(frames)):] {
		var frame entryFrame
		if err := codec.Decode(encoded, &frame); err != nil {
			return err
		}
		for _, entry := range frame {
			offset := entry.Height - heights.Begin
			if offset >= uint64(len(blocks)) || entry.Index >= uint64(len(blocks[offset])) {
				return fmt.Errorf("%w: the block at height %d has no receipt %d in this segment", errInvalid, entry.Height, entry.Index)
			}
			blocks[offset][entry.Index] = entry
		}
	}
	for offset, header := range headers {
		if err := checkReceiptTree(header, blocks[offset]); err != nil {
			return err
		}
	}
	if !slices.EqualFunc(buildReceiptFrames(blocks), frames, bytes.Equal) {
		return fmt.Errorf("%w: its indexes do not match its receipts", errInvalid)
	}
	return nil
}
