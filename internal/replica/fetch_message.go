package replica

import (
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
	Block    *protocol.Block // Nil in a reply if the block is finalized or unknown.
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
	case fetchBlockReply:
		m.Hash.Code(c)
		codec.Optional(c, &m.Block, (*protocol.Block).Code)
	default:
		c.Failf("unknown fetch message kind %d", m.Kind)
	}
}
