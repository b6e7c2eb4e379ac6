package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagBlind        = codec.Tag{Domain: "LB", Version: 1}
	tagSecret       = codec.Tag{Domain: "LS", Version: 1}
	tagPrivateState = codec.Tag{Domain: "LP", Version: 1}
)

// blind is the secret that keeps the hash of an account's leaf from confirming a guess of its balance.
type blind [15]byte

// fillLink sets link, which must be zero, to the link of the account's own leaf. Its NextHash is not zero, and it is below
// addressHash unless that has 135 leading zero bits, so the link's interval is empty.
func (b *blind) fillLink(link *protocol.AccountLink, addressHash *protocol.Hash) {
	const offset = len(link.NextHash) - len(b)
	link.AddressHash = *addressHash
	link.NextHash[offset-1] = 1
	*(*blind)(link.NextHash[offset:]) = *b
}

// deriveBlinds replaces the blind of each record at indexes that needs one. It takes at most hashBatchSize indexes. One blind
// reveals neither secret nor another blind.
func (s *recordStore) deriveBlinds(secret *protocol.Hash, indexes []uint32) {
	selected := make([]uint32, 0, hashBatchSize)
	for _, index := range indexes {
		if s.getRecord(index).needsBlind {
			selected = append(selected, index)
		}
	}
	var hashes [hashBatchSize]protocol.Hash
	prefix := append(tagBlind.AppendEncoding(make([]byte, 0, 64)), secret[:]...)
	protocol.HashMessages(hashes[:len(selected)], func(output []byte, position int) []byte {
		return binary.BigEndian.AppendUint64(append(output, prefix...), uint64(selected[position]))
	})
	for position, index := range selected {
		target := s.getRecord(index)
		target.blind = *(*blind)(hashes[position][:])
		target.needsBlind = false
	}
}

// advanceSecret returns the shard's secret after a block with the slices credited and the concatenated transactionIDs.
// A transaction ID covers a signature and is known only to the parties, so whoever is not a party to every transfer since
// the genesis cannot compute the result.
func advanceSecret(secret protocol.Hash, credited []protocol.Slice, transactionIDs []byte) protocol.Hash {
	hasher := sha256.New()
	buffer := append(tagSecret.AppendEncoding(make([]byte, 0, 1024)), secret[:]...)
	for index := range credited {
		for position := range credited[index].Entries {
			if len(buffer)+len(secret) > cap(buffer) {
				hasher.Write(buffer)
				buffer = buffer[:0]
			}
			buffer = append(buffer, credited[index].Entries[position].TransactionID[:]...)
		}
	}
	hasher.Write(buffer)
	hasher.Write(transactionIDs)
	return protocol.Hash(hasher.Sum(buffer[:0]))
}

// privateState is what a header of version 2 commits to and no proof opens. The secret blinds its hash.
type privateState struct {
	secret         protocol.Hash
	recentKeysHash protocol.Hash
}

// computeHash returns the last leaf of Header.Channels, which also covers the amounts of channels.
func (p *privateState) computeHash(channels []protocol.Channel) protocol.Hash {
	var c codec.Codec
	c.Tag(tagPrivateState)
	p.secret.Code(&c)
	p.recentKeysHash.Code(&c)
	for index := range channels {
		c.Uint64(&channels[index].SentAmount)
		c.Uint64(&channels[index].ReceivedAmount)
	}
	return sha256.Sum256(c.Buffer())
}
