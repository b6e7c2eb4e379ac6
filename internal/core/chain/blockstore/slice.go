package blockstore

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/protocol"
)

// BuildSlice returns up to maxEntries entries for destination from firstIndex on, under a header of
// peerEpoch: its closing header if that epoch has closed, and otherwise the tip.
func (s *Store) BuildSlice(destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) (*protocol.Slice, error) {
	return s.BuildSliceAt(s.view.Load(), destination, peerEpoch, firstIndex, maxEntries)
}

// BuildSliceAt is BuildSlice as of a recent result of GetView.
func (s *Store) BuildSliceAt(
	current *View, destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int,
) (*protocol.Slice, error) {
	slice, err := s.buildEmptySlice(current, destination, peerEpoch)
	if err != nil {
		return nil, err
	}
	if err := s.fillSlice(current, destination, slice, firstIndex, maxEntries); err != nil {
		return nil, err
	}
	return slice, nil
}

// buildEmptySlice returns the slice that starts at the end of the outbox in peerEpoch.
func (s *Store) buildEmptySlice(current *View, destination protocol.ShardID, peerEpoch uint64) (*protocol.Slice, error) {
	if err := destination.Validate(len(current.Outboxes)); err != nil {
		return nil, err
	}
	source, channels, next := current.Tip, current.Version.BuildChannelTable(), current.Version.Committee
	if source == nil || peerEpoch > source.Header.Epoch {
		return nil, fmt.Errorf("%w: no block of epoch %d is final", damage.ErrUnavailable, peerEpoch)
	}
	if peerEpoch < source.Header.Epoch {
		record, err := s.ReadEpochRecord(peerEpoch)
		if err != nil {
			return nil, err
		}
		source, channels, next = &record.Change.Closing, &record.channels, &record.Change.Next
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
func (s *Store) fillSlice(
	current *View, destination protocol.ShardID, slice *protocol.Slice, firstIndex uint64, maxEntries int,
) (err error) {
	size := slice.Channel.Channel.Outbox.Size
	slice.FirstIndex = firstIndex
	slice.Entries, slice.Remainder, err = current.Outboxes[destination].ReadRange(s.NewPageReader(destination),
		firstIndex, min(maxEntries, protocol.MaxBlockCredits), size)
	if firstIndex+uint64(len(slice.Entries)) != size {
		slice.NextDocument = nil
	}
	return err
}

// ProveOutboxPrefix returns a slice without entries under the header that BuildSlice would use. It starts at the retained index that
// is nearest to index, or at the end of the outbox. Unless it starts at that end, prefix covers the entries before it.
func (s *Store) ProveOutboxPrefix(
	destination protocol.ShardID, peerEpoch, index uint64,
) (_ *protocol.Slice, prefix protocol.Frontier, _ error) {
	current := s.view.Load()
	slice, err := s.buildEmptySlice(current, destination, peerEpoch)
	if err != nil {
		return nil, prefix, err
	}
	box := current.Outboxes[destination]
	if index = max(index, box.Base.Size); index >= slice.FirstIndex {
		return slice, prefix, nil
	}
	prefix, err = s.ReadOutboxPrefix(box, destination, index)
	return slice, prefix, errors.Join(err, s.fillSlice(current, destination, slice, index, 0))
}

// ReadOutboxPrefix returns the frontier of the first size entries of box, which must include all dropped pages.
func (s *Store) ReadOutboxPrefix(box outbox.Outbox, destination protocol.ShardID, size uint64) (protocol.Frontier, error) {
	box.DropAcknowledged(size) // A copy is a view.
	entries, _, err := box.ReadRange(s.NewPageReader(destination), box.Base.Size, outbox.PageEntries, size)
	return box.Base.Extend(protocol.HashEach(entries)...), err
}
