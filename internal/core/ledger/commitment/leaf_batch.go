package commitment

import (
	"encoding/binary"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	// leafBatchSize is the number of leaves whose messages and records fit the level 1 cache.
	leafBatchSize = 32
	tagBytes      = 4
	blockBytes    = 64
	// linkBlindOffset is that of the blind in the encoding of a blinded link.
	linkBlindOffset = tagBytes + len(protocol.Hash{}) + blindOffset
)

// leafBatch hashes the leaves of a few accounts. A leaf takes five hashes, of which four have messages of a fixed length. Those keep their
// tags, their padding and their jobs, and each digest goes straight into the message that contains it.
type leafBatch struct {
	store   *recordstore.Store
	indexes []uint32
	records []*recordstore.Record // At indexes.

	blindMessages, addressMessages [leafBatchSize][blockBytes]byte
	linkMessages                   [leafBatchSize][2 * blockBytes]byte
	accountMessages                []byte
	blindHashes                    [leafBatchSize]protocol.Hash
	// children holds the hashes of each leaf's link and account.
	children                                      [2 * leafBatchSize]protocol.Hash
	blindJobs, addressJobs, linkJobs, accountJobs [leafBatchSize]digest.Job
}

var leafBatchPool = sync.Pool{New: func() any {
	b := &leafBatch{records: make([]*recordstore.Record, leafBatchSize)}
	var link protocol.AccountLink
	fillBlindedLink(&link, new(protocol.Hash), new(recordstore.Blind))
	blindMessage := digest.AppendPadding(append(tagBlind.AppendEncoding(nil), make([]byte, len(protocol.Hash{})+8)...), 0)
	addressMessage := digest.AppendPadding(new(protocol.Address).AppendEncoding(nil), 0)
	linkMessage := digest.AppendPadding(link.AppendEncoding(nil), 0)
	for position := range leafBatchSize {
		copy(b.blindMessages[position][:], blindMessage)
		copy(b.addressMessages[position][:], addressMessage)
		copy(b.linkMessages[position][:], linkMessage)
		b.blindJobs[position] = digest.NewJob(b.blindMessages[position][:], (*[32]byte)(&b.blindHashes[position]))
		b.addressJobs[position] = digest.NewJob(b.addressMessages[position][:], (*[32]byte)(b.linkMessages[position][tagBytes:]))
		b.linkJobs[position] = digest.NewJob(b.linkMessages[position][:], (*[32]byte)(&b.children[2*position]))
	}
	return b
}}

func takeLeafBatch() *leafBatch { return leafBatchPool.Get().(*leafBatch) }

// setRecords takes at most leafBatchSize ascending indexes.
func (b *leafBatch) setRecords(store *recordstore.Store, indexes []uint32) {
	b.store, b.indexes, b.records = store, indexes, b.records[:len(indexes)]
	for position, index := range indexes {
		b.records[position] = store.GetRecord(index)
	}
}

// hashAddresses precedes hashBlindedLinks.
func (b *leafBatch) hashAddresses() {
	for position, record := range b.records {
		message := &b.addressMessages[position]
		binary.BigEndian.PutUint16(message[:], uint16(b.store.Shard))
		*(*[16]byte)(message[2:]), *(*[4]byte)(message[18:]) = [16]byte(record.KeyHash[:]), [4]byte(record.KeyHash[16:])
	}
	digest.RunJobs(b.addressJobs[:len(b.records)])
}

// hashBlindedLinks sets the left children.
func (b *leafBatch) hashBlindedLinks() {
	for position, record := range b.records {
		*(*recordstore.Blind)(b.linkMessages[position][linkBlindOffset:]) = record.Blind
	}
	digest.RunJobs(b.linkJobs[:len(b.records)])
}

// hashAccounts sets the right children.
func (b *leafBatch) hashAccounts() {
	output := b.accountMessages[:0]
	for position, index := range b.indexes {
		start := len(output)
		output = digest.AppendPadding(b.store.AppendHashInput(output, index), start)
		b.accountJobs[position] = digest.NewJob(output[start:], (*[32]byte)(&b.children[2*position+1]))
	}
	b.accountMessages = output
	if digest.RunJobs(b.accountJobs[:len(b.indexes)]); b.store.IsListHead(b.indexes[0]) {
		b.children[1] = protocol.Hash{}
	}
}

// hashLeaves sets leaves to those with the accounts of b. Between its steps it prefetches the records at nextIndexes.
func (b *leafBatch) hashLeaves(leaves []protocol.Hash, layout protocol.StateLayout, nextIndexes []uint32) {
	prefetchQuarter := func(quarter int) {
		b.store.PrefetchRecords(nextIndexes[quarter*len(nextIndexes)/4 : (quarter+1)*len(nextIndexes)/4])
	}
	prefetchQuarter(0)
	b.hashAccounts()
	if prefetchQuarter(1); layout == protocol.LayoutPlain {
		for position, record := range b.records {
			b.children[2*position] = record.LinkHash
		}
	} else {
		b.hashAddresses()
		prefetchQuarter(2)
		b.hashBlindedLinks()
	}
	prefetchQuarter(3)
	digest.SumPairs(leaves[:len(b.records)], b.children[:])
}

// release returns b to its pool. It would otherwise keep evicted pages in memory.
func (b *leafBatch) release() {
	clear(b.records[:leafBatchSize])
	b.store, b.indexes = nil, nil
	leafBatchPool.Put(b)
}
