package discovery

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxSectionChanges = 64
	maxSectionRecords = 2 * protocol.MaxCommitteeSize
)

var tagMessage = codec.Tag{Domain: "DM", Version: 2}

// ErrInvalidMessage means that a message does not fit this network's shards.
var ErrInvalidMessage = errors.New("invalid directory message")

// Message is the payload of peer.TopicDirectory. One with Summaries asks for a reply.
type Message struct {
	Shard       protocol.ShardID // Of the sender.
	Summaries   []Summary        // By shard.
	Sections    []Section        // Each for a different shard.
	IsTruncated bool             // The sender has more than fits in one message.
}

// Summary is what a requester knows about one shard.
type Summary struct {
	Epoch         uint64 // It needs the changes from the one that closes this epoch.
	LacksDocument bool   // It has only the hash of the document of Epoch.
	Digest        uint64 // Of its records of the members.
}

// Section carries updates of one shard.
type Section struct {
	Shard    protocol.ShardID
	Epoch    uint64                  // The sender's newest epoch; zero in a request.
	Document *protocol.StakeDocument // Of the epoch that the first change closes, for a requester that lacks it.
	Changes  []*protocol.EpochChange // Consecutive.
	Records  []Record
}

// Code implements codec.Value.
func (m *Message) Code(c *codec.Codec) {
	c.Tag(tagMessage)
	m.Shard.Code(c)
	codec.List(c, &m.Summaries, protocol.MaxShards, func(s *Summary, c *codec.Codec) {
		c.Varint(&s.Epoch)
		c.Bool(&s.LacksDocument)
		c.Uint64(&s.Digest)
	})
	codec.List(c, &m.Sections, protocol.MaxShards, (*Section).Code)
	c.Bool(&m.IsTruncated)
}

// Code implements codec.Value.
func (s *Section) Code(c *codec.Codec) {
	s.Shard.Code(c)
	c.Varint(&s.Epoch)
	codec.Optional(c, &s.Document, (*protocol.StakeDocument).Code)
	codeChanges(c, &s.Changes)
	codec.List(c, &s.Records, maxSectionRecords, (*Record).Code)
}

func codeChanges(c *codec.Codec, changes *[]*protocol.EpochChange) {
	codec.List(c, changes, maxSectionChanges, func(change **protocol.EpochChange, c *codec.Codec) {
		if c.IsDecoding() {
			*change = new(protocol.EpochChange)
		}
		(*change).Code(c)
	})
}

func (m *Message) validate(shardCount int) error {
	if int(m.Shard) >= shardCount || (len(m.Summaries) != 0 && len(m.Summaries) != shardCount) {
		return fmt.Errorf("%w: sender's shard is %d and it has %d summaries, but the network has %d shards",
			ErrInvalidMessage, m.Shard, len(m.Summaries), shardCount)
	}
	isSeen := make([]bool, shardCount)
	for index := range m.Sections {
		shard := m.Sections[index].Shard
		if int(shard) >= shardCount || isSeen[shard] {
			return fmt.Errorf("%w: section for shard %d is repeated or beyond the %d shards", ErrInvalidMessage, shard, shardCount)
		}
		isSeen[shard] = true
	}
	return nil
}
