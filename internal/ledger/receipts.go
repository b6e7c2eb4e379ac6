package ledger

import (
	"github.com/nalora/nalora/internal/merkle"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const noReceipt = -1

// receiptLog collects the receipts of the executing block. It hashes them only when the block ends.
type receiptLog struct {
	accounts  *accountTable
	blockTime protocol.Timestamp
	receipts  []protocol.Receipt
	// previous holds, for each receipt, the index of its account's previous receipt in the block, or noReceipt.
	previous []int32
}

func (l *receiptLog) beginBlock(accounts *accountTable, blockTime protocol.Timestamp, candidates *protocol.Body) {
	capacity := countCredits(candidates) + len(candidates.Transactions) + 1
	for _, transaction := range candidates.Transactions {
		if transaction.Recipient.Shard == accounts.shard {
			capacity++
		}
	}
	l.accounts, l.blockTime, l.receipts, l.previous = accounts, blockTime, make([]protocol.Receipt, 0, capacity), l.previous[:0]
}

// appendReceipt adds an entry to the account at accountIndex. The result is valid until the next call.
func (l *receiptLog) appendReceipt(accountIndex uint32, kind protocol.ReceiptKind) *protocol.Receipt {
	target := l.accounts.modifyRecord(accountIndex)
	target.entryCount++
	undo := &l.accounts.undo.entries[target.undoIndex]
	l.previous, undo.lastReceipt = append(l.previous, undo.lastReceipt), int32(len(l.receipts))
	l.receipts = append(l.receipts, protocol.Receipt{
		Kind: kind, Account: protocol.Address{Shard: l.accounts.shard, KeyHash: target.keyHash},
		Sequence: target.entryCount, PreviousHash: target.entryHash, Time: l.blockTime,
	})
	return &l.receipts[len(l.receipts)-1]
}

// finishBlock chains the receipts of each account, and stores each account's newest hash in its record.
func (l *receiptLog) finishBlock() ([]protocol.Receipt, *merkle.Tree) {
	receipts := l.receipts
	l.receipts = nil
	leaves := make([]protocol.Hash, len(receipts))
	for index := range receipts {
		if previous := l.previous[index]; previous != noReceipt {
			receipts[index].PreviousHash = leaves[previous]
		}
		l.accounts.hasher.HashValues(leaves[index:index+1], func(_ int, c *codec.Codec) { receipts[index].Code(c) })
	}
	for position := range l.accounts.undo.entries {
		if undo := &l.accounts.undo.entries[position]; undo.lastReceipt != noReceipt {
			l.accounts.getWritableRecord(undo.index).entryHash = leaves[undo.lastReceipt]
		}
	}
	return receipts, merkle.NewTree(leaves)
}
