package execution

import (
	"slices"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// concurrentSegmentLength is the number of receipts that execution appends before it wakes the hashers on other cores. On one core it
// hashes each window, which fits the level 2 cache together with its messages and records.
const concurrentSegmentLength = 2 * windowLength

// maxHasherCount keeps up with the serial loop. More hashers would each fill fewer lanes, and each of them reads all owners.
const maxHasherCount = 3

// receiptOwner is the account of a receipt.
type receiptOwner struct {
	record *recordstore.Record
	index  uint32
}

// receiptLog collects the receipts of the executing block, and hashes them into their accounts' chains while execution continues:
// on one core after each segment, and otherwise on the other cores. Until hashRemaining, only the hashers may access the entry hash
// and the hash of the payment keys in a record that has a receipt.
type receiptLog struct {
	accounts  *accounts.Table
	blockTime protocol.Timestamp
	blindFlag recordstore.Flags // Zero in protocol.LayoutPlain.
	// isReused overwrites the receipts once they are hashed, instead of returning them.
	isReused  bool
	coreCount int
	// isConcurrent starts the hashers on other goroutines. A block that reads pages shares its records with views, and so cannot.
	isConcurrent bool

	// receipts and owners have the same length. hashRemaining precedes their growth beyond their capacity.
	receipts []protocol.Receipt
	owners   []receiptOwner
	// leaves has an element for each receipt of the block, of which the first droppedCount have been overwritten.
	leaves       []protocol.Hash
	droppedCount int

	hashers []*chainHasher
	// publishedCount is the number of receipts that are complete.
	publishedCount atomic.Int64
}

func (l *receiptLog) beginBlock(table *accounts.Table, blockTime protocol.Timestamp, candidates *protocol.Body, coreCount int) {
	l.accounts, l.blockTime, l.coreCount = table, blockTime, coreCount
	l.isConcurrent = coreCount > 1 && table.GetRoundLength() > protocol.MaxBlockTransfers
	if l.blindFlag = 0; table.HasBlinds() {
		l.blindFlag = recordstore.NeedsBlind
	}
	capacity := CountCredits(candidates) + 2*len(candidates.Transactions) + 1
	if !l.isReused {
		for _, transaction := range candidates.Transactions {
			if transaction.Recipient.Shard != table.Shard {
				capacity--
			}
		}
		l.receipts, l.leaves = make([]protocol.Receipt, 0, capacity), make([]protocol.Hash, 0, capacity)
	}
	l.leaves, l.droppedCount = slices.Grow(l.leaves[:0], capacity), 0
	if l.isReused && coreCount <= 1 {
		capacity = min(capacity, windowLength)
	}
	l.receipts, l.owners = slices.Grow(l.receipts[:0], capacity), slices.Grow(l.owners[:0], capacity)
	l.restartHashers()
}

// appendReceipt adds an entry to the account at accountIndex. The caller can modify the result until the next call.
// If it sets PaymentKey, it must have incremented the account's count of payment keys.
func (l *receiptLog) appendReceipt(accountIndex uint32, kind protocol.ReceiptKind) *protocol.Receipt {
	if count := len(l.receipts); count%windowLength == 0 && count > 0 {
		l.finishSegment()
	}
	if len(l.receipts) == cap(l.receipts) || len(l.owners) == cap(l.owners) || len(l.leaves) == cap(l.leaves) {
		l.hashRemaining()
		l.receipts, l.owners, l.leaves = slices.Grow(l.receipts, 1), slices.Grow(l.owners, 1), slices.Grow(l.leaves, 1)
		l.shareBuffers()
	}
	target := l.accounts.ModifyRecord(accountIndex)
	target.Flags |= l.blindFlag
	target.EntryCount++
	l.receipts, l.leaves = l.receipts[:len(l.receipts)+1], l.leaves[:len(l.leaves)+1]
	l.owners = append(l.owners, receiptOwner{target, accountIndex})

	receipt := &l.receipts[len(l.receipts)-1]
	if l.isReused {
		*receipt = protocol.Receipt{}
	}
	receipt.Kind, receipt.Sequence, receipt.Time = kind, target.EntryCount, l.blockTime
	receipt.Account.Shard = l.accounts.Shard
	receipt.Account.KeyHash = target.KeyHash
	return receipt
}

func (l *receiptLog) finishSegment() {
	switch {
	case l.isConcurrent && len(l.receipts)%concurrentSegmentLength == 0:
		l.publishedCount.Store(int64(len(l.receipts)))
		for _, hasher := range l.listHashers() {
			hasher.startHashing()
		}
	case l.coreCount <= 1:
		if l.hashRemaining(); l.isReused {
			l.receipts, l.owners, l.droppedCount = l.receipts[:0], l.owners[:0], len(l.leaves)
			l.restartHashers()
		}
	}
}

// listHashers returns those that divide this block's accounts.
func (l *receiptLog) listHashers() []*chainHasher {
	count := min(max(1, l.coreCount), maxHasherCount)
	for len(l.hashers) < count {
		l.hashers = append(l.hashers, &chainHasher{publishedCount: &l.publishedCount, partition: uint32(len(l.hashers))})
	}
	return l.hashers[:count]
}

// restartHashers makes the hashers continue at the start of receipts, which must be empty.
func (l *receiptLog) restartHashers() {
	l.publishedCount.Store(0)
	l.listHashers()
	for _, hasher := range l.hashers { // Any of them can still have a goroutine that has not begun.
		hasher.mutex.Lock()
		hasher.hashedCount, hasher.partitionCount = 0, uint32(len(l.listHashers()))
		hasher.mutex.Unlock()
	}
	l.shareBuffers()
}

func (l *receiptLog) shareBuffers() {
	for _, hasher := range l.hashers {
		hasher.mutex.Lock()
		hasher.receipts, hasher.owners = l.receipts[:cap(l.receipts)], l.owners[:cap(l.owners)]
		hasher.leaves = l.leaves[l.droppedCount:cap(l.leaves)]
		hasher.mutex.Unlock()
	}
}

// hashRemaining hashes the remaining receipts, which completes the records.
func (l *receiptLog) hashRemaining() {
	l.publishedCount.Store(int64(len(l.receipts)))
	hashers := l.listHashers()
	parallel.RunIndexes(l.coreCount, len(hashers), func(index int) { hashers[index].hashPublished() })
}

// buildTree follows hashRemaining and returns Header.Receipts. It sets the receipts and their tree in result unless isReused.
func (l *receiptLog) buildTree(result *Result) protocol.Tree {
	clear(l.owners) // They would keep evicted pages in memory, as would the jobs that write to records.
	for _, hasher := range l.listHashers() {
		hasher.keyChains.ClearJobs()
	}
	if l.isReused {
		return merkle.ComputeTreeInPlace(l.leaves)
	}
	result.Receipts, result.ReceiptTree = l.receipts, merkle.NewTree(l.leaves)
	return result.ReceiptTree.ComputeTree()
}
