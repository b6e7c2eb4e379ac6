package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// A frame is a topic byte, a big-endian 32-bit payload length and the payload.
const frameHeaderBytes = 5

// Errors that close a connection.
var (
	ErrMalformedFrame = errors.New("malformed frame")
	ErrUnknownPeer    = errors.New("peer is not a validator or candidate of this shard, a seed, follower or upstream")
)

// class selects one of the two connections to a peer.
type class uint8

const (
	classControl class = iota
	classBulk
	classCount
)

func classifyTopic(topic peer.Topic) class {
	if topic.IsBulk() {
		return classBulk
	}
	return classControl
}

func (c class) String() string { return [classCount]string{"control", "bulk"}[c] }

func (c class) isKeptOpen(route peer.Route) bool {
	return [classCount]bool{route.KeepControlOpen, route.KeepBulkOpen}[c]
}

func getPayloadLimit(topic peer.Topic) int {
	if topic == peer.TopicDirectory {
		return peer.MaxDirectoryPayloadBytes
	}
	return peer.MaxPayloadBytes
}

func appendFrameHeader(buffer []byte, topic peer.Topic, length int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(topic)), uint32(length))
}

func parseFrameHeader(header [frameHeaderBytes]byte, linkClass class) (peer.Topic, int, error) {
	topic, length := peer.Topic(header[0]), binary.BigEndian.Uint32(header[1:])
	switch {
	case !topic.IsValid():
		return 0, 0, fmt.Errorf("%w: unknown topic %d", ErrMalformedFrame, header[0])
	case classifyTopic(topic) != linkClass:
		return 0, 0, fmt.Errorf("%w: topic %s on a %s connection", ErrMalformedFrame, topic, linkClass)
	case length > uint32(getPayloadLimit(topic)):
		return 0, 0, fmt.Errorf("%w: payload of %d bytes exceeds the limit of %d for topic %s",
			ErrMalformedFrame, length, getPayloadLimit(topic), topic)
	}
	return topic, int(length), nil
}

type frame struct {
	topic   peer.Topic
	payload []byte
	// variants, unless it is nil, replaces payload once the link is known.
	variants []peer.Variant
	// time is when the frame was sent while it waits for a connection, and when it is due afterwards.
	time time.Time
}

// frameQueue is a FIFO queue that is bounded in frames and bytes.
type frameQueue struct {
	frames    []frame
	byteCount int
}

func (q *frameQueue) pushFrame(next frame, maxBytes int) (isQueued bool) {
	if len(q.frames) >= maxQueueFrames || (len(q.frames) > 0 && q.byteCount+len(next.payload) > maxBytes) {
		return false
	}
	q.frames = append(q.frames, next)
	q.byteCount += len(next.payload)
	return true
}

// popFrames moves the leading frames whose time is not after limit to the end of destination.
func (q *frameQueue) popFrames(destination []frame, limit time.Time) []frame {
	count := 0
	for count < len(q.frames) && !q.frames[count].time.After(limit) {
		q.byteCount -= len(q.frames[count].payload)
		count++
	}
	destination = append(destination, q.frames[:count]...)
	remainingCount := copy(q.frames, q.frames[count:])
	clear(q.frames[remainingCount:])
	q.frames = q.frames[:remainingCount]
	return destination
}
