package devnet

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// reservationHost leaves the UDP ports of loopbackHost to the gateways.
const reservationHost = "127.0.0.2"

// excludeFromEphemeralPorts binds a TCP socket that never listens. Until it is closed, the kernel gives the port to
// no outgoing connection, whatever ip_local_port_range is. SO_REUSEADDR still lets a node listen on it.
func excludeFromEphemeralPorts(address *net.TCPAddr) (io.Closer, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create a socket for %s: %w", address, err)
	}
	socket := os.NewFile(uintptr(descriptor), address.String())
	if err := errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Port: address.Port, Addr: [4]byte(address.IP.To4())}),
	); err != nil {
		return nil, errors.Join(fmt.Errorf("bind %s: %w", address, err), socket.Close())
	}
	return socket, nil
}
