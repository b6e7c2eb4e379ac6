package simulation

import (
	"bytes"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// tickDelay lets several inputs share one Tick, as on the production event loop.
	tickDelay       = 200 * time.Microsecond
	maxTickInterval = time.Second
	// maxIdleTicks is the number of consecutive ticks without input or waiting that counts as a busy loop.
	maxIdleTicks = 50
)

// process is one run of a replica on a host, and its event loop, executor and network endpoint.
type process struct {
	awaitedPart partRequest
	host        *host
	instanceID  peer.InstanceID
	replica     *replica.Replica
	isDead      bool
	core        *core // Nil unless its work takes time.
	// component is the replica, inside the gateway and the Byzantine node unless they are nil.
	component peer.Component
	gateway   *gateway
	byzantine *byzantine.Node
	network   peer.Network // Follows Send.

	routes       peer.Routes
	inboundPeers map[peer.ID]bool // Peers that have connected, and so are reachable without an address.
	backlog      []func(now time.Time)

	tickAt        time.Duration // Zero unless a Tick is scheduled.
	idleTickCount int

	sendsUntilCrash int // Zero unless a fault has set it.
	newestVotes     sentVotes
	inheritedViews  map[uint64]uint64 // host.signedViews at the start.
}

// runOnLoop runs callback now, or when the host resumes.
func (p *process) runOnLoop(callback func(now time.Time)) {
	switch {
	case p.isDead:
	case p.host.isPaused:
		p.backlog = append(p.backlog, callback)
	case p.core != nil:
		p.core.queueInput(func() { callback(p.host.getTime()) })
	default:
		defer p.restartIfStateIsUnreadable()
		callback(p.host.getTime())
	}
}

// restartIfStateIsUnreadable must be deferred. A node opens again after it has stopped at a damaged checkpoint. That must repair the
// damage, so each flipped bit permits one stop. A stop extends no liveness bound.
func (p *process) restartIfStateIsUnreadable() {
	failure := recover()
	if err, _ := failure.(error); errors.Is(err, ledger.ErrUnreadableState) {
		if h, s := p.host, p.host.shard; !p.isDead {
			s.logEvent("%s: %v", h, err)
			s.countEvent("stop at an unreadable state")
			h.disk.stopCount++
			s.checkFact(TagRuntime, h.disk.stopCount <= h.disk.flipCount,
				"%s has stopped %d times after %d flipped bits: %v", h, h.disk.stopCount, h.disk.flipCount, err)
			healthySince := h.healthySince
			h.restartProcess(0)
			s.RunAt(h.restartAt, func() { h.healthySince = healthySince })
		}
	} else if failure != nil {
		panic(failure)
	}
}

func (p *process) resumeLoop() {
	backlog := p.backlog
	p.backlog = nil
	for _, callback := range backlog {
		p.runOnLoop(callback)
	}
}

// handleInput runs callback on the loop, followed by a Tick.
func (p *process) handleInput(callback func(now time.Time)) {
	p.runOnLoop(func(now time.Time) {
		callback(now)
		p.idleTickCount = 0
		p.scheduleTick(0)
	})
}

func (p *process) scheduleTick(delay time.Duration) {
	s := p.host.shard
	tickAt := s.Now() + max(delay, tickDelay)
	if p.tickAt != 0 && p.tickAt <= tickAt {
		return
	}
	p.tickAt = tickAt
	s.RunAt(tickAt, func() {
		if p.tickAt == tickAt {
			p.runOnLoop(p.runTick)
		}
	})
}

func (p *process) runTick(now time.Time) {
	p.tickAt = 0
	delay := maxTickInterval
	if deadline := p.component.Tick(now); !deadline.IsZero() {
		delay = min(delay, deadline.Sub(now))
	}
	p.idleTickCount++
	if delay > 0 {
		p.idleTickCount = 0
	} else if p.idleTickCount > maxIdleTicks {
		p.host.shard.reportViolation(TagRuntime, "%s is in a busy loop: Tick returns a time %s in the past", p.host, -delay)
	}
	p.scheduleTick(delay)
}

// Go implements peer.Executor. Jobs finish in any order.
func (p *process) Go(work func(), done func(now time.Time)) {
	s := p.host.shard
	runWork := func(time.Time) {
		work()
		s.RunAfter(drawDuration(s.random, time.Microsecond, time.Millisecond), func() { p.handleInput(done) })
	}
	p.core.runAfterWork(func() {
		s.RunAfter(drawDuration(s.random, 100*time.Microsecond, max(5*time.Millisecond, p.host.disk.maxLatency)), func() {
			if p.core == nil {
				p.runOnLoop(runWork)
			} else if !p.isDead {
				p.core.runOnThread(threadNetwork, func() { runWork(time.Time{}) })
			}
		})
	})
}

// Send implements peer.Network.
func (p *process) Send(to peer.ID, topic peer.Topic, payload []byte) {
	if p.isDead {
		return
	}
	if topic == peer.TopicConsensus && p.host.shard.branches == nil && p.host.isDropped(p.observeMessage(payload)) {
		return
	}
	p.network.Send(to, topic, payload)
	if p.sendsUntilCrash > 0 {
		p.sendsUntilCrash--
		if p.sendsUntilCrash == 0 {
			p.host.cutPower(p.host.shard.drawDowntime())
		}
	}
}

// link is the peer.Network below any Byzantine behavior.
type link struct{ process *process }

func (l link) Send(to peer.ID, topic peer.Topic, payload []byte) {
	if p := l.process; !p.isDead {
		p.core.runAfterWork(func() {
			p.core.transferMessage(len(payload), func() { p.host.shard.network.transmitMessage(p, to, topic, payload) })
		})
	}
}

func (p *process) receiveMessage(from *host, topic peer.Topic, payload []byte) {
	p.core.transferMessage(len(payload), func() { p.handleMessage(from, topic, payload) })
}

func (p *process) handleMessage(from *host, topic peer.Topic, payload []byte) {
	p.handleInput(func(now time.Time) {
		if p.core != nil {
			p.core.addStep(threadLoop, time.Duration(len(payload))*decodedByteCost, nil)
		}
		if topic.IsTransient() { // A node's transport reuses such a payload.
			payload = bytes.Clone(payload)
			defer clear(payload)
		}
		err := p.component.Handle(now, from.id, topic, payload)
		if err == nil {
			return
		}
		s := p.host.shard
		s.logEvent("%s refuses a %s message of %s: %v", p.host, topic, from, err)
		followsCorruptRequest := topic == peer.TopicSync && p.byzantine != nil && p.byzantine.GetCounts()[byzantine.CorruptMessages] > 0
		if errors.Is(err, codec.ErrMalformed) && !from.isByzantine() && !followsCorruptRequest {
			s.reportViolation(TagRuntime, "%s cannot decode a %s message of %s: %v", p.host, topic, from, err)
		}
	})
}
