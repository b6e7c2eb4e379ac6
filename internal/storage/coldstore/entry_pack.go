package coldstore

import (
	"bytes"
	"fmt"

	"github.com/nalora/nalora/protocol"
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
	// continuesRun omits the account, sequence and previous hash of an entry that follows its predecessor in the same pack.
	continuesRun = 1 << iota
	// The next three flags are only for linked entries.
	isCredit
	hasKeyNumber
	hasOutboxIndex
	// isLinked means that the entry holds only what its transfer in the object of blocks lacks.
	isLinked
)

// The columns of an entryPack.
const (
	columnFlags = iota
	columnPrefixDistance
	columnBlockOffset
	columnBlockDistance
	columnReceiptIndex
	columnSequence
	columnOrdinalDistance
	columnOrdinal
	columnFee
	columnKeyNumber
	columnOutboxIndex
)

// storedEntry is an element of an entryPack.
type storedEntry struct {
	flags, accountPrefix uint64
	// blockOffset is the height less the segment's first. index is in the block's receipt tree.
	blockOffset, index uint64
	sequence           uint64
	previousHash       []byte // Unless the entry continues a run.
	// A linked entry has the next group, and another has receipt, without what the other fields and the block's time imply.
	transferOrdinal, fee, keyNumber, outboxIndex uint64
	receipt                                      *protocol.Receipt
}

func getAccountPrefix(account *protocol.Address) uint64 {
	return uint64(account.KeyHash[0])<<16 | uint64(account.KeyHash[1])<<8 | uint64(account.KeyHash[2])
}

// codeEntry codes e as the successor of previous. Decoding needs a zero e.
func (e *storedEntry) codeEntry(p *packer, previous *storedEntry) {
	codeDistance := func(columnIndex int, value *uint64, base uint64) {
		distance := *value - base
		p.codeInteger(columnIndex, &distance)
		*value = base + distance
	}
	if p.codeInteger(columnFlags, &e.flags); e.flags&continuesRun != 0 {
		e.accountPrefix, e.sequence = previous.accountPrefix, previous.sequence+1
		codeDistance(columnBlockDistance, &e.blockOffset, previous.blockOffset)
	} else {
		codeDistance(columnPrefixDistance, &e.accountPrefix, previous.accountPrefix)
		p.codeInteger(columnBlockOffset, &e.blockOffset)
		p.codeInteger(columnSequence, &e.sequence)
		p.codeOpaque(&e.previousHash, hashBytes)
	}
	if p.codeInteger(columnReceiptIndex, &e.index); e.flags&isLinked != 0 {
		e.codeLink(p, previous)
		return
	}
	if p.isDecoding {
		e.receipt = new(protocol.Receipt)
	}
	e.receipt.Code(p.Codec)
}

func (e *storedEntry) codeLink(p *packer, previous *storedEntry) {
	if e.flags&continuesRun != 0 {
		codeNearIndex(p, columnOrdinalDistance, columnOrdinal, &e.transferOrdinal, previous.transferOrdinal)
	} else {
		p.codeInteger(columnOrdinal, &e.transferOrdinal)
	}
	if e.flags&isCredit == 0 {
		p.codeInteger(columnFee, &e.fee)
	}
	if e.flags&hasKeyNumber != 0 {
		p.codeInteger(columnKeyNumber, &e.keyNumber)
	}
	if e.flags&hasOutboxIndex != 0 {
		p.codeInteger(columnOutboxIndex, &e.outboxIndex)
	}
}

// entryPack is at most packEntries consecutive entries.
type entryPack []storedEntry

// codePack reuses the pack's memory when it decodes.
func (k *entryPack) codePack(p *packer) {
	count, previous := uint64(len(*k)), new(storedEntry)
	if p.Varint(&count); count == 0 || count > packEntries {
		p.Failf("a pack has %d entries, expected 1 to %d", count, packEntries)
		return
	} else if p.isDecoding {
		*k = append((*k)[:0], make(entryPack, count)...)
	}
	for index := range *k {
		(*k)[index].codeEntry(p, previous)
		previous = &(*k)[index]
	}
	if (*k)[0].flags&continuesRun != 0 {
		p.Failf("the first entry of a pack continues a run")
	}
}

