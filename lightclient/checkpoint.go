package lightclient

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagCheckpoint = codec.Tag{Domain: "LC", Version: 1}

// Checkpoint is all that a client remembers about one shard. A Client never modifies one in place.
type Checkpoint struct {
	Network  protocol.NetworkID
	Document protocol.StakeDocument // The newest trusted document.
	Closing  *protocol.Header       // The header that closed the previous epoch, if witnesses confirmed it.
	// Height and HeaderHash name the header that every later balance must extend. Height 0 names none.
	Height     uint64
	HeaderHash protocol.Hash
	// Header is that header with its certificate, if it is from the epoch of Document. A second one makes Evidence.
	Header   *protocol.CertifiedHeader
	Evidence *Evidence // Not nil once the client has halted.
}

// Code implements codec.Value.
func (k *Checkpoint) Code(c *codec.Codec) {
	hasHeader := c.ExtensibleTag(tagCheckpoint, k.Header != nil)
	k.Network.Code(c)
	k.Document.Code(c)
	codec.Optional(c, &k.Closing, (*protocol.Header).Code)
	c.Varint(&k.Height)
	k.HeaderHash.Code(c)
	codec.Optional(c, &k.Evidence, (*Evidence).Code)
	if hasHeader {
		if k.Header == nil {
			k.Header = &protocol.CertifiedHeader{}
		}
		k.Header.Code(c)
	}
}

// Store keeps checkpoints across restarts. Calls for different shards may be concurrent.
type Store interface {
	// LoadCheckpoint returns nil if the store has no checkpoint for shard.
	LoadCheckpoint(network protocol.NetworkID, shard protocol.ShardID) (*Checkpoint, error)
	// SaveCheckpoint must be atomic: after a crash the store holds the old or the new checkpoint. If clients
	// share the store, a checkpoint without Evidence must not replace one with it.
	SaveCheckpoint(checkpoint *Checkpoint) error
}

// HeightStore is an optional extension of Store. With it, a balance includes every result that any client of the store has verified.
// It reports no errors, because a verified result holds without it.
type HeightStore interface {
	// LoadHeight returns the highest height that was saved for shard, or 0.
	LoadHeight(network protocol.NetworkID, shard protocol.ShardID) uint64
	// SaveHeight is called for each new highest header, so it should not wait for a disk.
	SaveHeight(network protocol.NetworkID, shard protocol.ShardID, height uint64)
}
