// Package peer defines how deterministic node components reach the network and background threads.
//
// A component runs on one event loop, receives the time as an argument, and performs no blocking
// I/O of its own. Production and the simulator supply different implementations of these interfaces.
package peer

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

// ID is a node key.
type ID = protocol.PublicKey

// Topic routes a message to one component, which defines the payload.
type Topic uint8

// Topics. Those for which IsBulk holds use their own connections.
const (
	TopicConsensus Topic = iota + 1 // Proposals, votes, certificates, heartbeats and probes.
	TopicDirectory                  // Address records and epoch changes; open to unknown peers.
	TopicBatch                      // Transactions from gateways.
	TopicNotice                     // Readiness and evidence, towards leaders.
	TopicHealth                     // Reports of members about their votes and conditions.
	TopicFetch                      // Batches and unfinalized blocks that a vote is waiting for.
	TopicRelay                      // Slices between shards and towards leaders.
	TopicFeed                       // Newly finalized blocks for followers.
	TopicSync                       // Older blocks, snapshots and backfill.
)

// IsBulk reports whether messages of t may be large and must not queue ahead of votes.
func (t Topic) IsBulk() bool { return t >= TopicFetch }

// IsTransient reports whether a received payload of t is valid only until Component.Handle returns, and is then reused.
func (t Topic) IsTransient() bool { return t == TopicBatch }

// MaxPayloadBytes bounds one message.
const MaxPayloadBytes = 32 << 20

// Network delivers messages at most once, in order per peer and topic.
type Network interface {
	// Send never blocks and is safe for concurrent use. It drops the message if the peer is unreachable or
	// its queue is full. Nobody may modify payload afterwards; one payload may go to many peers.
	Send(to ID, topic Topic, payload []byte)
}

// InstanceID tells apart the processes that run with one node key. It is random for each start, and never zero.
type InstanceID uint64

// Instances describes the processes at both ends of a Network. Its methods are safe for concurrent use.
type Instances interface {
	// GetInstanceID returns the ID of this process.
	GetInstanceID() InstanceID
	// IsInstanceConnected reports whether a connection for TopicConsensus to the process instanceID of id is open.
	IsInstanceConnected(id ID, instanceID InstanceID) bool
}

// Executor runs work off the event loop.
type Executor interface {
	// Go runs work concurrently with the loop and with other work, and then runs done on the loop.
	Go(work func(), done func(now time.Time))
}

// Component is a state machine on the event loop.
type Component interface {
	// Handle processes one message from an authenticated peer. The component may retain payload unless topic is transient. An
	// error means that the message was invalid or not permitted. Its valid parts may have taken effect, and its sender may be penalized.
	Handle(now time.Time, from ID, topic Topic, payload []byte) error
	// Tick performs the work that is due and returns the time of the next. The loop also calls it
	// after every group of messages and completions, so it must be cheap when nothing is due.
	Tick(now time.Time) time.Time
}

// PickEarliest returns the earliest of deadlines, ignoring zero times.
func PickEarliest(deadlines ...time.Time) (earliest time.Time) {
	for _, deadline := range deadlines {
		if !deadline.IsZero() && (earliest.IsZero() || deadline.Before(earliest)) {
			earliest = deadline
		}
	}
	return earliest
}

// PickLatest returns the later of two times.
func PickLatest(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
