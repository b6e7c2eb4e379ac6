package receiptstore

import (
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A block is stored as one blockRecord, followed by its receipts in chunks. A chunk is a perfect subtree
// of the receipt tree, so a proof needs only the block record and the chunks of the proved receipts.
const (
	chunkLevel    = 5
	chunkReceipts = 1 << chunkLevel
	maxChunks     = 1 << 20
)

var (
	tagBlock         = codec.Tag{Domain: "XB", Version: 1}
	tagChunk         = codec.Tag{Domain: "XC", Version: 1}
	tagRecoveryPoint = codec.Tag{Domain: "XP", Version: 1}
)

type blockRecord struct {
	height     uint64
	chunkRoots []protocol.Hash // Of the full chunks.
	tailLeaves []protocol.Hash // Of the receipts after the full chunks.
}

// Code implements codec.Value.
func (b *blockRecord) Code(c *codec.Codec) {
	c.Tag(tagBlock)
	c.Varint(&b.height)
	codec.List(c, &b.chunkRoots, maxChunks, (*protocol.Hash).Code)
	codec.List(c, &b.tailLeaves, chunkReceipts-1, (*protocol.Hash).Code)
}

func newBlockRecord(height, receiptCount uint64, readNode protocol.NodeReader) *blockRecord {
	block := &blockRecord{height: height}
	for chunkIndex := range receiptCount / chunkReceipts {
		block.chunkRoots = append(block.chunkRoots, readNode(chunkLevel, chunkIndex))
	}
	for leafIndex := block.countReceipts(); leafIndex < receiptCount; leafIndex++ {
		block.tailLeaves = append(block.tailLeaves, readNode(0, leafIndex))
	}
	return block
}

func (b *blockRecord) countReceipts() uint64 {
	return uint64(len(b.chunkRoots)*chunkReceipts + len(b.tailLeaves))
}

type chunkRecord struct {
	blockPosition store.Position
	height        uint64
	chunkIndex    uint64
	receipts      [][]byte // They stay encoded, because a lookup needs only one of them.
}

// Code implements codec.Value.
func (r *chunkRecord) Code(c *codec.Codec) {
	c.Tag(tagChunk)
	c.Varint(&r.blockPosition)
	c.Varint(&r.height)
	c.Varint(&r.chunkIndex)
	codec.List(c, &r.receipts, chunkReceipts, func(receipt *[]byte, c *codec.Codec) { c.Bytes(receipt, store.MaxRecordBytes) })
}

// setReceipts encodes receipts with encoder, whose buffer the chunk uses until the next call.
func (r *chunkRecord) setReceipts(receipts []protocol.Receipt, encoder *codec.Codec) {
	encoder.Reset(encoder.Buffer()[:0])
	r.receipts = r.receipts[:0]
	for slot := range receipts {
		begin := len(encoder.Buffer())
		receipts[slot].Code(encoder)
		r.receipts = append(r.receipts, encoder.Buffer()[begin:])
	}
}

func (r *chunkRecord) decodeReceipts() (receipts []protocol.Receipt, err error) {
	receipts = make([]protocol.Receipt, len(r.receipts))
	for slot := 0; slot < len(receipts) && err == nil; slot++ {
		err = codec.Decode(r.receipts[slot], &receipts[slot])
	}
	return receipts, err
}

// coverage describes what the log holds. It is immutable once published.
type coverage struct {
	heights store.RangeSet
	// unusable holds the positions of the blocks that have lost a record. Lookups skip their index entries.
	unusable store.RangeSet
	// firstHeight is the height below which retention has deleted the receipts, or zero.
	firstHeight uint64
	// needsExpiredKeys means that the key log has lost keys whose receipts may have been deleted.
	needsExpiredKeys bool
	// keyedEnd is a position below which the key log has the keys of all receipts, so that a rebuild of the index need not add them.
	keyedEnd store.Position
	lost     store.RangeSet // Not stored: the heights that damage has removed.
}

// recoveryPoint states that the flushed index covers the log up to position.
type recoveryPoint struct {
	position store.Position
	coverage
	// hasRawKeys marks an index in which a payment key selects the position of its entry. Open rebuilds it.
	hasRawKeys bool
}

// Code implements codec.Value.
func (p *recoveryPoint) Code(c *codec.Codec) {
	needsVersion2 := func() bool { return len(p.unusable) > 0 || p.firstHeight > 0 || p.needsExpiredKeys }
	extensionCount := c.VersionedTag(tagRecoveryPoint, needsVersion2(), !p.hasRawKeys)
	isExtended, hasHashedKeys := extensionCount >= 1, extensionCount >= 2
	if c.IsDecoding() {
		p.hasRawKeys = !hasHashedKeys
	}
	c.Varint(&p.position)
	p.heights.Code(c)
	if isExtended {
		p.unusable.Code(c)
		c.Varint(&p.firstHeight)
		c.Bool(&p.needsExpiredKeys)
		if hasHashedKeys {
			c.Varint(&p.keyedEnd)
		} else if !needsVersion2() {
			c.Failf("a recovery point of version 2 uses none of its fields")
		}
	}
}
