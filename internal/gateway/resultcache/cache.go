// Package resultcache keeps the receipts of the newest blocks in memory, so that a retry or a poll needs no read of the receipt
// store. A miss says nothing.
//
// It holds encodings and hashes, which the garbage collector does not scan, in generations that expire as a whole.
package resultcache

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	generationCount = 4
	// The memory of a block, of a receipt's nodes in its tree, and of an entry of the index.
	blockBytes, treeBytesPerReceipt, entryBytes = 1 << 10, 2 * len(protocol.Hash{}), 48
	// maxQueuedBlocks bounds the blocks that wait for their encoding. Further ones are not cached.
	maxQueuedBlocks = 256
)

// Key names the receipt that ends the wait of a transaction or of a credit.
type Key struct {
	sender     [20]byte
	paymentKey protocol.PaymentKey
	number     uint64 // A nonce or an outbox index.
	peer       uint32 // The source shard of a credit plus one, or else 0.
}

// NewTransactionKey returns the key of the receipt that uses a payment key of sender, or without one a nonce.
func NewTransactionKey(sender *protocol.Address, paymentKey protocol.PaymentKey, nonce uint64) Key {
	if !paymentKey.IsZero() {
		nonce = 0
	}
	return Key{sender: sender.KeyHash, paymentKey: paymentKey, number: nonce}
}

// NewCreditKey returns the key of the credit of an entry of the channel from source.
func NewCreditKey(source protocol.ShardID, outboxIndex uint64) Key {
	return Key{number: outboxIndex, peer: uint32(source) + 1}
}

func findKey(receipt *protocol.Receipt) (_ Key, isCached bool) {
	if receipt.UsesNonce() {
		return NewTransactionKey(&receipt.Account, receipt.PaymentKey, receipt.Nonce), true
	}
	return NewCreditKey(receipt.Counterparty.Shard, receipt.OutboxIndex), receiptstore.IsRemoteCredit(receipt)
}

// Block is what proves the receipts of a finalized block. It is immutable.
type Block struct {
	Header   protocol.Header
	TreeSize uint64
	ReadNode protocol.NodeReader

	encodings []byte
}

// Match is a cached receipt.
type Match struct {
	Block   *Block
	Index   uint64 // In the block's receipt tree.
	Receipt *protocol.Receipt
}

type location struct{ blockIndex, receiptIndex, begin, end uint32 }

type generation struct {
	blocks    []*Block
	locations map[uint64]location // By the hash of the key.
	byteCount int
}

type queuedBlock struct {
	block    *Block
	receipts []protocol.Receipt
}

// Cache is safe for concurrent use.
type Cache struct {
	generationBytes int
	seed            maphash.Seed

	queueMutex sync.Mutex
	queue      []queuedBlock

	mutex       sync.Mutex
	generations [generationCount]generation // Newest first.
	buffer      []byte
}

// New returns a cache that takes about capacityBytes when it is full.
func New(capacityBytes int) *Cache {
	return &Cache{generationBytes: capacityBytes / generationCount, seed: maphash.MakeSeed()}
}

// Add caches the receipts of the block of header, whose tree readNode reads. It encodes them on another goroutine, but every
// later Find includes them.
func (c *Cache) Add(header *protocol.Header, receipts []protocol.Receipt, readNode protocol.NodeReader) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if len(receipts) == 0 || len(c.queue) == maxQueuedBlocks {
		return
	}
	c.queue = append(c.queue, queuedBlock{&Block{Header: *header, TreeSize: uint64(len(receipts)), ReadNode: readNode}, receipts})
	if len(c.queue) == 1 {
		go func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.storeQueued()
		}()
	}
}

// storeQueued requires the mutex.
func (c *Cache) storeQueued() {
	c.queueMutex.Lock()
	queue := c.queue
	c.queue = nil
	c.queueMutex.Unlock()
	for _, next := range queue {
		c.storeBlock(next.block, next.receipts)
	}
}

func (c *Cache) storeBlock(block *Block, receipts []protocol.Receipt) {
	newest := &c.generations[0]
	if newest.locations == nil || newest.byteCount >= c.generationBytes {
		expectedCount := len(newest.locations)
		copy(c.generations[1:], c.generations[:])
		*newest = generation{locations: make(map[uint64]location, expectedCount)}
	}
	buffer := c.buffer[:0]
	for index := range receipts {
		if key, isCached := findKey(&receipts[index]); isCached {
			begin := len(buffer)
			buffer = receipts[index].AppendEncoding(buffer)
			newest.locations[maphash.Comparable(c.seed, key)] = location{
				uint32(len(newest.blocks)), uint32(index), uint32(begin), uint32(len(buffer)),
			}
			newest.byteCount += entryBytes
		}
	}
	c.buffer, block.encodings = buffer, slices.Clone(buffer)
	newest.blocks = append(newest.blocks, block)
	newest.byteCount += blockBytes + len(receipts)*treeBytesPerReceipt + len(buffer)
}

// Clear removes all receipts.
func (c *Cache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storeQueued()
	clear(c.generations[:])
}

// Find returns the receipt of key.
func (c *Cache) Find(key Key) (_ Match, isFound bool) {
	block, found := c.findLocation(maphash.Comparable(c.seed, key))
	if block == nil {
		return Match{}, false
	}
	match := Match{Block: block, Index: uint64(found.receiptIndex), Receipt: new(protocol.Receipt)}
	if codec.Decode(block.encodings[found.begin:found.end], match.Receipt) != nil {
		return Match{}, false
	}
	foundKey, _ := findKey(match.Receipt)
	return match, foundKey == key
}

func (c *Cache) findLocation(keyHash uint64) (*Block, location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storeQueued()
	for index := range c.generations {
		if found, isFound := c.generations[index].locations[keyHash]; isFound {
			return c.generations[index].blocks[found.blockIndex], found
		}
	}
	return nil, location{}
}
