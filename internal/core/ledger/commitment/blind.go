package commitment

import (
	"encoding/binary"

	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

var tagBlind = codec.Tag{Domain: "LB", Version: 1}

// fillBlindedLink sets link, which must be zero, to the link of an account's own leaf. Its NextHash is not zero, and it is below
// addressHash unless that has 135 leading zero bits, so the link's interval is empty.
func fillBlindedLink(link *protocol.AccountLink, addressHash *protocol.Hash, blind *recordstore.Blind) {
	const offset = len(link.NextHash) - len(blind)
	link.AddressHash = *addressHash
	link.NextHash[offset-1] = 1
	*(*recordstore.Blind)(link.NextHash[offset:]) = *blind
}

// DeriveBlinds replaces the blind of each record at indexes that needs one. It takes at most digest.BatchSize indexes. One blind
// reveals neither secret nor another blind.
func DeriveBlinds(store *recordstore.Store, secret *protocol.Hash, indexes []uint32) {
	selected := make([]uint32, 0, digest.BatchSize)
	for _, index := range indexes {
		if store.GetRecord(index).Has(recordstore.NeedsBlind) {
			selected = append(selected, index)
		}
	}
	var hashes [digest.BatchSize]protocol.Hash
	prefix := append(tagBlind.AppendEncoding(make([]byte, 0, 64)), secret[:]...)
	protocol.HashMessages(hashes[:len(selected)], func(output []byte, position int) []byte {
		return binary.BigEndian.AppendUint64(append(output, prefix...), uint64(store.FirstLeaf)+uint64(selected[position]))
	})
	for position, index := range selected {
		target := store.GetRecord(index)
		target.Blind = *(*recordstore.Blind)(hashes[position][:])
		target.Flags &^= recordstore.NeedsBlind
	}
}
