package relay

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagMessage = codec.Tag{Domain: "RL", Version: 1}

// position is a point in a channel: the source epoch whose committee certifies the next slice, and the
// index of the next entry.
type position struct {
	Epoch uint64
	Index uint64
}

func (p *position) Code(c *codec.Codec) {
	c.Varint(&p.Epoch)
	c.Varint(&p.Index)
}

func (p position) isBefore(other position) bool {
	return p.Epoch < other.Epoch || (p.Epoch == other.Epoch && p.Index < other.Index)
}

func getStart(slice *protocol.Slice) position {
	return position{Epoch: slice.Source.Header.Epoch, Index: slice.FirstIndex}
}

func getEnd(slice *protocol.Slice) position {
	end := position{Epoch: slice.Source.Header.Epoch, Index: slice.FirstIndex + uint64(len(slice.Entries))}
	if slice.NextDocument != nil {
		end.Epoch++
	}
	return end
}

func getAcknowledgement(slice *protocol.Slice) uint64 { return slice.Channel.Channel.Inbox.Size }

// subscription opens or renews a stream. A new StreamID restarts the stream at Position.
type subscription struct {
	StreamID     uint64
	Position     position
	IndexLimit   uint64 // The source sends no entry at or above this index.
	Acknowledged uint64 // The destination's record of the source's own cursor.
}

func (s *subscription) Code(c *codec.Codec) {
	c.Varint(&s.StreamID)
	s.Position.Code(c)
	c.Varint(&s.IndexLimit)
	c.Varint(&s.Acknowledged)
}

// delivery is the next slice of a stream, or a keep-alive without one.
type delivery struct {
	StreamID uint64
	Position position           // The end of everything sent so far, which reveals a lost message.
	TipTime  protocol.Timestamp // Of the sender's newest finalized block.
	Slice    *protocol.Slice
}

func (d *delivery) Code(c *codec.Codec) {
	c.Varint(&d.StreamID)
	d.Position.Code(c)
	d.TipTime.Code(c)
	codec.Optional(c, &d.Slice, (*protocol.Slice).Code)
}

// message is the payload of peer.TopicRelay. Exactly one field is set.
type message struct {
	Subscription *subscription
	Delivery     *delivery
	Offer        []protocol.Slice // From a carrier to the next proposer of its own shard.
}

func (m *message) Code(c *codec.Codec) {
	c.Tag(tagMessage)
	codec.Optional(c, &m.Subscription, (*subscription).Code)
	codec.Optional(c, &m.Delivery, (*delivery).Code)
	codec.List(c, &m.Offer, protocol.MaxBlockSlices, (*protocol.Slice).Code)
	fieldCount := 0
	for _, isSet := range []bool{m.Subscription != nil, m.Delivery != nil, len(m.Offer) > 0} {
		if isSet {
			fieldCount++
		}
	}
	if fieldCount != 1 {
		c.Failf("relay message has %d fields, expected 1", fieldCount)
	}
}
