// Package subscription passes the outcomes of one request's elements from the event loop to the
// transport that sends them. The loop never waits for that transport.
package subscription

import (
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/protocol"
)

// Block holds the receipts of a finalized block. It is immutable.
type Block struct {
	Height   uint64
	Receipts []protocol.Receipt
	ReadNode protocol.NodeReader
}

// Outcome ends the wait of one element: with a receipt, or else with Err.
type Outcome struct {
	Index        uint32 // Of the element in its request.
	ReceiptIndex uint32
	Block        *Block
	Err          error
	// IsRepeated means that another element has received this receipt first. One fee pays for all of them.
	IsRepeated bool
}

// Subscription collects the outcomes of one request. Each element has at most one outcome at a time,
// which bounds its memory.
type Subscription struct {
	ready     chan struct{} // A subscription with onPublish seldom needs it, so it is created on first use.
	readyOnce sync.Once
	onPublish func() // It can be nil.
	isClosed  atomic.Bool
	staged    []Outcome // Owned by the loop.

	mutex     sync.Mutex
	published []Outcome
}

// New returns an open subscription.
func New() *Subscription { return NewWithCallback(nil) }

// NewWithCallback returns an open subscription. onPublish, if it is not nil, runs on the loop after outcomes were published,
// instead of a signal to Ready.
func NewWithCallback(onPublish func()) *Subscription {
	return &Subscription{onPublish: onPublish}
}

// Signal makes Ready receive a value. It is safe for concurrent use.
func (s *Subscription) Signal() {
	select {
	case s.openChannel() <- struct{}{}:
	default:
	}
}

// Ready receives a value after outcomes were published.
func (s *Subscription) Ready() <-chan struct{} { return s.openChannel() }

func (s *Subscription) openChannel() chan struct{} {
	s.readyOnce.Do(func() { s.ready = make(chan struct{}, 1) })
	return s.ready
}

// TakeOutcomes returns the outcomes published since the last call, in order.
func (s *Subscription) TakeOutcomes() (outcomes []Outcome) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	outcomes, s.published = s.published, nil
	return outcomes
}

// Close discards all outcomes, later ones included.
func (s *Subscription) Close() {
	s.isClosed.Store(true)
	s.TakeOutcomes()
}

// Waiter is one element of a request.
type Waiter struct {
	Subscription *Subscription
	Index        uint32
}

// IsClosed reports whether the request has ended.
func (w Waiter) IsClosed() bool { return w.Subscription.isClosed.Load() }

// Publisher groups outcomes, so that a request receives all those of one block together and they can
// share a proof. It is used on the loop. The zero value is ready.
type Publisher struct {
	pending  []*Subscription
	previous Outcome // The newest receipt that an open subscription has been given since the last Publish.
}

// Stage records the outcome of waiter for the next Publish. The outcomes with one receipt must be consecutive.
func (p *Publisher) Stage(waiter Waiter, outcome Outcome) {
	target := waiter.Subscription
	if len(target.staged) == 0 {
		p.pending = append(p.pending, target)
	}
	outcome.Index = waiter.Index
	if outcome.Block != nil && !waiter.IsClosed() {
		outcome.IsRepeated = outcome.Block == p.previous.Block && outcome.ReceiptIndex == p.previous.ReceiptIndex
		p.previous = outcome
	}
	target.staged = append(target.staged, outcome)
}

// Publish hands over the staged outcomes.
func (p *Publisher) Publish() {
	for _, target := range p.pending {
		target.mutex.Lock()
		if !target.isClosed.Load() {
			target.published = append(target.published, target.staged...)
		}
		target.mutex.Unlock()
		target.staged = target.staged[:0:0]
		if target.onPublish == nil {
			target.Signal()
		} else if !target.isClosed.Load() {
			target.onPublish()
		}
	}
	clear(p.pending)
	p.pending, p.previous = p.pending[:0], Outcome{}
}
