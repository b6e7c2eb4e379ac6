package recordstore

import (
	"encoding/binary"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

var tagBlind = codec.Tag{Domain: "LB", Version: 1}

// blind is the secret that keeps the hash of an account's leaf from confirming a guess of its balance.
type blind [15]byte

// FillLink sets link, which must be zero, to the link of the account's own leaf. Its NextHash is not zero, and it is below
// addressHash unless that has 135 leading zero bits, so the link's interval is empty.
func (b *blind) FillLink(link *protocol.AccountLink, addressHash *protocol.Hash) {
	const offset = len(link.NextHash) - len(b)
	link.AddressHash = *addressHash
	link.NextHash[offset-1] = 1
	*(*blind)(link.NextHash[offset:]) = *b
}

// DeriveBlinds replaces the blind of each record at indexes that needs one. It takes at most digest.BatchSize indexes. One blind
// reveals neither secret nor another blind.
func (s *Store) DeriveBlinds(secret *protocol.Hash, indexes []uint32) {
	selected := make([]uint32, 0, digest.BatchSize)
	for _, index := range indexes {
		if s.GetRecord(index).NeedsBlind {
			selected = append(selected, index)
		}
	}
	var hashes [digest.BatchSize]protocol.Hash
	prefix := append(tagBlind.AppendEncoding(make([]byte, 0, 64)), secret[:]...)
	protocol.HashMessages(hashes[:len(selected)], func(output []byte, position int) []byte {
		return binary.BigEndian.AppendUint64(append(output, prefix...), uint64(selected[position]))
	})
	for position, index := range selected {
		target := s.GetRecord(index)
		target.Blind = *(*blind)(hashes[position][:])
		target.NeedsBlind = false
	}
}
