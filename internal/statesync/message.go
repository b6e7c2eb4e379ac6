package statesync

import (
	"fmt"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol/codec"
)

var tagMessage = codec.Tag{Domain: "SY", Version: 1}

type messageKind uint8

// Message kinds. Those up to kindFeed use peer.TopicFeed, and the others peer.TopicSync.
const (
	kindPoll         messageKind = iota + 1 // Answered by kindStatus.
	kindSubscribe                           // Starts or renews a subscription; answered by kindStatus.
	kindUnsubscribe                         // Not answered.
	kindStatus                              // No body.
	kindGetInventory                        // Answered by kindInventory.
	kindInventory                           // An inventoryReport. It also follows kindStatus if the sender needs an offer.
	kindFeed                                // A runList.
	// An offer answers an inventory, and opens the connection for the blocks.
	kindOfferBlocks   // The sender is ahead of the receiver.
	kindOfferBackfill // The sender can continue one of the receiver's gaps.
	kindGetBlocks     // A rangeRequest for a runList.
	kindGetBackfill   // A rangeRequest for a runList, which starts at the source's first block if that is later.
	kindGetHashes     // A rangeRequest for a chain.HashRun.
	kindGetParts      // A chain.PartRequest.
	kindData          // The answer to a request.
	kindRefusal       // The source lacks the data, or the requester is too far behind.
	kindBusy          // The source is serving too many requests.
	kindWorking       // The source is still preparing the answer to a repeated request.
)

const (
	envelopeBytes = 22 // The size of an encoded envelope.
	lengthBytes   = 4  // Bounds the prefix of a block or part.
)

// envelope starts every message. The body follows without a length, so that it is never copied.
type envelope struct {
	kind      messageKind
	requestID uint64
	isLagging bool   // The sender is itself catching up, so its height says nothing about the shard's tip.
	height    uint64 // The sender's claim about its finalized height.
}

func (e *envelope) Code(c *codec.Codec) {
	c.Tag(tagMessage)
	c.Uint8((*uint8)(&e.kind))
	if e.kind < kindPoll || e.kind > kindWorking {
		c.Failf("unknown sync message kind %d", e.kind)
	}
	c.Uint64(&e.requestID)
	c.Bool(&e.isLagging)
	c.Uint64(&e.height)
}

func (k messageKind) getTopic() peer.Topic {
	if k <= kindFeed {
		return peer.TopicFeed
	}
	return peer.TopicSync
}

func decodeMessage(topic peer.Topic, payload []byte) (header envelope, body []byte, err error) {
	length := min(envelopeBytes, len(payload))
	if err := codec.Decode(payload[:length], &header); err != nil {
		return header, nil, err
	}
	if header.kind.getTopic() != topic {
		return header, nil, fmt.Errorf("%w: sync message kind %d on topic %d", codec.ErrMalformed, header.kind, topic)
	}
	return header, payload[length:], nil
}

// isLagging ignores a mere request of a node that has reached the tip, because any peer's false height causes one.
func (s *Syncer) isLagging() bool {
	d, f := &s.download, &s.follower
	return d.isStreaming || d.restore != nil || (!f.hasReachedTip && (d.isBusy || f.isEnabled))
}

func (s *Syncer) newEnvelope(kind messageKind, requestID uint64) envelope {
	return envelope{kind: kind, requestID: requestID, isLagging: s.isLagging(), height: s.getHeight()}
}

// encodeMessage returns the message with this envelope and body, which may be nil.
func (e envelope) encodeMessage(body codec.Value) []byte {
	capacity := 64
	switch list := body.(type) {
	case *chain.PartList:
		for _, part := range *list {
			capacity += lengthBytes + len(part)
		}
	case *runList:
		for index := range *list {
			capacity += estimateRunBytes(&(*list)[index])
		}
	}
	payload := codec.Append(make([]byte, 0, capacity), &e)
	if body != nil {
		payload = codec.Append(payload, body)
	}
	return payload
}

func (s *Syncer) sendMessage(to peer.ID, kind messageKind, requestID uint64, body codec.Value) {
	s.config.Network.Send(to, kind.getTopic(), s.newEnvelope(kind, requestID).encodeMessage(body))
}

// maxMessageRuns bounds the epochs that one message spans.
const maxMessageRuns = 64

// runList holds one or more consecutive runs.
type runList []chain.Run

func (l *runList) Code(c *codec.Codec) {
	codec.List(c, (*[]chain.Run)(l), maxMessageRuns, (*chain.Run).Code)
	if len(*l) == 0 {
		c.Failf("message has no run, expected 1 to %d", maxMessageRuns)
	}
}

// estimateRunBytes returns about the size of the encoded run.
func estimateRunBytes(run *chain.Run) int {
	const proofBytes = 4096
	byteCount := proofBytes
	for _, block := range run.Blocks {
		byteCount += lengthBytes + len(block)
	}
	return byteCount
}

// rangeRequest asks for data from firstHeight on.
type rangeRequest struct {
	firstHeight uint64
	// limit is Config.MaxCatchUpBytes for kindGetBlocks, and the tree size for kindGetHashes.
	limit uint64
}

func (r *rangeRequest) Code(c *codec.Codec) {
	c.Varint(&r.firstHeight)
	c.Varint(&r.limit)
}
