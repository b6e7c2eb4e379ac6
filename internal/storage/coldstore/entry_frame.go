package coldstore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Entry is a receipt with its position in the chain. It is immutable.
type Entry struct {
	Receipt       *protocol.Receipt
	Encoded       []byte // The encoding of Receipt.
	Height, Index uint64 // Index is in the block's receipt tree.
	hash          protocol.Hash
}

// Flags of a storedEntry.
const (
	// isLinked means that the entry holds only what a transaction or credit in its block's body lacks. That saves 56 bytes and the
	// reference, and costs a reader the body. So the entries of a busy account are not linked, and its statement reads no block.
	isLinked = 1 << iota
	// continuesRun omits the account, sequence and previous hash of an entry that follows its predecessor. Neither is linked.
	continuesRun
	// The remaining flags are only for linked entries.
	isCredit
	hasKeyNumber
	hasOutboxIndex
)

// storedEntry is an element of a frame of entries.
type storedEntry struct {
	flags         uint8
	accountPrefix uint64
	// blockOffset is the height less the segment's first. index is in the block's receipt tree.
	blockOffset, index uint64
	// transferIndex counts the credits of the body and then its transactions. Only a linked entry has one.
	transferIndex uint64
	// receipt lacks its time, and what the flags omit. A linked entry has the key's number as its nonce.
	receipt protocol.Receipt
}

func getAccountPrefix(account *protocol.Address) uint64 {
	return uint64(account.KeyHash[0])<<16 | uint64(account.KeyHash[1])<<8 | uint64(account.KeyHash[2])
}

// codeEntry codes e as the successor of an entry with previousPrefix. Decoding needs a zero e.
func (e *storedEntry) codeEntry(previousPrefix uint64, c *codec.Codec) {
	distance, receipt := e.accountPrefix-previousPrefix, &e.receipt
	c.Uint8(&e.flags)
	c.Varint(&distance)
	e.accountPrefix = previousPrefix + distance
	c.Varint(&e.blockOffset)
	if c.Varint(&e.index); e.flags&isLinked == 0 {
		receipt.Code(c)
		return
	}
	c.Varint(&e.transferIndex)
	c.Varint(&receipt.Sequence)
	if e.flags&isCredit == 0 {
		c.Varint(&receipt.Fee)
	}
	if e.flags&hasKeyNumber != 0 {
		c.Varint(&receipt.Nonce)
	}
	if e.flags&hasOutboxIndex != 0 {
		c.Varint(&receipt.OutboxIndex)
	}
	receipt.PreviousHash.Code(c)
}

// entryFrame is at most frameEntries consecutive entries.
type entryFrame []storedEntry

// Code implements codec.Value. Decoding reuses the frame's memory.
func (f *entryFrame) Code(c *codec.Codec) {
	if count := c.Length(len(*f), frameEntries); c.IsDecoding() {
		*f = append((*f)[:0], make(entryFrame, count)...)
	}
	var previousPrefix uint64
	for index := range *f {
		(*f)[index].codeEntry(previousPrefix, c)
		previousPrefix = (*f)[index].accountPrefix
	}
}

const noTransfer = math.MaxUint64

// transferList is the credits and the transactions of one body.
type transferList struct {
	credits      []*protocol.OutboxEntry
	transactions []*protocol.Transaction
	encodings    []byte // The buffer of canLink.
}

func listTransfers(body *protocol.Body) transferList {
	list := transferList{transactions: body.Transactions}
	for index := range body.Slices {
		for position := range body.Slices[index].Entries {
			list.credits = append(list.credits, &body.Slices[index].Entries[position])
		}
	}
	return list
}

// findTransfer returns the first index from begin on of a transfer with id, or noTransfer.
func (l *transferList) findTransfer(id *protocol.Hash, begin uint64) uint64 {
	for index := int(begin); index < len(l.credits)+len(l.transactions); index++ {
		if index < len(l.credits) {
			if l.credits[index].TransactionID == *id {
				return uint64(index)
			}
		} else if l.transactions[index-len(l.credits)].ID == *id {
			return uint64(index)
		}
	}
	return noTransfer
}

