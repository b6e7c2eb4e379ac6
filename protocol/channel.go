package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/nalora/nalora/protocol/codec"
)

// Channel is one shard's record of its handoffs with one peer shard.
type Channel struct {
	Outbox         Tree   // Every entry sent to the peer.
	Acknowledged   uint64 // The highest Inbox.Size that the peer is known to have certified.
	SentAmount     uint64 // Modulo 2^64. Both amounts are zero in the ChannelTable of a block of version 2.
	Inbox          Tree   // The credited prefix of the peer's outbox. Its Size is the cursor.
	ReceivedAmount uint64 // Modulo 2^64.
	// PeerEpoch and PeerDocumentHash name the only committee whose slices this shard accepts.
	PeerEpoch        uint64
	PeerDocumentHash Hash
}

// CountBacklog returns the number of outbox entries that the peer has not acknowledged.
func (h *Channel) CountBacklog() uint64 { return h.Outbox.Size - h.Acknowledged }

// Code implements codec.Value.
func (h *Channel) Code(c *codec.Codec) {
	c.Tag(tagChannel)
	h.Outbox.Code(c)
	c.Varint(&h.Acknowledged)
	c.Uint64(&h.SentAmount)
	h.Inbox.Code(c)
	c.Uint64(&h.ReceivedAmount)
	c.Varint(&h.PeerEpoch)
	h.PeerDocumentHash.Code(c)
}

// ChannelProof proves one record of a header's channel table.
type ChannelProof struct {
	Channel Channel
	Proof   Proof
}

// ChannelTable is the leaves of Header.Channels.
type ChannelTable struct {
	Channels []Channel // By peer shard.
	// ExtraLeaves is empty in version 1. In version 2 it holds the hashes of the Tariff and of the shard's private state.
	ExtraLeaves []Hash
}

func (t *ChannelTable) listLeaves() []Hash { return append(HashEach(t.Channels), t.ExtraLeaves...) }

func (t *ChannelTable) proveLeaf(index int) Proof {
	leaves := t.listLeaves()
	return ProveLeaves(uint64(len(leaves)), []uint64{uint64(index)}, NewLeafReader(leaves))
}

// ComputeTree returns Header.Channels.
func (t *ChannelTable) ComputeTree() Tree { return NewTree(t.listLeaves()) }

// ProveChannel returns the proof for the record of peer.
func (t *ChannelTable) ProveChannel(peer ShardID) ChannelProof {
	return ChannelProof{Channel: t.Channels[peer], Proof: t.proveLeaf(int(peer))}
}

// ProveTariff returns TariffProof.Proof. The table must be of version 2.
func (t *ChannelTable) ProveTariff() Proof { return t.proveLeaf(len(t.Channels)) }

// Code implements codec.Value.
func (p *ChannelProof) Code(c *codec.Codec) {
	p.Channel.Code(c)
	p.Proof.Code(c)
}

// Verify checks that Channel is the record for peer under the trusted header.
func (p *ChannelProof) Verify(header *Header, peer ShardID) error {
	return header.Channels.VerifyLeaf(uint64(peer), HashValue(&p.Channel), p.Proof)
}

// OutboxEntry is a debited transfer that its destination must credit. Its hash is an outbox leaf.
type OutboxEntry struct {
	TransactionID Hash
	Sender        Address
	Recipient     Address
	Nonce         uint64
	Amount        uint64
	Reference     []byte
}

// Code implements codec.Value.
func (e *OutboxEntry) Code(c *codec.Codec) {
	if !c.IsDecoding() {
		c.Reset(e.AppendEncoding(c.Buffer()))
	} else if length := e.parseEntry(c.Buffer()); length > 0 {
		c.Alias(new([]byte), length)
	} else {
		e.codeFields(c) // The definition of the format finds the cause.
	}
}

// CodeOutboxEntries is codec.List for at most limit entries, with one allocation for all of them or for their encodings.
func CodeOutboxEntries(c *codec.Codec, entries *[]OutboxEntry, limit int) {
	count := c.Length(len(*entries), limit)
	switch {
	case !c.IsDecoding():
		byteCount := 0
		for index := range *entries {
			byteCount += entryNonceOffset + 2*binary.MaxVarintLen64 + len((*entries)[index].Reference)
		}
		c.Reset(slices.Grow(c.Buffer(), byteCount))
	case count > len(c.Buffer())/entryNonceOffset:
		c.Failf("%d bytes cannot hold %d outbox entries", len(c.Buffer()), count)
		return
	case count == 0:
		*entries = nil
	default:
		*entries = make([]OutboxEntry, count)
	}
	for index := 0; index < count && c.Err() == nil; index++ {
		(*entries)[index].Code(c)
	}
}

