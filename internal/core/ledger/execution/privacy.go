package execution

import (
	"crypto/sha256"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagSecret       = codec.Tag{Domain: "LS", Version: 1}
	tagPrivateState = codec.Tag{Domain: "LP", Version: 1}
)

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

// PrivateState is what a header from version 2 on commits to and no proof opens. The secret blinds its hash.
type PrivateState struct {
	Secret         protocol.Hash
	RecentKeysHash protocol.Hash
}

// computeHash returns the last leaf of Header.Channels, which also covers layout and the amounts of channels.
func (p *PrivateState) computeHash(layout protocol.StateLayout, channels []protocol.Channel) protocol.Hash {
	var c codec.Codec
	c.ExtensibleTag(tagPrivateState, layout == protocol.LayoutSplit)
	p.Secret.Code(&c)
	p.RecentKeysHash.Code(&c)
	for index := range channels {
		c.Uint64(&channels[index].SentAmount)
		c.Uint64(&channels[index].ReceivedAmount)
	}
	return sha256.Sum256(c.Buffer())
}
