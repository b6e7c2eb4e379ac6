package statesync

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// blocksTimeout is short and never grows, because a validator may need the blocks to vote. A slow
	// link still works: a late answer is used too.
	blocksTimeout   = 750 * time.Millisecond
	maxLateRequests = 16
	// bulkTimeout applies to backfill and to one part of a snapshot.
	bulkTimeout = 5 * time.Second
	// A peer that failed is avoided for a while, unless all sources have failed. Silence counts for
	// little: after a partition, the silent peers may be the only ones that have the blocks.
	silencePenalty     = 500 * time.Millisecond
	invalidDataPenalty = 5 * time.Second
	maxPenalties       = 1024
)

// request identifies a request by the node at the other end and by its ID.
type request struct {
	source peer.ID
	id     uint64
}

// exchange is a slot for one request, which stays busy until its answer has been processed.
type exchange struct {
	request
	isBusy   bool
	deadline time.Time // Zero unless an answer is outstanding.
}

func (s *Syncer) sendRequest(now time.Time, slot *exchange, kind messageKind, body codec.Value) {
	s.lastRequestID++
	if slot.isBusy, slot.id, slot.deadline = true, s.lastRequestID, now.Add(bulkTimeout); kind == kindGetBlocks {
		slot.deadline = now.Add(blocksTimeout)
	}
	s.sendMessage(slot.source, kind, slot.id, body)
}

// acceptAnswer reports whether answered is the outstanding request, and then ends its timeout.
func (e *exchange) acceptAnswer(answered request) bool {
	if e.deadline.IsZero() || answered != e.request {
		return false
	}
	e.deadline = time.Time{}
	return true
}

// checkTimeout reports whether the outstanding request has just timed out.
func (e *exchange) checkTimeout(now time.Time) bool {
	if e.deadline.IsZero() || now.Before(e.deadline) {
		return false
	}
	e.deadline = time.Time{}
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

func (s *sources) addPenalty(now time.Time, id peer.ID, cause error) {
	duration := invalidDataPenalty
	if errors.Is(cause, errTimeout) || errors.Is(cause, errBusy) || errors.Is(cause, errRefused) {
		duration = silencePenalty
	}
	s.penalties = slices.DeleteFunc(s.penalties, func(entry penalty) bool { return entry.id == id || !now.Before(entry.until) })
	s.penalties = append(s.penalties[max(0, len(s.penalties)-maxPenalties+1):], penalty{id, now.Add(duration)})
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
