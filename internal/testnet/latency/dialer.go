package latency

import (
	"context"
	"net"
	"time"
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
