package httplimit

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// fullPollInterval is how often a listener whose connections are all in use checks for an idle one.
const fullPollInterval = 10 * time.Millisecond

// Listener paces and bounds new connections. Those that it has not accepted wait in the kernel, where
// they cost no CPU time, so a burst of new clients does not delay the requests of connected ones.
type Listener struct {
	net.Listener
	maxConnections int
	pacer          *acceptPacer
	isClosed       atomic.Bool

	mutex       sync.Mutex
	connections map[net.Conn]*list.Element // The element is in idle, or nil during a request.
	idle        list.List                  // Of net.Conn, longest idle first.
}

// NewListener wraps inner, for a process with coreCount cores. The server's ConnState must be TrackState.
func NewListener(inner net.Listener, coreCount, maxConnections int) *Listener {
	now := time.Now()
	meter := &cpuMeter{coreCount: coreCount, previous: takeCPUSample(now)}
	return &Listener{
		Listener: inner, maxConnections: maxConnections, pacer: newAcceptPacer(now, coreCount, meter.measureUtilization),
		connections: map[net.Conn]*list.Element{},
	}
}

// Accept implements net.Listener. It is not safe for concurrent use.
func (l *Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	time.Sleep(l.pacer.reserveAccept(time.Now()))
	for !l.tryFreeSlot() && !l.isClosed.Load() {
		time.Sleep(fullPollInterval)
	}
	return connection, nil
}

// Close implements net.Listener. It also ends the wait of Accept for a free slot.
func (l *Listener) Close() error {
	l.isClosed.Store(true)
	return l.Listener.Close()
}

// tryFreeSlot reports whether another connection may open. At the limit it closes the longest idle one.
func (l *Listener) tryFreeSlot() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.maxConnections && l.idle.Len() > 0 {
		evicted := l.idle.Remove(l.idle.Front()).(net.Conn)
		delete(l.connections, evicted)
		go func() { _ = evicted.Close() }() // Closing TLS writes, so it can block.
	}
	return len(l.connections) < l.maxConnections
}

// TrackState is the ConnState of an http.Server.
func (l *Listener) TrackState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isOpen := l.connections[connection]
	if !isOpen && state != http.StateNew {
		return
	}
	if element != nil {
		l.idle.Remove(element)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		l.connections[connection] = l.idle.PushBack(connection)
	case http.StateActive:
		l.connections[connection] = nil
	case http.StateHijacked, http.StateClosed:
		delete(l.connections, connection)
	}
}
