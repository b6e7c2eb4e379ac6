package latency

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// useAllLocalPorts is a net.Dialer.Control. Linux searches all even local ports before any odd one, unless the socket has its own
// port range. That search takes milliseconds once simulated phones have 14,116 connections from one address to one gateway.
func useAllLocalPorts(_, _ string, socket syscall.RawConn) error {
	const lowestPort = 1 // The kernel ignores a bound outside its own range. An older one rejects the option, which only costs time.
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, lowestPort)
		// A bound address would otherwise take a port for all destinations.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
