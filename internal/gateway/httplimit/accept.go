package httplimit

import (
	"sync/atomic"
	"time"
)

const (
	// acceptsPerTurn is the number of connections that are accepted per turn of a reader that refuses datagrams. Their handshakes take
	// about a sixth of the time of that turn's requests.
	acceptsPerTurn = 2
	// acceptLimitDuration is the time after a refused datagram for which that limit holds.
	acceptLimitDuration = 500 * time.Millisecond
	// staleAcceptDuration is the time after the limit in which the kernel's queue can hold connections whose clients have left.
	staleAcceptDuration = 30 * time.Second
)

// acceptGate leaves new connections to the kernel while datagrams are refused. A phone whose reply is late opens a connection, and
// even refusing that costs as much as several replies, so the overload would otherwise sustain itself.
type acceptGate struct {
	limitedUntil atomic.Int64 // In Unix nanoseconds.
	turns        chan struct{}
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
	for {
		remaining := time.Until(time.Unix(0, g.limitedUntil.Load()))
		if remaining <= 0 {
			return -remaining < staleAcceptDuration
		}
		select {
		case <-g.turns:
			return true
		case <-time.After(remaining):
		}
	}
}

// RecordDatagramRefusal gives datagrams precedence over new connections.
func (l *Limiter) RecordDatagramRefusal(now time.Time) {
	l.accepts.limitedUntil.Store(now.Add(acceptLimitDuration).UnixNano())
}
