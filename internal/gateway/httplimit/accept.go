package httplimit

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// acceptsPerTurn is the number of connections that are accepted per turn of an overloaded reader of datagrams. Their handshakes take
	// about a sixth of the time of that turn's requests.
	acceptsPerTurn = 2
	// staleAcceptDuration is the time after the limit in which the kernel's queue can hold connections whose clients have left.
	staleAcceptDuration = 30 * time.Second
)

// acceptGate leaves new connections to the kernel while datagrams are refused. A phone whose reply is late opens a connection, and
// even refusing that costs as much as several replies, so the overload would otherwise sustain itself.
type acceptGate struct {
	overloadedCount atomic.Int64 // Of the readers.
	staleUntil      atomic.Int64 // In Unix nanoseconds.
	turns           chan struct{}
}

func newAcceptGate() *acceptGate { return &acceptGate{turns: make(chan struct{}, acceptsPerTurn)} }

func (g *acceptGate) startTurn() {
	for range acceptsPerTurn {
		select {
		case g.turns <- struct{}{}:
		default:
		}
	}
}

// waitForTurn is httpserver.Listener.WaitForTurn.
func (g *acceptGate) waitForTurn() (mayBeStale bool) {
	if g.overloadedCount.Load() > 0 {
		<-g.turns
		return true
	}
	return time.Now().UnixNano() < g.staleUntil.Load()
}

// LimitAccepts gives datagrams precedence over new connections until release is called. Meanwhile the caller must keep calling
// WaitForIdleProcessor.
func (l *Limiter) LimitAccepts() (release func()) {
	gate := l.accepts
	gate.overloadedCount.Add(1)
	return sync.OnceFunc(func() {
		gate.staleUntil.Store(time.Now().Add(staleAcceptDuration).UnixNano())
		gate.overloadedCount.Add(-1)
		gate.startTurn()
	})
}
