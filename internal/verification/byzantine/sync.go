package byzantine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/statesync"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	falseHeight = 1 << 40
	// refusalDelay is too short for a timeout.
	refusalDelay       = 80 * time.Millisecond
	falseReferralCount = 16
)

func (n *Node) floodSyncMessage(header statesync.Envelope, body codec.Value) {
	n.sendToHonestMembers(header.Kind.GetTopic(), header.EncodeMessage(body), 1)
}

// falseHeights claims to be far ahead and to have every block. It feeds nobody, and refuses each request after a while.
type falseHeights struct{}

func (falseHeights) sendFlood(n *Node) {
	n.floodSyncMessage(statesync.Envelope{Kind: statesync.KindStatus, Height: falseHeight}, nil)
	n.floodSyncMessage(statesync.Envelope{Kind: statesync.KindOfferBlocks, Height: falseHeight}, nil)
	n.floodSyncMessage(statesync.Envelope{Kind: statesync.KindInventory, Height: falseHeight},
		&statesync.InventoryReport{Inventory: blockstore.Inventory{FirstHeight: 1}})
}

func (falseHeights) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	header, _, err := statesync.DecodeMessage(topic, payload)
	switch {
	case err == nil && (header.Kind == statesync.KindStatus || header.Kind == statesync.KindFeed):
		header.Kind, header.Height = statesync.KindStatus, falseHeight
		n.sendAfter(0, to, topic, header.EncodeMessage(nil))
	case err == nil && header.Kind == statesync.KindData && n.isHonest(to):
		header.Kind, header.Height = statesync.KindRefusal, 0
		n.sendAfter(refusalDelay, to, topic, header.EncodeMessage(nil))
	default:
		n.config.Network.Send(to, topic, payload)
	}
}

// slowSync offers to backfill everybody, and then sends every block and snapshot part late.
type slowSync struct{}

func (slowSync) sendFlood(n *Node) {
	n.floodSyncMessage(statesync.Envelope{Kind: statesync.KindOfferBackfill, Height: n.config.GetCommitted().Header.Height}, nil)
}

func (slowSync) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	header, _, err := statesync.DecodeMessage(topic, payload)
	if err == nil && (header.Kind == statesync.KindData || header.Kind == statesync.KindFeed) && n.isHonest(to) {
		n.sendAfter(n.drawDelay(), to, topic, payload)
	} else {
		n.config.Network.Send(to, topic, payload)
	}
}

// uncertifiedRuns replaces each run by the blocks below its last one, with a valid history proof and no certificate of their own.
type uncertifiedRuns struct{}

func (uncertifiedRuns) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	var runs statesync.RunList
	header, body, err := statesync.DecodeMessage(topic, payload)
	if err != nil || !n.isHonest(to) || codec.Decode(body, &runs) != nil || runs[0].Last.Ancestor != nil {
		n.config.Network.Send(to, topic, payload)
		return
	}
	history, certified, blocks := n.config.GetHistory(), &runs[0].Last.Certified, runs[0].Blocks
	proof, proofErr := history.ProveHeader(certified.Header.Height-1, certified)
	previous, readErr := history.ReadBlock(certified.Header.Height - uint64(len(blocks)))
	if proofErr != nil || readErr != nil || previous.Header.Epoch != certified.Header.Epoch {
		n.sendAfter(dropMessage, to, topic, payload)
		return
	}
	shifted := slices.Concat([][]byte{codec.Encode(previous)}, blocks[:len(blocks)-1])
	n.sendAfter(0, to, topic, header.EncodeMessage(&statesync.RunList{{Last: proof, Blocks: shifted}}))
}

// sendFlood claims the next height, so that the members request blocks from this node.
func (uncertifiedRuns) sendFlood(n *Node) {
	n.floodSyncMessage(statesync.Envelope{Kind: statesync.KindStatus, Height: n.config.GetCommitted().Header.Height + 1}, nil)
}

