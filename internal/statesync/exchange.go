package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// The timeout of a request doubles after each consecutive timeout, so that a slow link still works.
	minRequestTimeout   = time.Second
	maxTimeoutDoublings = 4
	// A peer that failed is asked again within penaltyDuration only if all sources have failed.
	penaltyDuration = 5 * time.Second
	maxPenalties    = 1024
)

// exchange is a slot for one request, which stays busy until its answer has been processed.
type exchange struct {
	isBusy       bool
	source       peer.ID
	requestID    uint64
	deadline     time.Time // Zero unless an answer is outstanding.
	timeoutCount int
}

func (s *Syncer) sendRequest(now time.Time, slot *exchange, kind messageKind, body codec.Value) {
	s.lastRequestID++
	timeout := minRequestTimeout << slot.timeoutCount
	if kind == kindGetPart {
		timeout *= 4 // The source hashes its whole state for one part, and a timeout discards all parts.
	}
	slot.isBusy, slot.requestID, slot.deadline = true, s.lastRequestID, now.Add(timeout)
	s.sendMessage(slot.source, kind, slot.requestID, body)
}

// acceptAnswer reports whether header is the first answer to the outstanding request.
func (e *exchange) acceptAnswer(from peer.ID, header envelope) bool {
	if e.deadline.IsZero() || from != e.source || header.requestID != e.requestID {
		return false
	}
	e.deadline, e.timeoutCount = time.Time{}, 0
	return true
}

// checkTimeout reports whether the outstanding request has just timed out.
func (e *exchange) checkTimeout(now time.Time) bool {
	if e.deadline.IsZero() || now.Before(e.deadline) {
		return false
	}
	e.deadline, e.timeoutCount = time.Time{}, min(e.timeoutCount+1, maxTimeoutDoublings)
	return true
}

// sources selects peers in rotation.
type sources struct {
	list      func() []peer.ID
	cursor    uint32
	penalties []penalty // Oldest first.
}

type penalty struct {
	id    peer.ID
	until time.Time
}

func (s *sources) addPenalty(now time.Time, id peer.ID) {
	s.penalties = slices.DeleteFunc(s.penalties, func(entry penalty) bool { return entry.id == id || !now.Before(entry.until) })
	s.penalties = append(s.penalties[max(0, len(s.penalties)-maxPenalties+1):], penalty{id, now.Add(penaltyDuration)})
}

func (s *sources) hasPenalty(now time.Time, id peer.ID) bool {
	return slices.ContainsFunc(s.penalties, func(entry penalty) bool { return entry.id == id && now.Before(entry.until) })
}

// selectNext returns the next source without a penalty, or the next one if all have one.
func (s *sources) selectNext(now time.Time) (id peer.ID, isFound bool) {
	ids := s.list()
	for attempt := 0; len(ids) > 0 && attempt <= len(ids); attempt++ {
		s.cursor++
		if id = ids[s.cursor%uint32(len(ids))]; !s.hasPenalty(now, id) {
			break
		}
	}
	return id, len(ids) > 0
}
