package audit

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

// channel compares what a source debited with what its destination credited. Their data ends at
// different instants, so the comparison covers the entries that both have.
type channel struct {
	source, destination protocol.ShardID
	sent, received      channelEnd
	branch              sourceBranch
}

// channelEnd accumulates the entries of one end of a channel during re-execution.
type channelEnd struct {
	commonSize   uint64            // The number of entries that both ends have.
	common       protocol.Frontier // Of those entries.
	commonAmount uint64
	laterAmount  uint64 // Of the entries that only this end has.
}

// pairChannels returns the channels between the audited shards, and attaches their ends to the auditors.
func pairChannels(auditors []*shardAuditor) (channels []*channel) {
	for _, source := range auditors {
		for _, destination := range auditors {
			if source == destination {
				continue
			}
			paired := &channel{source: source.config.Shard, destination: destination.config.Shard}
			paired.branch.chain = source.chain
			paired.sent.commonSize = min(source.tip.Channels[paired.destination].Outbox.Size,
				destination.tip.Channels[paired.source].Inbox.Size)
			paired.received.commonSize = paired.sent.commonSize
			source.outboxes[paired.destination] = &paired.sent
			destination.inboxes[paired.source] = &paired.received
			destination.sources[paired.source] = &paired.branch
			channels = append(channels, paired)
		}
	}
	return channels
}

// setStart records the entries before re-execution. Like addEntries, it does nothing on a nil end.
func (e *channelEnd) setStart(entries protocol.Frontier, amount uint64) {
	if e != nil {
		e.common, e.commonAmount = entries.Clone(), amount
	}
}

func (e *channelEnd) addEntries(entries []protocol.OutboxEntry) {
	for index := 0; e != nil && index < len(entries); index++ {
		if entry := &entries[index]; e.common.Size < e.commonSize {
			e.common.AppendLeaf(protocol.HashValue(entry))
			e.commonAmount += entry.Amount
		} else {
			e.laterAmount += entry.Amount
		}
	}
}

func (c *channel) compareEnds() error {
	if max(c.sent.common.Size, c.received.common.Size) > c.sent.commonSize {
		return fmt.Errorf(
			"cannot compare the channel from shard %d to shard %d: one shard's checkpoint is newer than the other's last block, "+
				"and its earlier blocks are not stored; audit newer data, or nodes that keep all blocks", c.source, c.destination,
		)
	}
	if c.sent.common.ComputeTree() != c.received.common.ComputeTree() || c.sent.commonAmount != c.received.commonAmount {
		return fmt.Errorf(
			"%w: the first %d transfers that shard %d credited from shard %d (amount %d) are not the ones that were debited (amount %d)",
			ErrViolation, c.sent.commonSize, c.destination, c.source, c.received.commonAmount, c.sent.commonAmount,
		)
	}
	return nil
}

// checkBranch names what the destination has accepted from another branch. Only acknowledgements leave a way to continue the audited one.
func (c *channel) checkBranch() error {
	accepted, err := "credits or an epoch change", c.branch.creditErr
	if err == nil {
		accepted, err = "only acknowledgements", c.branch.acknowledgementErr
	}
	if errors.Is(err, chain.ErrConflict) {
		return fmt.Errorf("%w: shard %d has accepted %s from another branch of shard %d than the audited one: %w",
			ErrViolation, c.destination, accepted, c.source, err)
	}
	return err
}

// sourceBranch checks that the headers which a destination has accepted belong to the audited chain of their source.
type sourceBranch struct {
	chain                         *chain.Chain
	creditErr, acknowledgementErr error  // Of the first slice of each kind that failed.
	creditedHeight                uint64 // Of the highest header with credits or an epoch change.
}

// checkSlice does nothing on a nil branch.
func (b *sourceBranch) checkSlice(slice *protocol.Slice) {
	switch {
	case b == nil:
	case len(slice.Entries) > 0 || slice.NextDocument != nil:
		b.creditErr = cmp.Or(b.creditErr, b.checkHeader(&slice.Source.Header))
		b.creditedHeight = max(b.creditedHeight, slice.Source.Header.Height)
	default:
		b.acknowledgementErr = cmp.Or(b.acknowledgementErr, b.checkHeader(&slice.Source.Header))
	}
}

func (b *sourceBranch) checkHeader(header *protocol.Header) error {
	if tip := &b.chain.GetCommitted().Header; header.Height <= tip.Height {
		// The report lists the header hashes that have not been backfilled.
		if err := b.chain.CheckHeaderHash(header); !errors.Is(err, chain.ErrUnavailable) {
			return err
		}
	} else if header.Time <= tip.Time { // Block times rise within one branch.
		return fmt.Errorf("%w: height %d is no newer than the audited tip at height %d", chain.ErrConflict, header.Height, tip.Height)
	}
	return nil
}
