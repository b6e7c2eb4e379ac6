package execution

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const noReceipt recordstore.ReceiptSlot = 0

// accountsPerTask is the number of accounts whose receipts one task of receiptLog.hashRemaining hashes.
const accountsPerTask = 4 * digest.BatchSize

// unhashedReceipt is the position of a receipt in its block and among the receipts of its account.
type unhashedReceipt struct {
	accountIndex, leafIndex uint32
	next                    recordstore.ReceiptSlot // The account's next receipt.
}

// receiptLog collects the receipts of the executing block. On one core it hashes them in batches during execution, while they
// and their accounts are in the processor's cache. Until hashRemaining, the EntryHash and the hash of the payment keys in a
// record can lag behind its counts.
type receiptLog struct {
	accounts  *accounts.Table
	blockTime protocol.Timestamp
	blindFlag recordstore.Flags // Zero in protocol.LayoutPlain.
	// isReused overwrites each receipt once it is hashed, instead of returning it.
	isReused bool
	receipts []protocol.Receipt
	unhashed []unhashedReceipt // By index into receipts.
	// readySlots holds the oldest unhashed receipt of each account. A later one needs its hash as PreviousHash.
	readySlots []recordstore.ReceiptSlot
	freeSlots  []recordstore.ReceiptSlot
	leaves     []protocol.Hash
	// coreCount above 1 leaves all hashing to hashRemaining, which divides the accounts among the cores.
	coreCount int
}

func (l *receiptLog) beginBlock(table *accounts.Table, blockTime protocol.Timestamp, candidates *protocol.Body, coreCount int) {
	l.accounts, l.blockTime, l.coreCount = table, blockTime, coreCount
	if l.blindFlag = 0; table.HasBlinds() {
		l.blindFlag = recordstore.NeedsBlind
	}
	l.unhashed, l.freeSlots = l.unhashed[:0], l.freeSlots[:0]
	if l.isReused {
		return
	}
	capacity := CountCredits(candidates) + len(candidates.Transactions) + 1
	for _, transaction := range candidates.Transactions {
		if transaction.Recipient.Shard == table.Shard {
			capacity++
		}
	}
	l.receipts, l.leaves = make([]protocol.Receipt, 0, capacity), make([]protocol.Hash, 0, capacity)
}

// allocateSlot returns the slot of a zero receipt.
func (l *receiptLog) allocateSlot() (slot recordstore.ReceiptSlot) {
	if last := len(l.freeSlots) - 1; last >= 0 {
		slot, l.freeSlots = l.freeSlots[last], l.freeSlots[:last]
		return slot
	}
	l.receipts = slices.Grow(l.receipts, 1)[:len(l.receipts)+1] // The spare capacity is zero.
	l.unhashed = append(l.unhashed, unhashedReceipt{})
	return recordstore.ReceiptSlot(len(l.receipts))
}

// appendReceipt adds an entry to the account at accountIndex. The caller can modify the result until the next call.
// If it sets PaymentKey, it must have incremented the account's count of payment keys.
func (l *receiptLog) appendReceipt(accountIndex uint32, kind protocol.ReceiptKind) *protocol.Receipt {
	for len(l.readySlots) == digest.BatchSize && l.coreCount <= 1 {
		if l.isReused {
			l.freeSlots = append(l.freeSlots, l.readySlots...)
		}
		l.readySlots = l.hashReceipts(l.readySlots)
	}
	target, slot := l.accounts.ModifyRecord(accountIndex), l.allocateSlot()
	if target.LastUnhashed == noReceipt {
		l.readySlots = append(l.readySlots, slot)
	} else {
		l.unhashed[target.LastUnhashed-1].next = slot
	}
	target.LastUnhashed = slot
	target.Flags |= l.blindFlag
	target.EntryCount++
	l.unhashed[slot-1] = unhashedReceipt{accountIndex: accountIndex, leafIndex: uint32(len(l.leaves))}
	l.leaves = slices.Grow(l.leaves, 1)[:len(l.leaves)+1]

	receipt := &l.receipts[slot-1]
	receipt.Kind, receipt.Sequence, receipt.Time = kind, target.EntryCount, l.blockTime
	receipt.Account.Shard = l.accounts.Shard
	receipt.Account.KeyHash = target.KeyHash
	return receipt
}

