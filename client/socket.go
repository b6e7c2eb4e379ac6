//go:build !js

package client

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
)

// finishedHoldTime is far below a round trip, and far above the time from a TLS handshake to its first request.
const finishedHoldTime = 5 * time.Millisecond

// maxRefusalDoublings bounds the delay after a refused handshake at 8 to 10 s.
const maxRefusalDoublings = 4

// errHandshakeRefused means that a server has closed the connection without any response to the ClientHello.
var errHandshakeRefused error = handshakeRefusedError{}

type handshakeRefusedError struct{}

func (handshakeRefusedError) Error() string {
	return "the server closed the connection before the TLS handshake, as an overloaded gateway does"
}

// GetRetryAfter implements failover.TransientError.
func (handshakeRefusedError) GetRetryAfter() time.Duration { return busyRetryDelay }

// refusalBackoff counts the handshakes that any gateways have refused since a client's last response. Each refusal costs an
// overloaded gateway CPU time, so a crowd that retried at a fixed interval would leave it none for handshakes.
type refusalBackoff struct{ count atomic.Int32 }

// recordRefusal returns the delay after the refusal of a request that started at previousCount. Concurrent ones count once.
func (b *refusalBackoff) recordRefusal(previousCount int32) time.Duration {
	b.count.CompareAndSwap(previousCount, min(previousCount+1, maxRefusalDoublings))
	return failover.AddJitter(busyRetryDelay << previousCount)
}

// refusableConn is a TLS client's connection whose Read fails with errHandshakeRefused.
type refusableConn struct {
	net.Conn
	hasReceived bool
}

func (c *refusableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.hasReceived = c.hasReceived || count > 0
	if err != nil && !c.hasReceived && !errors.Is(err, net.ErrClosed) {
		return 0, errHandshakeRefused
	}
	return count, err
}

// coalescingConn sends the last flight of a TLS 1.3 handshake in one packet with the first request.
type coalescingConn struct {
	net.Conn
	mutex      sync.Mutex
	writeCount int
	held       []byte
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.writeCount++; {
	case c.writeCount == 2:
		c.held = slices.Clone(data)
		// Any other handshake waits for a reply to this flight. A failed write also fails the next read.
		time.AfterFunc(finishedHoldTime, func() { _, _ = c.Write(nil) })
		return len(data), nil
	case c.held != nil:
		joined := slices.Concat(c.held, data)
		c.held = nil
		byteCount, err := c.Conn.Write(joined)
		return max(0, byteCount-(len(joined)-len(data))), err
	case len(data) == 0:
		return 0, nil
	}
	return c.Conn.Write(data)
}
