//go:build !linux

package devnet

import (
	"io"
	"net"
)

// excludeFromEphemeralPorts does nothing: a bound socket would keep the node from listening on these systems.
func excludeFromEphemeralPorts(*net.TCPAddr) (io.Closer, error) { return io.NopCloser(nil), nil }