// hashReceipts hashes the oldest unhashed receipts of at most digest.BatchSize accounts. It overwrites slots with their successors.
func (l *receiptLog) hashReceipts(slots []recordstore.ReceiptSlot) (successors []recordstore.ReceiptSlot) {
	var hashes [digest.BatchSize]protocol.Hash
	l.extendKeyChains(slots, &hashes)
	protocol.HashMessages(hashes[:len(slots)], func(output []byte, position int) []byte {
		receipt := &l.receipts[slots[position]-1]
		receipt.PreviousHash = l.getAccount(slots[position]).EntryHash
		return receipt.AppendEncoding(output)
	})
	successors = slots[:0]
	for position, slot := range slots {
		hashed, target := l.unhashed[slot-1], l.getAccount(slot)
		target.EntryHash = hashes[position]
		l.leaves[hashed.leafIndex] = hashes[position]
		if hashed.next == noReceipt {
			target.LastUnhashed = noReceipt
		} else {
			successors = append(successors, hashed.next)
		}
		if l.isReused {
			l.receipts[slot-1] = protocol.Receipt{}
		}
	}
	return successors
}

func (l *receiptLog) getAccount(slot recordstore.ReceiptSlot) *recordstore.Record {
	return l.accounts.GetRecord(l.unhashed[slot-1].accountIndex)
}

// extendKeyChains appends the payment key of each receipt that has one to its account's chain. The accounts must differ.
func (l *receiptLog) extendKeyChains(slots []recordstore.ReceiptSlot, hashes *[digest.BatchSize]protocol.Hash) {
	keyedSlots := make([]recordstore.ReceiptSlot, 0, digest.BatchSize)
	for _, slot := range slots {
		if !l.receipts[slot-1].PaymentKey.IsZero() {
			keyedSlots = append(keyedSlots, slot)
		}
	}
	protocol.HashMessages(hashes[:len(keyedSlots)], func(output []byte, position int) []byte {
		slot := keyedSlots[position]
		return l.getAccount(slot).PaymentKeys.AppendLinkInput(output, &l.receipts[slot-1].PaymentKey)
	})
	for position, slot := range keyedSlots {
		l.getAccount(slot).PaymentKeys.Hash = hashes[position]
	}
}

// hashRemaining hashes the remaining receipts, which completes the records.
func (l *receiptLog) hashRemaining() {
	parts := slices.Collect(slices.Chunk(l.readySlots, accountsPerTask))
	parallel.RunIndexes(l.coreCount, len(parts), func(index int) { l.hashChains(parts[index]) })
	l.readySlots = l.readySlots[:0]
}

// hashChains hashes the receipts in firstSlots, which must be of different accounts, and all their successors.
func (l *receiptLog) hashChains(firstSlots []recordstore.ReceiptSlot) {
	for slots := make([]recordstore.ReceiptSlot, 0, digest.BatchSize); len(firstSlots)+len(slots) > 0; slots = l.hashReceipts(slots) {
		added := firstSlots[:min(len(firstSlots), digest.BatchSize-len(slots))]
		for _, slot := range added {
			prefetch.Value(&l.receipts[slot-1])
			prefetch.Value(l.getAccount(slot))
		}
		for _, slot := range added {
			prefetch.Slice(l.receipts[slot-1].Reference)
		}
		slots, firstSlots = append(slots, added...), firstSlots[len(added):]
	}
}

// buildTree follows hashRemaining and returns Header.Receipts. It sets the receipts and their tree in result unless isReused.
func (l *receiptLog) buildTree(result *Result) protocol.Tree {
	receipts, leaves := l.receipts, l.leaves
	if l.isReused {
		l.receipts, l.leaves = receipts[:0], leaves[:0]
		return merkle.ComputeTreeInPlace(leaves)
	}
	l.receipts, l.leaves = nil, nil
	result.Receipts, result.ReceiptTree = receipts, merkle.NewTree(leaves)
	return result.ReceiptTree.ComputeTree()
}
