// Package peertest provides in-memory implementations of the peer interfaces that a test steps by hand.
package peertest

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// Executor queues work until RunAll.
type Executor struct {
	jobs []func(now time.Time)
}

// Go implements peer.Executor.
func (e *Executor) Go(work func(), done func(now time.Time)) {
	e.jobs = append(e.jobs, func(now time.Time) {
		work()
		if done != nil {
			done(now)
		}
	})
}

// RunAll runs the queued work, and the work that it queues, in order.
func (e *Executor) RunAll(now time.Time) {
	for len(e.jobs) > 0 {
		e.RunNext(now)
	}
}

// RunNext runs the oldest queued work, if there is any.
func (e *Executor) RunNext(now time.Time) {
	if len(e.jobs) > 0 {
		job := e.jobs[0]
		e.jobs = e.jobs[1:]
		job(now)
	}
}

// Message is one call of peer.Network.Send.
type Message struct {
	From, To peer.ID
	Topic    peer.Topic
	Payload  []byte
}

// Mailbox collects the messages of several senders in order.
type Mailbox struct {
	messages []Message
}

type sender struct {
	mailbox *Mailbox
	id      peer.ID
}

func (s sender) Send(to peer.ID, topic peer.Topic, payload []byte) {
	s.mailbox.messages = append(s.mailbox.messages, Message{From: s.id, To: to, Topic: topic, Payload: payload})
}

// NewNetwork returns the peer.Network of the node with id.
func (m *Mailbox) NewNetwork(id peer.ID) peer.Network { return sender{mailbox: m, id: id} }

// TakeAll removes and returns the messages sent so far.
func (m *Mailbox) TakeAll() []Message {
	messages := m.messages
	m.messages = nil
	return messages
}
