package commitment

import (
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

var tagBlind = codec.Tag{Domain: "LB", Version: 1}

// blindOffset is that of the blind in the NextHash of an account's own link.
const blindOffset = len(protocol.Hash{}) - len(recordstore.Blind{})

// fillBlindedLink sets link, which must be zero, to the link of an account's own leaf. Its NextHash is not zero, and it is below
// addressHash unless that has 135 leading zero bits, so the link's interval is empty.
func fillBlindedLink(link *protocol.AccountLink, addressHash *protocol.Hash, blind *recordstore.Blind) {
	link.AddressHash = *addressHash
	link.NextHash[blindOffset-1] = 1
	*(*recordstore.Blind)(link.NextHash[blindOffset:]) = *blind
}

// DeriveBlinds replaces the blind of each record at indexes that needs one. One blind reveals
// neither secret nor another blind.
func DeriveBlinds(store *recordstore.Store, secret *protocol.Hash, indexes []uint32) {
	batch := takeLeafBatch()
	defer batch.release()
	for part := range slices.Chunk(indexes, leafBatchSize) {
		batch.setRecords(store, part)
		batch.deriveBlinds(secret)
	}
}

// deriveBlinds is DeriveBlinds for the records of b. A blind is the hash of tagBlind, secret and the leaf index.
func (b *leafBatch) deriveBlinds(secret *protocol.Hash) {
	var selected [leafBatchSize]*recordstore.Record
	count := 0
	for position, record := range b.records {
		if record.Has(recordstore.NeedsBlind) {
			message := &b.blindMessages[count]
			*(*protocol.Hash)(message[tagBytes:]) = *secret
			binary.BigEndian.PutUint64(message[tagBytes+len(secret):], uint64(b.store.FirstLeaf)+uint64(b.indexes[position]))
			selected[count], count = record, count+1
		}
	}
	digest.RunJobs(b.blindJobs[:count])
	for position, record := range selected[:count] {
		record.Blind = recordstore.Blind(b.blindHashes[position][:])
		record.Flags &^= recordstore.NeedsBlind
	}
}
