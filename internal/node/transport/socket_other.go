//go:build !linux

package transport

import (
	"net"
	"time"
)

// setAcknowledgeTimeout approximates TCP_USER_TIMEOUT, which only Linux has, with keep-alive probes. They do
// not cover a connection with unacknowledged data, so the liveness bound after a partition needs Linux.
func setAcknowledgeTimeout(connection *net.TCPConn, timeout time.Duration) error {
	return connection.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout, Interval: timeout, Count: 1})
}
