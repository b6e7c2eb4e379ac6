package coldstore

import (
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// A sort key holds the first bits of an address, and in indexMask the index of a transfer or receipt in its segment.
const (
	indexBits = 24
	indexMask = 1<<indexBits - 1
	// counterBits of an address select its counter of transfers. Accounts that share one only seem busier.
	counterBits = 18
)

func getSortPrefix(account *protocol.Address) uint64 {
	return binary.BigEndian.Uint64(account.KeyHash[:]) &^ indexMask
}

// transfer is either a credit or a transaction of a body.
type transfer struct {
	credit      *protocol.OutboxEntry
	transaction *protocol.Transaction
}

func (t transfer) getID() *protocol.Hash {
	if t.credit != nil {
		return &t.credit.TransactionID
	}
	return &t.transaction.ID
}

// getLocalParties returns the sort prefixes of the sender and the recipient. A party of another shard is replaced by the other party.
func (t transfer) getLocalParties() (sender, recipient uint64) {
	switch sent := t.transaction; {
	case sent == nil:
		return getSortPrefix(&t.credit.Recipient), getSortPrefix(&t.credit.Recipient)
	case sent.Recipient.Shard != sent.Sender.Shard:
		return getSortPrefix(&sent.Sender), getSortPrefix(&sent.Sender)
	default:
		return getSortPrefix(&sent.Sender), getSortPrefix(&sent.Recipient)
	}
}

// transferOrder is the order in which a segment stores its transfers: by their owner, which is the party that has more of them. A busy
// account's statement thus reads consecutive transfers, and its receipts need not repeat them. A transfer's ordinal is its index in keys.
type transferOrder struct {
	transfers []transfer // In the order of execution.
	blockEnds []int      // The offset in transfers after each block.
	keys      []uint64   // The sorted keys of the owners and the indexes in transfers.
}

// sortTransfers takes the blocks of a segment.
func sortTransfers(blocks []*protocol.Block) *transferOrder {
	transferCount := 0
	for _, block := range blocks {
		transferCount += ledger.CountCredits(&block.Body) + len(block.Body.Transactions)
	}
	o := &transferOrder{transfers: make([]transfer, 0, transferCount)}
	for _, block := range blocks {
		for index := range block.Body.Slices {
			credits := block.Body.Slices[index].Entries
			for position := range credits {
				o.transfers = append(o.transfers, transfer{credit: &credits[position]})
			}
		}
		for _, transaction := range block.Body.Transactions {
			o.transfers = append(o.transfers, transfer{transaction: transaction})
		}
		o.blockEnds = append(o.blockEnds, len(o.transfers))
	}
	counts, recipients := make([]uint32, 1<<counterBits), make([]uint64, len(o.transfers))
	getCounter := func(prefix uint64) *uint32 { return &counts[prefix>>(64-counterBits)] }
	o.keys = make([]uint64, len(o.transfers))
	for index, next := range o.transfers {
		o.keys[index], recipients[index] = next.getLocalParties()
		if *getCounter(o.keys[index])++; recipients[index] != o.keys[index] {
			*getCounter(recipients[index])++
		}
	}
	for index, recipient := range recipients {
		if *getCounter(recipient) > *getCounter(o.keys[index]) {
			o.keys[index] = recipient
		}
		o.keys[index] |= uint64(index)
	}
	slices.Sort(o.keys)
	return o
}

func (o *transferOrder) getTransfer(ordinal uint64) (transfer, error) {
	if ordinal >= uint64(len(o.keys)) {
		return transfer{}, newOrdinalError(ordinal)
	}
	return o.transfers[o.keys[ordinal]&indexMask], nil
}
