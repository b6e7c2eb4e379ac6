package chain

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// BuildSlice returns up to maxEntries entries for destination from firstIndex on, under a header of
// peerEpoch: its closing header if that epoch has closed, and otherwise the tip. It is safe off the loop.
func (c *Chain) BuildSlice(destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) (*protocol.Slice, error) {
	current := c.published.Load()
	slice, err := c.buildEmptySlice(current, destination, peerEpoch)
	if err != nil {
		return nil, err
	}
	if err := c.fillSlice(current, destination, slice, firstIndex, maxEntries); err != nil {
		return nil, err
	}
	return slice, nil
}

// buildEmptySlice returns the slice that starts at the end of the outbox in peerEpoch.
func (c *Chain) buildEmptySlice(current *publishedState, destination protocol.ShardID, peerEpoch uint64) (*protocol.Slice, error) {
	if err := destination.Validate(len(current.outboxes)); err != nil {
		return nil, err
	}
	source, channels, next := current.tip, current.version.BuildChannelTable(), current.version.Committee
	if source == nil || peerEpoch > source.Header.Epoch {
		return nil, fmt.Errorf("%w: no block of epoch %d is final", ErrUnavailable, peerEpoch)
	}
	if peerEpoch < source.Header.Epoch {
		record, err := c.readEpochRecord(peerEpoch)
		if err != nil {
			return nil, err
		}
		source, channels, next = &record.change.Closing, &record.channels, &record.change.Next
	}
	slice := &protocol.Slice{
		Source: *source, Channel: channels.ProveChannel(destination), FirstIndex: channels.Channels[destination].Outbox.Size,
	}
	if source.Header.IsClosing() {
		slice.NextDocument = &next.Document
	}
	return slice, nil
}

// fillSlice moves the start of a result of buildEmptySlice to firstIndex, and adds up to maxEntries entries.
func (c *Chain) fillSlice(
	current *publishedState, destination protocol.ShardID, slice *protocol.Slice, firstIndex uint64, maxEntries int,
) (err error) {
	size := slice.Channel.Channel.Outbox.Size
	slice.FirstIndex = firstIndex
	slice.Entries, slice.Remainder, err = current.outboxes[destination].readRange(c.newPageReader(destination),
		firstIndex, min(maxEntries, protocol.MaxBlockCredits), size)
	if firstIndex+uint64(len(slice.Entries)) != size {
		slice.NextDocument = nil
	}
	return err
}

// ProveOutboxPrefix returns a slice without entries under the header that BuildSlice would use. It starts at the retained index that
// is nearest to index, or at the end of the outbox. Unless it starts at that end, prefix covers the entries before it.
func (c *Chain) ProveOutboxPrefix(
	destination protocol.ShardID, peerEpoch, index uint64,
) (_ *protocol.Slice, prefix protocol.Frontier, _ error) {
	current := c.published.Load()
	slice, err := c.buildEmptySlice(current, destination, peerEpoch)
	if err != nil {
		return nil, prefix, err
	}
	box := current.outboxes[destination]
	if index = max(index, box.base.Size); index >= slice.FirstIndex {
		return slice, prefix, nil
	}
	prefix, err = c.readOutboxPrefix(box, destination, index)
	return slice, prefix, errors.Join(err, c.fillSlice(current, destination, slice, index, 0))
}

// readOutboxPrefix returns the frontier of the first size entries of box, which must include all dropped pages.
func (c *Chain) readOutboxPrefix(box outbox, destination protocol.ShardID, size uint64) (protocol.Frontier, error) {
	box.dropAcknowledged(size) // A copy is a view.
	entries, _, err := box.readRange(c.newPageReader(destination), box.base.Size, outboxPageEntries, size)
	return box.base.Extend(protocol.HashEach(entries)...), err
}
