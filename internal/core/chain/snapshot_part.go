package chain

import (
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	outboxEntriesPerPart = 32 * outbox.PageEntries
	// maxSnapshotResponseBytes is the largest PartRequest.MinBytes. The last part of a response can exceed it.
	maxSnapshotResponseBytes = 1 << 20
	// maxResponseParts exceeds the number of epoch records that fit maxSnapshotResponseBytes, plus one outbox per shard.
	maxResponseParts = 1 << 14
)

// PartKind is one stage of a snapshot. Each is verified against those before it.
type PartKind uint8

// Part kinds, in the order of a download.
const (
	PartHeader   PartKind = iota + 1 // The certified header, which selects the snapshot.
	PartEpoch                        // The change that closes epoch Index, with its channel table.
	PartManifest                     // The ledger state apart from the accounts.
	PartChunk                        // The accounts of chunk Index.
	PartOutbox                       // Unacknowledged entries for Destination, from entry Index on.
)

// PartID names one part of the snapshot at Height. For PartHeader, Height is the lowest acceptable one, and
// Index is the receiver's epoch.
type PartID struct {
	Kind        PartKind
	Height      uint64
	Destination protocol.ShardID
	Index       uint64
}

// IsInterchangeable reports whether the part follows the manifest, so that any source at Height can continue from it.
func (id PartID) IsInterchangeable() bool { return id.Kind >= PartChunk }

// PartRequest asks for consecutive parts from PartID on, until they hold MinBytes or the snapshot ends. So
// small parts cost no round trip of their own, and a source cannot prolong a download with short responses.
type PartRequest struct {
	PartID
	MinBytes uint64
}

// Code implements codec.Value.
func (r *PartRequest) Code(c *codec.Codec) {
	c.Uint8((*uint8)(&r.Kind))
	if r.Kind < PartHeader || r.Kind > PartOutbox {
		c.Failf("unknown snapshot part kind %d", r.Kind)
	}
	c.Varint(&r.Height)
	r.Destination.Code(c)
	c.Varint(&r.Index)
	c.Varint(&r.MinBytes)
	if r.MinBytes == 0 || r.MinBytes > maxSnapshotResponseBytes {
		c.Failf("request for %d bytes of a snapshot, expected 1 to %d", r.MinBytes, maxSnapshotResponseBytes)
	}
}

// PartList is the response to a PartRequest.
type PartList [][]byte

// Code implements codec.Value.
func (l *PartList) Code(c *codec.Codec) {
	codec.List(c, (*[][]byte)(l), maxResponseParts, func(part *[]byte, c *codec.Codec) { c.Bytes(part, peer.MaxPayloadBytes) })
}

// snapshotLayout determines the order of the parts. A receiver learns each field before it needs it.
type snapshotLayout struct {
	height     uint64
	finalEpoch uint64 // Of the committee that follows the snapshot's header.
	chunkCount uint64
	channels   []protocol.Channel
}

// findNextPart returns the part after id, unless that is the last. id can be any that a peer has requested.
func (l *snapshotLayout) findNextPart(id PartID) (next PartID, isFound bool) {
	next = PartID{Kind: id.Kind, Height: l.height, Destination: id.Destination, Index: id.Index + 1}
	switch id.Kind {
	case PartHeader:
		next.Kind, next.Index = PartEpoch, id.Index
	case PartManifest:
		next.Kind, next.Index = PartChunk, 0
	case PartOutbox:
		next.Index = id.Index + outboxEntriesPerPart
	default:
	}
	switch {
	case next.Kind == PartEpoch && next.Index >= l.finalEpoch:
		return PartID{Kind: PartManifest, Height: l.height}, true
	case next.Kind == PartChunk && next.Index >= l.chunkCount:
		return l.findOutbox(0)
	case next.Kind == PartOutbox && int(next.Destination) >= len(l.channels):
		return id, false
	case next.Kind == PartOutbox && next.Index >= l.channels[next.Destination].Outbox.Size:
		return l.findOutbox(next.Destination + 1)
	}
	return next, true
}

// findOutbox returns the first part of the first outbox from destination on that has ever had an entry.
func (l *snapshotLayout) findOutbox(destination protocol.ShardID) (id PartID, isFound bool) {
	for ; int(destination) < len(l.channels); destination++ {
		if channel := &l.channels[destination]; channel.Outbox.Size > 0 {
			firstIndex := channel.Acknowledged &^ (outbox.PageEntries - 1)
			return PartID{Kind: PartOutbox, Height: l.height, Destination: destination, Index: firstIndex}, true
		}
	}
	return id, false
}

type outboxPart struct {
	base      protocol.Frontier // Of the entries before the outbox's first part.
	entries   []protocol.OutboxEntry
	remainder protocol.Proof
}

func (p *outboxPart) Code(c *codec.Codec) {
	p.base.Code(c)
	protocol.CodeOutboxEntries(c, &p.entries, outboxEntriesPerPart)
	p.remainder.Code(c)
}
