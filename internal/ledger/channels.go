package ledger

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// appendOutboxEntry hands a transfer to the channel of its recipient's shard, unless that channel is full.
func (e *execution) appendOutboxEntry(transaction *protocol.Transaction, debit *protocol.Receipt) protocol.RejectionReason {
	destination := transaction.Recipient.Shard
	channel := &e.version.Channels[destination]
	if channel.Outbox.Size-channel.Acknowledged >= protocol.MaxChannelBacklog {
		return protocol.ReasonChannelFull
	}
	debit.OutboxIndex = channel.Outbox.Size
	channel.Outbox.Size++ // extendOutboxes computes the root.
	channel.SentAmount += transaction.Amount
	e.result.Outbox[destination] = append(e.result.Outbox[destination], newOutboxEntry(transaction))
	return protocol.ReasonNone
}

func (e *execution) extendOutboxes() {
	for destination, entries := range e.result.Outbox {
		if len(entries) == 0 {
			continue
		}
		leaves := make([]protocol.Hash, len(entries))
		protocol.HashValues(leaves, func(index int, c *codec.Codec) { entries[index].Code(c) })
		e.result.OutboxLeaves[destination] = leaves
		e.version.Outboxes[destination] = e.version.Outboxes[destination].Extend(leaves...)
		e.version.Channels[destination].Outbox = e.version.Outboxes[destination].ComputeTree()
	}
}

func (e *execution) executeSlices(candidates []protocol.Slice) {
	for _, slice := range candidates {
		inbox, err := e.version.trimAndVerifySlice(&slice)
		if err != nil {
			source := &slice.Source.Header
			e.result.SkippedSlices = append(e.result.SkippedSlices,
				fmt.Errorf("slice of shard %d, epoch %d, height %d: %w", source.Shard, source.Epoch, source.Height, err))
			continue
		}
		e.applySlice(&slice, inbox)
		e.result.Block.Body.Slices = append(e.result.Block.Body.Slices, slice)
	}
}

// trimAndVerifySlice drops the entries of slice that are already credited. If the rest is valid and has
// an effect on v, it returns the inbox after those entries.
func (v *Version) trimAndVerifySlice(slice *protocol.Slice) (protocol.Frontier, error) {
	source, destination := slice.Source.Header.Shard, v.Header.Shard
	if int(source) >= len(v.Channels) || source == destination {
		return protocol.Frontier{}, fmt.Errorf("%w: shard %d has no channel from it", protocol.ErrUnknownShard, destination)
	}
	channel := &v.Channels[source]
	if slice.FirstIndex < channel.Inbox.Size {
		creditedCount := channel.Inbox.Size - slice.FirstIndex
		if creditedCount > uint64(len(slice.Entries)) {
			return protocol.Frontier{}, ErrStaleSlice
		}
		slice.FirstIndex, slice.Entries = channel.Inbox.Size, slice.Entries[creditedCount:]
	}
	acknowledged := slice.Channel.Channel.Inbox.Size
	if slice.Source.Header.Epoch < channel.PeerEpoch || len(slice.Entries) == 0 && acknowledged <= channel.Acknowledged && slice.NextDocument == nil {
		return protocol.Frontier{}, ErrStaleSlice
	}
	// Only a source beyond the fault model certifies these two; they must not corrupt this shard's state.
	if acknowledged > channel.Outbox.Size {
		return protocol.Frontier{}, fmt.Errorf("%w: it acknowledges %d of %d entries", protocol.ErrInvalidProof, acknowledged, channel.Outbox.Size)
	}
	for index := range slice.Entries {
		if entry := &slice.Entries[index]; entry.Sender.Shard != source || entry.Recipient.Shard != destination {
			return protocol.Frontier{}, fmt.Errorf("%w: entry %d is from shard %d to shard %d", protocol.ErrInvalidProof, index, entry.Sender.Shard, entry.Recipient.Shard)
		}
	}
	return slice.Verify(v.Header.Network, v.PeerDocuments[source], destination, &v.Inboxes[source])
}

func (e *execution) applySlice(slice *protocol.Slice, inbox protocol.Frontier) {
	source := slice.Source.Header.Shard
	channel := &e.version.Channels[source]
	for index := range slice.Entries {
		if index%prefetchCount == 0 {
			e.accounts.prefetchCredits(slice.Entries[index:min(index+prefetchCount, len(slice.Entries))])
		}
		e.creditTransfer(&slice.Entries[index]).OutboxIndex = slice.FirstIndex + uint64(index)
		channel.ReceivedAmount += slice.Entries[index].Amount
	}
	e.version.Inboxes[source], channel.Inbox = inbox, inbox.ComputeTree()
	channel.Acknowledged = max(channel.Acknowledged, slice.Channel.Channel.Inbox.Size)
	if next := slice.NextDocument; next != nil {
		e.version.PeerDocuments[source] = next
		channel.PeerEpoch, channel.PeerDocumentHash = next.Epoch, slice.Source.Header.NextDocumentHash
	}
}