// CopyReferences moves the references of entries into one new allocation, so that they do not keep their message or block in memory.
func CopyReferences(entries []OutboxEntry) {
	byteCount := 0
	for index := range entries {
		byteCount += len(entries[index].Reference)
	}
	storage := make([]byte, 0, byteCount)
	for index := range entries {
		if reference := &entries[index].Reference; len(*reference) > 0 {
			storage = append(storage, *reference...)
			*reference = slices.Clip(storage[len(storage)-len(*reference):])
		}
	}
}

// codeFields defines the format that AppendEncoding writes and parseEntry reads.
func (e *OutboxEntry) codeFields(c *codec.Codec) {
	e.codeTag(c)
	e.TransactionID.Code(c)
	e.Sender.Code(c)
	e.Recipient.Code(c)
	c.Varint(&e.Nonce)
	c.Varint(&e.Amount)
	c.Bytes(&e.Reference, MaxReferenceBytes)
}

// leafPool holds the leaves of extendByEntries.
var leafPool = sync.Pool{New: func() any { return new([]Hash) }}

// extendByEntries is Frontier.Extend for the hashes of entries.
func extendByEntries(frontier *Frontier, entries []OutboxEntry) Frontier {
	leaves := leafPool.Get().(*[]Hash)
	defer leafPool.Put(leaves)
	*leaves = slices.Grow((*leaves)[:0], len(entries))[:len(entries)]
	HashMessages(*leaves, func(output []byte, index int) []byte { return entries[index].AppendEncoding(output) })
	return frontier.Extend(*leaves...)
}

// Slice carries consecutive outbox entries, and the source's own cursor as an acknowledgement, under
// one finalization.
//
// The destination keeps the Frontier of what it has credited, so a slice proves only what follows
// its entries. Slices of one channel can therefore be trimmed at the front, and consecutive ones can
// be concatenated under the last one's header, without a new proof.
type Slice struct {
	Source     CertifiedHeader
	Channel    ChannelProof // The source's record for the destination.
	FirstIndex uint64
	Entries    []OutboxEntry
	Remainder  Proof // ProveRange(FirstIndex+len(Entries), Channel.Channel.Outbox.Size).
	// NextDocument is present exactly if Source closes an epoch and Entries reach the end of its outbox.
	NextDocument *StakeDocument
}

// Code implements codec.Value.
func (s *Slice) Code(c *codec.Codec) {
	s.Source.Code(c)
	s.Channel.Code(c)
	c.Varint(&s.FirstIndex)
	CodeOutboxEntries(c, &s.Entries, MaxBlockCredits)
	s.Remainder.Code(c)
	codec.Optional(c, &s.NextDocument, (*StakeDocument).Code)
}

// Verify checks s for the destination that has credited inbox and trusts the source's document. It
// returns inbox extended by Entries, and does not modify its argument.
func (s *Slice) Verify(network NetworkID, document *StakeDocument, destination ShardID, inbox *Frontier) (Frontier, error) {
	extended, err := s.VerifyInclusion(destination, inbox)
	if err != nil {
		return Frontier{}, err
	}
	return extended, s.Source.Verify(network, document)
}

// VerifyInclusion is Verify for a caller that verifies Source itself.
func (s *Slice) VerifyInclusion(destination ShardID, inbox *Frontier) (Frontier, error) {
	if s.FirstIndex != inbox.Size {
		return Frontier{}, fmt.Errorf("%w: slice starts at index %d, the cursor is %d", ErrInvalidProof, s.FirstIndex, inbox.Size)
	}
	header, outbox := &s.Source.Header, s.Channel.Channel.Outbox
	if err := s.Channel.Verify(header, destination); err != nil {
		return Frontier{}, err
	}
	extended := extendByEntries(inbox, s.Entries)
	if err := extended.VerifyPrefix(outbox, s.Remainder); err != nil {
		return Frontier{}, err
	}
	if completesEpoch := header.IsClosing() && extended.Size == outbox.Size; completesEpoch != (s.NextDocument != nil) {
		return Frontier{}, fmt.Errorf("%w: a slice carries the next document exactly if it completes an epoch", ErrInvalidDocument)
	}
	if s.NextDocument != nil {
		if err := header.VerifySuccessor(s.NextDocument); err != nil {
			return Frontier{}, err
		}
	}
	return extended, nil
}