// completeReceipt sets *receipt. A linked entry needs its transfer. One that continues a run needs the account of its predecessor,
// and its caller sets the previous hash.
func (e *storedEntry) completeReceipt(
	receipt *protocol.Receipt, time protocol.Timestamp, linked transfer, account *protocol.Address,
) error {
	if e.flags&isLinked != 0 {
		e.completeLinked(receipt, linked)
	} else if *receipt = *e.receipt; e.flags&continuesRun != 0 {
		receipt.Account = *account
	}
	receipt.Sequence, receipt.Time = e.sequence, time
	copy(receipt.PreviousHash[:], e.previousHash)
	if getAccountPrefix(&receipt.Account) != e.accountPrefix || (e.flags&continuesRun != 0 && receipt.Account != *account) {
		return fmt.Errorf("%w: receipt %d of block %d of its segment has another account", errInvalid, e.index, e.blockOffset)
	}
	return nil
}

func (e *storedEntry) completeLinked(receipt *protocol.Receipt, linked transfer) {
	*receipt = protocol.Receipt{Kind: protocol.ReceiptCredit, TransactionID: *linked.getID(), Fee: e.fee, OutboxIndex: e.outboxIndex}
	if credit := linked.credit; credit != nil {
		receipt.Account, receipt.Counterparty = credit.Recipient, credit.Sender
		receipt.Nonce, receipt.Amount, receipt.Reference = credit.Nonce, credit.Amount, credit.Reference
		return
	}
	sent := linked.transaction
	receipt.Nonce, receipt.Amount, receipt.Reference = sent.Nonce, sent.Amount, sent.Payload
	if e.flags&isCredit != 0 {
		receipt.Account, receipt.Counterparty = sent.Recipient, sent.Sender
	} else {
		receipt.Kind, receipt.Account, receipt.Counterparty = protocol.ReceiptDebit, sent.Sender, sent.Recipient
		receipt.Operation, receipt.PaymentKey = sent.Kind, sent.PaymentKey
	}
	if e.flags&hasKeyNumber != 0 {
		receipt.Nonce = protocol.KeyedNonceBase + sent.KeyPoint + e.keyNumber
	}
}

// linkReceipt makes e a linked entry for receipt. It counts the key's number from the transaction's point, which is usually near.
func (e *storedEntry) linkReceipt(receipt *protocol.Receipt, linked transfer) {
	if e.flags |= isLinked; receipt.Kind == protocol.ReceiptCredit {
		e.flags |= isCredit
	} else {
		e.fee = receipt.Fee
	}
	if receipt.Nonce > protocol.KeyedNonceBase && linked.transaction != nil {
		e.flags, e.keyNumber = e.flags|hasKeyNumber, receipt.GetKeyNumber()-linked.transaction.KeyPoint
	}
	if e.outboxIndex = receipt.OutboxIndex; e.outboxIndex != 0 {
		e.flags |= hasOutboxIndex
	}
}

// copyReceipt makes e an entry for receipt that is not linked.
func (e *storedEntry) copyReceipt(receipt *protocol.Receipt) {
	e.receipt = new(*receipt)
	if e.receipt.Sequence, e.receipt.PreviousHash, e.receipt.Time = 0, (protocol.Hash{}), 0; e.flags&continuesRun != 0 {
		e.receipt.Account = protocol.Address{}
	}
}

// linkChecker holds the buffer of canLink.
type linkChecker struct{ encodings []byte }

// canLink reports whether a link to linked restores all of receipt.
func (c *linkChecker) canLink(receipt *protocol.Receipt, linked transfer) bool {
	var stored storedEntry
	var restored protocol.Receipt
	stored.linkReceipt(receipt, linked)
	stored.completeLinked(&restored, linked)
	restored.Sequence, restored.PreviousHash, restored.Time = receipt.Sequence, receipt.PreviousHash, receipt.Time
	c.encodings = receipt.AppendEncoding(c.encodings[:0])
	length := len(c.encodings)
	c.encodings = restored.AppendEncoding(c.encodings)
	return bytes.Equal(c.encodings[:length], c.encodings[length:])
}