// completeLinked turns receipt, which must be a copy of that of the linked entry e, into the whole receipt apart from its time.
func (e *storedEntry) completeLinked(receipt *protocol.Receipt, transfers *transferList) error {
	keyNumber, creditCount := receipt.Nonce, uint64(len(transfers.credits))
	switch {
	case e.transferIndex < creditCount:
		credit := transfers.credits[e.transferIndex]
		receipt.Kind, receipt.Account, receipt.Counterparty = protocol.ReceiptCredit, credit.Recipient, credit.Sender
		receipt.TransactionID, receipt.Nonce = credit.TransactionID, credit.Nonce
		receipt.Amount, receipt.Reference = credit.Amount, credit.Reference
	case e.transferIndex-creditCount < uint64(len(transfers.transactions)):
		sent := transfers.transactions[e.transferIndex-creditCount]
		receipt.TransactionID, receipt.Nonce, receipt.Amount, receipt.Reference = sent.ID, sent.Nonce, sent.Amount, sent.Payload
		if e.flags&isCredit != 0 {
			receipt.Kind, receipt.Account, receipt.Counterparty = protocol.ReceiptCredit, sent.Recipient, sent.Sender
		} else {
			receipt.Kind, receipt.Account, receipt.Counterparty = protocol.ReceiptDebit, sent.Sender, sent.Recipient
			receipt.Operation, receipt.PaymentKey = sent.Kind, sent.PaymentKey
		}
		if e.flags&hasKeyNumber != 0 {
			receipt.Nonce = protocol.KeyedNonceBase + keyNumber
		}
	default:
		return fmt.Errorf("%w: an entry names transfer %d of a block with %d credits and %d transactions",
			errInvalid, e.transferIndex, creditCount, len(transfers.transactions))
	}
	return nil
}

// linkReceipt makes e a linked entry for receipt. e.transferIndex must be set.
func (e *storedEntry) linkReceipt(receipt *protocol.Receipt, transfers *transferList) {
	e.flags = isLinked
	e.receipt = protocol.Receipt{Sequence: receipt.Sequence, PreviousHash: receipt.PreviousHash, OutboxIndex: receipt.OutboxIndex}
	if receipt.Kind == protocol.ReceiptCredit {
		e.flags |= isCredit
	} else {
		e.receipt.Fee = receipt.Fee
	}
	if receipt.Nonce > protocol.KeyedNonceBase && e.transferIndex >= uint64(len(transfers.credits)) {
		e.flags, e.receipt.Nonce = e.flags|hasKeyNumber, receipt.GetKeyNumber()
	}
	if receipt.OutboxIndex != 0 {
		e.flags |= hasOutboxIndex
	}
}

// canLink reports whether a link to the transfer at transferIndex restores all of receipt.
func (l *transferList) canLink(receipt *protocol.Receipt, transferIndex uint64) bool {
	stored := storedEntry{transferIndex: transferIndex}
	stored.linkReceipt(receipt, l)
	stored.receipt.Time = receipt.Time
	if stored.completeLinked(&stored.receipt, l) != nil {
		return false
	}
	l.encodings = receipt.AppendEncoding(l.encodings[:0])
	length := len(l.encodings)
	l.encodings = stored.receipt.AppendEncoding(l.encodings)
	return bytes.Equal(l.encodings[:length], l.encodings[length:])
}

// completeUnlinked is completeLinked for the other entries. previous is the frame's previous entry, or nil if that is linked.
func (e *storedEntry) completeUnlinked(receipt, previous *protocol.Receipt, previousHash *protocol.Hash) error {
	if e.flags&continuesRun == 0 {
		return nil
	} else if previous == nil {
		return fmt.Errorf("%w: an entry continues a run that has not begun", errInvalid)
	}
	receipt.Account, receipt.Sequence, receipt.PreviousHash = previous.Account, previous.Sequence+1, *previousHash
	return nil
}

func (e *storedEntry) newEntry(heights segment, receipt *protocol.Receipt) Entry {
	encoded := receipt.AppendEncoding(make([]byte, 0, 192))
	return Entry{Receipt: receipt, Encoded: encoded, Height: heights.Begin + e.blockOffset, Index: e.index, hash: sha256.Sum256(encoded)}
}