// epochRecord decodes a snapshot's chain.PartEpoch of either version, and encodes it in the extended one.
type epochRecord struct {
	change      protocol.EpochChange
	channels    []protocol.Channel
	extraLeaves [2]protocol.Hash
}

func (r *epochRecord) Code(c *codec.Codec) {
	isExtended := c.ExtensibleTag(blockstore.GetEpochRecordTag(), true)
	r.change.Code(c)
	codec.List(c, &r.channels, protocol.MaxShards, (*protocol.Channel).Code)
	for index := 0; isExtended && index < len(r.extraLeaves); index++ {
		r.extraLeaves[index].Code(c)
	}
}

// shortChannelTables serves snapshots whose epoch records have hashes instead of their last two channels. The root stays the same
// only for an epoch of protocol version 1.
type shortChannelTables struct{}

func (shortChannelTables) sendFlood(n *Node) { uncertifiedRuns{}.sendFlood(n) }

func (shortChannelTables) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	var parts chain.PartList
	header, body, err := statesync.DecodeMessage(topic, payload)
	if err != nil || header.Kind != statesync.KindData || !n.isHonest(to) || codec.Decode(body, &parts) != nil {
		n.config.Network.Send(to, topic, payload)
		return
	}
	for index, part := range parts {
		if record := new(epochRecord); codec.Decode(part, record) == nil {
			keptCount := max(0, len(record.channels)-len(record.extraLeaves))
			copy(record.extraLeaves[:], protocol.HashEach(record.channels[keptCount:]))
			record.channels = record.channels[:keptCount]
			parts[index] = codec.Encode(record)
		}
	}
	n.sendAfter(0, to, topic, header.EncodeMessage(&parts))
}

// syncFlood keeps the members' old snapshots in use, and requests new ones and the oldest blocks all the time.
type syncFlood struct{ firstHeight uint64 }

func (b *syncFlood) sendFlood(n *Node) {
	height := n.config.GetCommitted().Header.Height
	if b.firstHeight == 0 {
		b.firstHeight = height
	}
	header := statesync.Envelope{Kind: statesync.KindGetParts, RequestID: n.config.Random.Uint64()}
	switch n.config.Random.IntN(3) {
	case 0:
		n.floodSyncMessage(header, &chain.PartRequest{PartID: chain.PartID{Kind: chain.PartHeader, Height: height}, MinBytes: 1 << 20})
	case 1:
		n.floodSyncMessage(header, &chain.PartRequest{PartID: chain.PartID{Kind: chain.PartManifest, Height: b.firstHeight}, MinBytes: 1})
	default:
		header.Kind = statesync.KindGetBackfill
		n.floodSyncMessage(header, &statesync.RangeRequest{FirstHeight: 1})
	}
}

// falseReferrals claims a far later epoch of every shard, and refers the members to nodes that do not exist. Their
// records are validly signed, and name this node's own address.
type falseReferrals struct{}

func (falseReferrals) sendFlood(n *Node) {
	committed := n.config.GetCommitted()
	section := discovery.Section{Shard: protocol.ShardID(n.config.Random.IntN(len(committed.Channels))), Epoch: falseHeight}
	for range falseReferralCount {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], n.config.Random.Uint64())
		key := protocol.NewPrivateKey(seed)
		record := discovery.Record{NodeKey: key.PublicKey(), Sequence: 1, Address: n.config.Address}
		record.Signature = key.Sign(record.EncodeStatement(committed.Header.Network))
		section.Records = append(section.Records, record)
	}
	message := &discovery.Message{Shard: section.Shard, Sections: []discovery.Section{section}}
	for range committed.Channels {
		message.Summaries = append(message.Summaries, discovery.Summary{Epoch: falseHeight})
	}
	n.sendToHonestMembers(peer.TopicDirectory, codec.Encode(message), 1)
}

// lateCredits delays everything that it relays between shards.
type lateCredits struct{}

func (lateCredits) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	if topic == peer.TopicRelay {
		n.sendAfter(n.drawDelay(), to, topic, payload)
	} else {
		n.config.Network.Send(to, topic, payload)
	}
}
