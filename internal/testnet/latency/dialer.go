package latency

import (
	"context"
	"net"
	"strings"
	"time"
)

const (
	segmentBytes = 1400
	// TCP's first retransmission timeout is three round trips, and at least minRetransmissionTimeout.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// Dialer opens connections that delay both directions. The zero value adds no delay.
type Dialer struct {
	Delay time.Duration // One way.
	// IsLost, if not nil, is called for each transmission of a segment, and concurrently. A lost one delays its stream as TCP's
	// retransmission does.
	IsLost func() bool
	// LoopbackSource, if not nil, is the local address of sockets that connect to a loopback address.
	LoopbackSource net.IP
}

// drawDelay returns the time that byteCount bytes take in one direction.
func (d Dialer) drawDelay(byteCount int) time.Duration {
	var longestWait time.Duration
	for ; d.IsLost != nil && byteCount > 0; byteCount -= segmentBytes {
		var wait time.Duration
		for timeout := max(6*d.Delay, minRetransmissionTimeout); d.IsLost(); timeout *= 2 {
			wait += timeout
		}
		longestWait = max(longestWait, wait)
	}
	return d.Delay + longestWait
}

// DialContext has the signature of net.Dialer.DialContext.
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := &net.Dialer{KeepAlive: -1, Control: useAllLocalPorts}
	if d.usesLoopbackSource(address) {
		dialer.LocalAddr = &net.TCPAddr{IP: d.LoopbackSource}
	}
	return d.DialThrough(ctx, func() (net.Conn, error) { return dialer.DialContext(ctx, network, address) })
}

func (d Dialer) usesLoopbackSource(address string) bool {
	return d.LoopbackSource != nil && strings.HasPrefix(address, "127.")
}

// DialThrough delays the connection that dial returns. Connecting takes one injected round trip.
func (d Dialer) DialThrough(ctx context.Context, dial func() (net.Conn, error)) (net.Conn, error) {
	if d.Delay == 0 && d.IsLost == nil {
		return dial()
	}
	select {
	case <-time.After(d.drawDelay(1) + d.drawDelay(1)):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	connection, err := dial()
	if err != nil {
		return nil, err
	}
	return d.wrapConn(connection), nil
}
