package relay

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// deliveryInterval spaces the slices of a stream that has no backlog. Every validator of the
	// destination verifies one certificate per slice.
	deliveryInterval = 50 * time.Millisecond
	// smallDeliveryInterval replaces deliveryInterval while fewer than smallSliceEntries wait.
	smallDeliveryInterval = 120 * time.Millisecond
	smallSliceEntries     = 32
	keepAliveInterval     = 200 * time.Millisecond
	// acknowledgementInterval spaces slices without entries. It exceeds the time that the destination
	// needs to report one as executed.
	acknowledgementInterval = 600 * time.Millisecond
	streamLease             = 2 * time.Second
)

// stream is the source's side of one subscription. Each subscriber has at most one.
type stream struct {
	Subscription
	subscriber  peer.ID
	destination protocol.ShardID
	renewedAt   time.Time
	sentAt      time.Time
	slicedAt    time.Time // When the last slice was sent.
	hasBacklog  bool
	isBuilding  bool
}

// computeSliceInterval returns the time from the last slice to the next, given the size of the outbox.
func (s *stream) computeSliceInterval(outboxSize uint64) time.Duration {
	switch {
	case s.hasBacklog:
		return 0
	case outboxSize < s.Position.Index+smallSliceEntries:
		return smallDeliveryInterval
	}
	return deliveryInterval
}

// exporter serves this shard's outboxes.
type exporter struct {
	config  *Config
	streams []*stream
}

func (e *exporter) renewStream(now time.Time, from peer.ID, destination protocol.ShardID, request *Subscription) {
	index := slices.IndexFunc(e.streams, func(open *stream) bool { return open.subscriber == from })
	if index < 0 {
		index = len(e.streams)
		e.streams = append(e.streams, &stream{subscriber: from, destination: destination})
	}
	renewed := e.streams[index]
	if renewed.StreamID == request.StreamID && request.Position.isBefore(renewed.Position) {
		request.Position = renewed.Position
	}
	renewed.Subscription, renewed.renewedAt = *request, now
}

func (e *exporter) tick(now time.Time, committed *ledger.Version) (next time.Time) {
	e.streams = slices.DeleteFunc(e.streams, func(open *stream) bool { return now.Sub(open.renewedAt) > streamLease })
	next = now.Add(keepAliveInterval)
	for _, open := range e.streams {
		if open.isBuilding {
			continue
		}
		channel := &committed.Channels[open.destination]
		hasProgress := open.Position.Index < open.IndexLimit &&
			open.Position.isBefore(Position{Epoch: committed.Committee.Document.Epoch, Index: channel.Outbox.Size})
		dueAt := open.sentAt.Add(keepAliveInterval)
		if hasProgress {
			dueAt = open.slicedAt.Add(open.computeSliceInterval(channel.Outbox.Size))
		}
		isAcknowledgementDue := channel.Inbox.Size > open.Acknowledged && open.Position.Epoch == committed.Header.Epoch &&
			now.Sub(open.slicedAt) >= acknowledgementInterval
		switch {
		case dueAt.After(now):
			next = peer.PickEarliest(next, dueAt)
		case hasProgress || isAcknowledgementDue:
			e.deliverSlice(open, committed.Header.Time)
		default:
			e.sendDelivery(now, open, committed.Header.Time, nil)
		}
	}
	return next
}

func (e *exporter) deliverSlice(open *stream, tipTime protocol.Timestamp) {
	request, destination := open.Subscription, open.destination
	entryLimit := int(min(segmentEntries, request.IndexLimit-min(request.IndexLimit, request.Position.Index)))
	var slice *protocol.Slice
	var err error
	open.isBuilding = true
	e.config.Executor.Go(func() {
		slice, err = e.config.Chain.BuildSlice(destination, request.Position.Epoch, request.Position.Index, entryLimit)
	}, func(now time.Time) {
		open.isBuilding, open.slicedAt = false, now
		if err != nil {
			// The subscriber asked for released entries, or is ahead of this node. It replaces a member that
			// reports no block time.
			e.config.Logger.Debug("cannot build a slice", "destination", destination, "index", request.Position.Index, "error", err)
			e.sendDelivery(now, open, 0, nil)
		} else if open.StreamID == request.StreamID {
			if end := getEnd(slice); open.Position.isBefore(end) {
				open.Position = end
			}
			e.sendDelivery(now, open, tipTime, slice)
		}
	})
}

func (e *exporter) sendDelivery(now time.Time, open *stream, tipTime protocol.Timestamp, slice *protocol.Slice) {
	open.sentAt = now
	open.hasBacklog = slice != nil && (len(slice.Entries) == segmentEntries || slice.NextDocument != nil)
	e.config.Network.Send(open.subscriber, peer.TopicRelay, codec.Encode(&Message{
		Delivery: &Delivery{StreamID: open.StreamID, Position: open.Position, TipTime: tipTime, Slice: slice},
	}))
}
