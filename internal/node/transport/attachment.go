package transport

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// attachmentInterval is the least time between two attached reports on one link.
const attachmentInterval = time.Second

// AttachHealthReports adds the result of encode, unless it is nil, to writes of consensus messages. A report then costs no packet.
// encode must be safe for concurrent use.
func (t *Transport) AttachHealthReports(encode func(now time.Time) []byte) {
	t.encodeReport.Store(&encode)
}

// appendAttachment returns the frames of one write, with a report if one is due.
func (l *link) appendAttachment(now time.Time, frames []frame) []frame {
	encode, isConsensus := l.transport.encodeReport.Load(), func(next frame) bool { return next.topic == peer.TopicConsensus }
	if encode == nil || now.Sub(l.attachedAt) < attachmentInterval || !slices.ContainsFunc(frames, isConsensus) {
		return frames
	}
	if payload := (*encode)(now); payload != nil {
		l.attachedAt, frames = now, append(frames, frame{topic: peer.TopicHealth, payload: payload})
	}
	return frames
}
