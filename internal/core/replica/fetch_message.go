package replica

import (
	"cmp"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagFetch = codec.Tag{Domain: "FE", Version: 2}

// FetchKind is the type of a FetchMessage.
type FetchKind uint8

// Kinds of FetchMessage.
const (
	FetchBatchRequest FetchKind = iota + 1
	FetchBatchReply
	FetchBlockRequest
	FetchBlockReply
	FetchEntryRequest // The reply is an offer on peer.TopicRelay.
)

// FetchMessage is the payload of peer.TopicFetch.
type FetchMessage struct {
	Kind     FetchKind
	BatchIDs []protocol.Hash
	Batch    []byte
	Ranges   []relay.EntryRange
	Hash     protocol.Hash
	Height   uint64 // The requester's finalized height.
	IsUrgent bool   // The request is also for recently finalized blocks.
	// Blocks holds the requested block and then ancestors above Height. It is empty if the block is finalized or unknown.
	Blocks []*protocol.Block
}

// Code implements codec.Value.
func (m *FetchMessage) Code(c *codec.Codec) {
	c.Tag(tagFetch)
	c.Uint8((*uint8)(&m.Kind))
	switch m.Kind {
	case FetchBatchRequest:
		codec.List(c, &m.BatchIDs, protocol.MaxBlockBatches, (*protocol.Hash).Code)
	case FetchBatchReply:
		c.Bytes(&m.Batch, mempool.MaxBatchBytes)
	case FetchEntryRequest:
		codec.List(c, &m.Ranges, protocol.MaxBlockSlices, (*relay.EntryRange).Code)
	case FetchBlockRequest:
		m.Hash.Code(c)
		c.Varint(&m.Height)
		c.Bool(&m.IsUrgent)
	case FetchBlockReply:
		m.Hash.Code(c)
		codec.List(c, &m.Blocks, maxOrphans, func(block **protocol.Block, c *codec.Codec) {
			*block = cmp.Or(*block, new(protocol.Block))
			(*block).Code(c)
		})
	default:
		c.Failf("unknown fetch message kind %d", m.Kind)
	}
}

// blockReplyHeader decodes a FetchBlockReply without its blocks, and refuses every other kind.
type blockReplyHeader struct{ hash protocol.Hash }

func (h *blockReplyHeader) Code(c *codec.Codec) {
	var kind FetchKind
	c.Tag(tagFetch)
	if c.Uint8((*uint8)(&kind)); kind != FetchBlockReply {
		c.Failf("fetch message has the kind %d, expected %d", kind, FetchBlockReply)
	}
	h.hash.Code(c)
	c.Alias(new([]byte), len(c.Buffer()))
}
