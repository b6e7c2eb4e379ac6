package httpserver

import (
	"context"
	"errors"
	"net"
)

// mergedListener accepts from several listeners of one address.
type mergedListener struct {
	listeners []net.Listener
	results   chan acceptResult
	ctx       context.Context // Ends with Close.
	cancel    context.CancelFunc
}

type acceptResult struct {
	connection net.Conn
	err        error
}

func mergeListeners(listeners []net.Listener) *mergedListener {
	merged := &mergedListener{listeners: listeners, results: make(chan acceptResult)}
	merged.ctx, merged.cancel = context.WithCancel(context.Background())
	for _, listener := range listeners {
		go merged.forwardResults(listener)
	}
	return merged
}

func (m *mergedListener) forwardResults(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		select {
		case m.results <- acceptResult{connection, err}:
		case <-m.ctx.Done():
			if err == nil {
				_ = connection.Close()
			}
			return
		}
	}
}

func (m *mergedListener) Accept() (net.Conn, error) {
	select {
	case result := <-m.results:
		return result.connection, result.err
	case <-m.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (m *mergedListener) Addr() net.Addr { return m.listeners[0].Addr() }

func (m *mergedListener) Close() error {
	m.cancel()
	return closeListeners(m.listeners)
}

func closeListeners(listeners []net.Listener) (err error) {
	for _, listener := range listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}
