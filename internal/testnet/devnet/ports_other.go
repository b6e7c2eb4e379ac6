//go:build !linux

package devnet

import (
	"io"
	"net"
)

// reservationHost is the only loopback address that other systems have by default.
const reservationHost = loopbackHost

// excludeFromEphemeralPorts does nothing: a bound socket would keep the node from listening on these systems.
func excludeFromEphemeralPorts(*net.TCPAddr) (io.Closer, error) { return io.NopCloser(nil), nil }
