package latency

import (
	"bytes"
	"context"
	"net"
	"time"
)

const (
	chunkBytes        = 16 << 10
	maxChunksInFlight = 1024 // Per direction; a full queue blocks the sender.
)

// Dialer opens connections that delay both directions. The zero value adds no delay.
type Dialer struct {
	Delay time.Duration // One way.
}

// DialContext has the signature of net.Dialer.DialContext. Connecting takes one injected round trip.
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	select {
	case <-time.After(2 * d.Delay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil || d.Delay == 0 {
		return connection, err
	}
	return WrapConn(connection, d.Delay), nil
}

// WrapConn returns a connection that delays every byte to and from connection by delay, without
// limiting throughput to one write per delay.
func WrapConn(connection net.Conn, delay time.Duration) net.Conn {
	outer, inner := net.Pipe()
	go copyDelayed(connection, inner, delay)
	go copyDelayed(inner, connection, delay)
	return outer
}

type chunk struct {
	data  []byte
	dueAt time.Time
}

// copyDelayed closes destination after the last byte of source, which also ends the opposite direction.
func copyDelayed(destination, source net.Conn, delay time.Duration) {
	chunks := make(chan *chunk, maxChunksInFlight)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for {
			length, err := source.Read(buffer)
			if length > 0 {
				chunks <- &chunk{bytes.Clone(buffer[:length]), time.Now().Add(delay)}
			}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		if _, err := destination.Write(next.data); err != nil {
			_ = source.Close()
		}
	}
	_ = destination.Close()
}
