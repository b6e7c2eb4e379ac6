package chain

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// BuildSlice returns up to maxEntries entries for destination from firstIndex on, under a header of
// peerEpoch: its closing header if that epoch has closed, and otherwise the tip. It is safe off the loop.
func (c *Chain) BuildSlice(destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) (*protocol.Slice, error) {
	current := c.published.Load()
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
	size := channels.Channels[destination].Outbox.Size
	entries, remainder, err := current.outboxes[destination].readRange(c.newPageReader(destination),
		firstIndex, min(maxEntries, protocol.MaxBlockCredits), size)
	if err != nil {
		return nil, err
	}
	slice := &protocol.Slice{
		Source:     *source,
		Channel:    channels.ProveChannel(destination),
		FirstIndex: firstIndex,
		Entries:    entries,
		Remainder:  remainder,
	}
	if source.Header.IsClosing() && firstIndex+uint64(len(entries)) == size {
		slice.NextDocument = &next.Document
	}
	return slice, nil
}
