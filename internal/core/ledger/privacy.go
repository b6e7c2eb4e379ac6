package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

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

// newLink returns the link of the account's own leaf. Its NextHash is not zero, and it is below addressHash unless
// that has 135 leading zero bits, so the link's interval is empty.
func (b *blind) newLink(addressHash *protocol.Hash) protocol.AccountLink {
	link := protocol.AccountLink{AddressHash: *addressHash}
	const offset = len(link.NextHash) - len(b)
	link.NextHash[offset-1] = 1
	copy(link.NextHash[offset:], b[:])
	return link
}

// deriveBlinds replaces the blinds of the records at indexes. One blind reveals neither secret nor another blind.
func (s *recordStore) deriveBlinds(secret *protocol.Hash, indexes []uint32) {
	var hashes [hashBatchSize]protocol.Hash
	prefix := tagBlind.AppendEncoding(make([]byte, 0, 64))
	prefix = append(prefix, secret[:]...)
	for batch := range slices.Chunk(indexes, hashBatchSize) {
		protocol.HashMessages(hashes[:len(batch)], func(output []byte, position int) []byte {
			return binary.BigEndian.AppendUint64(append(output, prefix...), uint64(batch[position]))
		})
		for position, index := range batch {
			s.getRecord(index).blind = blind(hashes[position][:])
		}
	}
}

// advanceSecret returns the shard's secret after body. A transaction ID covers a signature and is known only to the
// parties, so whoever is not a party to every transfer since the genesis cannot compute the result.
func advanceSecret(secret protocol.Hash, body *protocol.Body) protocol.Hash {
	var c codec.Codec
	c.Reset(make([]byte, 0, len(secret)*(2+CountCredits(body)+len(body.Transactions))))
	c.Tag(tagSecret)
	secret.Code(&c)
	for _, slice := range body.Slices {
		for index := range slice.Entries {
			slice.Entries[index].TransactionID.Code(&c)
		}
	}
	for _, transaction := range body.Transactions {
		transaction.ID.Code(&c)
	}
	return sha256.Sum256(c.Buffer())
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
