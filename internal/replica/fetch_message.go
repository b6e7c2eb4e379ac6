package replica

import (
	"cmp"

	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagFetch = codec.Tag{Domain: "FE", Version: 1}

type fetchKind uint8

const (
	fetchBatchRequest fetchKind = iota + 1
	fetchBatchReply
	fetchBlockRequest
	fetchBlockReply
)

// fetchMessage is the payload of peer.TopicFetch.
type fetchMessage struct {
	Kind     fetchKind
	BatchIDs []protocol.Hash
	Batch    []byte
	Hash     protocol.Hash
	Height   uint64 // The requester's finalized height.
	// Blocks holds the requested block and then ancestors above Height. It is empty if the block is finalized or unknown.
	Blocks []*protocol.Block
}

func (m *fetchMessage) Code(c *codec.Codec) {
	c.Tag(tagFetch)
	c.Uint8((*uint8)(&m.Kind))
	switch m.Kind {
	case fetchBatchRequest:
		codec.List(c, &m.BatchIDs, protocol.MaxBlockBatches, (*protocol.Hash).Code)
	case fetchBatchReply:
		c.Bytes(&m.Batch, mempool.MaxBatchBytes)
	case fetchBlockRequest:
		m.Hash.Code(c)
		c.Varint(&m.Height)
	case fetchBlockReply:
		m.Hash.Code(c)
		codec.List(c, &m.Blocks, maxOrphans, func(block **protocol.Block, c *codec.Codec) {
			*block = cmp.Or(*block, new(protocol.Block))
			(*block).Code(c)
		})
	default:
		c.Failf("unknown fetch message kind %d", m.Kind)
	}
}
