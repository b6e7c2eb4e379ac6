package execution

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// BatchVerifier has the contract of signature.FindInvalid.
type BatchVerifier func(items []signature.Item) (invalidIndexes []int)

// sliceBatch is the slices of a block that are valid if their signatures are. Verifying the signatures of
// all certificates in one call costs half as much as verifying each certificate by itself.
type sliceBatch struct {
	slices      []protocol.Slice
	items       []signature.Item
	itemSources []protocol.ShardID
	// candidateCounts is indexed by source shard.
	candidateCounts []int
}

// executeSlices credits the valid candidates. One invalid signature skips all slices of its source.
func (e *execution) executeSlices(candidates []protocol.Slice, findInvalid BatchVerifier) {
	batch := sliceBatch{candidateCounts: make([]int, len(e.version.Channels))}
	for _, slice := range candidates {
		if err := e.acceptSlice(&batch, &slice); err != nil {
			e.skipSlice(&slice, err)
		}
	}
	isForged := make([]bool, len(e.version.Channels))
	for _, index := range findInvalid(batch.items) {
		source := batch.itemSources[index]
		isForged[source] = true
		e.version.Channels[source] = e.parent.Channels[source]
		e.version.Inboxes[source] = e.parent.Inboxes[source]
		e.version.PeerDocuments[source] = e.parent.PeerDocuments[source]
	}
	for index := range batch.slices {
		if slice := &batch.slices[index]; isForged[slice.Source.Header.Shard] {
			e.skipSlice(slice, fmt.Errorf("%w in a certificate of that shard", protocol.ErrInvalidSignature))
		} else {
			e.creditSlice(slice)
		}
	}
}

func (e *execution) skipSlice(slice *protocol.Slice, reason error) {
	source := &slice.Source.Header
	e.result.SkippedSlices = append(e.result.SkippedSlices,
		fmt.Errorf("slice of shard %d, epoch %d, height %d: %w", source.Shard, source.Epoch, source.Height, reason))
}

// acceptSlice checks everything about slice but its signatures, advances its channel and adds it to batch.
func (e *execution) acceptSlice(batch *sliceBatch, slice *protocol.Slice) error {
	version, source := e.version, slice.Source.Header.Shard
	if int(source) >= len(version.Channels) || source == version.Header.Shard {
		return fmt.Errorf("%w: shard %d has no channel from it", protocol.ErrUnknownShard, version.Header.Shard)
	}
	batch.candidateCounts[source]++
	if batch.candidateCounts[source] > protocol.MaxBlockSlicesPerSource {
		return ErrBlockLimit
	}
	inbox, err := version.trimAndCheckSlice(slice)
	if err != nil {
		return err
	}
	items, err := slice.Source.AppendBatchItems(batch.items, version.Header.Network, version.PeerDocuments[source])
	if err != nil {
		return err
	}
	for range len(items) - len(batch.items) {
		batch.itemSources = append(batch.itemSources, source)
	}
	batch.slices = append(batch.slices, *slice)
	batch.items = items
	version.advanceChannel(slice, inbox)
	return nil
}

// trimAndCheckSlice drops the entries of slice that are already credited. If the rest has an effect on v
// and its proofs are valid, it returns the inbox after those entries. It does not verify the certificate.
func (v *Version) trimAndCheckSlice(slice *protocol.Slice) (protocol.Frontier, error) {
	source, destination := slice.Source.Header.Shard, v.Header.Shard
	channel := &v.Channels[source]
	if slice.FirstIndex < channel.Inbox.Size {
		creditedCount := channel.Inbox.Size - slice.FirstIndex
		if creditedCount > uint64(len(slice.Entries)) {
			return protocol.Frontier{}, ErrStaleSlice
		}
		slice.FirstIndex, slice.Entries = channel.Inbox.Size, slice.Entries[creditedCount:]
	}
	acknowledged := slice.Channel.Channel.Inbox.Size
	if slice.Source.Header.Epoch < channel.PeerEpoch ||
		(len(slice.Entries) == 0 && acknowledged <= channel.Acknowledged && slice.NextDocument == nil) {
		return protocol.Frontier{}, ErrStaleSlice
	}
	// Only a source beyond the fault model certifies these two; they must not corrupt this shard's state.
	if acknowledged > channel.Outbox.Size {
		return protocol.Frontier{}, fmt.Errorf("%w: it acknowledges %d of %d entries",
			protocol.ErrInvalidProof, acknowledged, channel.Outbox.Size)
	}
	for index := range slice.Entries {
		if entry := &slice.Entries[index]; entry.Sender.Shard != source || entry.Recipient.Shard != destination {
			return protocol.Frontier{}, fmt.Errorf("%w: entry %d is from shard %d to shard %d",
				protocol.ErrInvalidProof, index, entry.Sender.Shard, entry.Recipient.Shard)
		}
	}
	return slice.VerifyInclusion(destination, &v.Inboxes[source])
}

func (v *Version) advanceChannel(slice *protocol.Slice, inbox protocol.Frontier) {
	source := slice.Source.Header.Shard
	channel := &v.Channels[source]
	for index := range slice.Entries {
		channel.ReceivedAmount += slice.Entries[index].Amount
	}
	v.Inboxes[source], channel.Inbox = inbox, inbox.ComputeTree()
	channel.Acknowledged = max(channel.Acknowledged, slice.Channel.Channel.Inbox.Size)
	if next := slice.NextDocument; next != nil {
		v.PeerDocuments[source] = next
		channel.PeerEpoch, channel.PeerDocumentHash = next.Epoch, slice.Source.Header.NextDocumentHash
	}
}

func (e *execution) creditSlice(slice *protocol.Slice) {
	outboxIndex := slice.FirstIndex
	for round := range slices.Chunk(slice.Entries, e.accounts.GetRoundLength()) {
		e.extendRound(len(round))
		e.accounts.LoadAccounts(len(round), func(position int) *protocol.Address { return &round[position].Recipient }, nil)
		hints := e.computeCreditHints(round)
		for position := range round {
			if position%prefetch.BatchSize == 0 {
				e.accounts.PrefetchRecords(selectBatch(hints, position, 1))
			}
			e.accounts.SetGuess(&round[position].Recipient, hints[position])
			e.creditTransfer(&round[position]).OutboxIndex = outboxIndex
			outboxIndex++
		}
	}
	e.staking.SettleOrders(slice)
	e.result.Block.Body.Slices = append(e.result.Block.Body.Slices, *slice)
}
