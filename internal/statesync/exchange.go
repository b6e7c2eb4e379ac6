package statesync

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// blocksTimeout is short and never grows, because a validator may need the blocks to vote. A slow
	// link still works: a late answer is used too.
	blocksTimeout   = 750 * time.Millisecond
	maxLateRequests = 16
	// bulkTimeout applies to backfill and to one request for parts of a snapshot.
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

func (s *Syncer) sendRequest(now time.Time, slot *exchange, kind Kind, body codec.Value) {
	s.lastRequestID++
	timeout := bulkTimeout
	if kind == KindGetBlocks {
		timeout = blocksTimeout
	}
	slot.isBusy, slot.id, slot.deadline = true, s.lastRequestID, now.Add(timeout)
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
