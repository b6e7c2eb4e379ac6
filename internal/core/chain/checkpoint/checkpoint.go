package checkpoint

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Checkpoint names a stored ledger snapshot. ID 0 is the genesis state, which is not stored.
type Checkpoint struct {
	ID     uint64
	Header protocol.Header
	Bytes  uint64
}

// Code implements codec.Value.
func (p *Checkpoint) Code(c *codec.Codec) {
	c.Varint(&p.ID)
	p.Header.Code(c)
	c.Varint(&p.Bytes)
}
