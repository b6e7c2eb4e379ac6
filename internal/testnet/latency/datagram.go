package latency

import (
	"bytes"
	"context"
	"net"
	"time"
)

const (
	maxDatagramBytes = 1500
	// maxDelayedDatagrams bounds the received datagrams that wait for their delay. Further ones wait in the kernel.
	maxDelayedDatagrams = 16
)

// DialDatagrams returns a UDP socket that delays both directions, and drops each datagram for which IsLost holds.
func (d Dialer) DialDatagrams(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	if d.usesLoopbackSource(address) {
		dialer.LocalAddr = &net.UDPAddr{IP: d.LoopbackSource}
	}
	socket, err := dialer.DialContext(ctx, "udp", address)
	if err != nil || d.Delay == 0 && d.IsLost == nil {
		return socket, err
	}
	delayed := &datagramConn{Conn: socket, link: d, received: make(chan delayedDatagram, maxDelayedDatagrams)}
	delayed.ctx, delayed.cancel = context.WithCancel(context.Background())
	go delayed.receiveDatagrams()
	return delayed, nil
}

type delayedDatagram struct {
	data      []byte
	err       error
	arrivesAt time.Time
}

// datagramConn ignores deadlines.
type datagramConn struct {
	net.Conn
	link     Dialer
	received chan delayedDatagram
	ctx      context.Context
	cancel   context.CancelFunc
}

func (c *datagramConn) isLost() bool { return c.link.IsLost != nil && c.link.IsLost() }

func (c *datagramConn) receiveDatagrams() {
	buffer := make([]byte, maxDatagramBytes)
	for c.ctx.Err() == nil {
		count, err := c.Conn.Read(buffer)
		if err == nil && c.isLost() {
			continue
		}
		select {
		case c.received <- delayedDatagram{bytes.Clone(buffer[:count]), err, time.Now().Add(c.link.Delay)}:
		case <-c.ctx.Done():
		}
	}
}

func (c *datagramConn) Read(buffer []byte) (int, error) {
	select {
	case next := <-c.received:
		time.Sleep(time.Until(next.arrivesAt))
		return copy(buffer, next.data), next.err
	case <-c.ctx.Done():
		return 0, net.ErrClosed
	}
}

func (c *datagramConn) Write(data []byte) (int, error) {
	if !c.isLost() {
		copied := bytes.Clone(data)
		time.AfterFunc(c.link.Delay, func() { _, _ = c.Conn.Write(copied) }) // A failure equals a loss.
	}
	return len(data), nil
}

func (c *datagramConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
