//go:build !linux

package transport

import (
	"io"
	"net"
	"time"
)

// setAcknowledgeTimeout approximates TCP_USER_TIMEOUT, which only Linux has, with keep-alive probes. They do
// not cover a connection with unacknowledged data, so the liveness bound after a partition needs Linux.
func setAcknowledgeTimeout(connection *net.TCPConn, timeout time.Duration) error {
	return connection.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout, Interval: timeout, Count: 1})
}

// newDelayedAckReader leaves the acknowledgements to the kernel, since only Linux has TCP_QUICKACK.
func newDelayedAckReader(connection net.Conn) io.Reader { return connection }
