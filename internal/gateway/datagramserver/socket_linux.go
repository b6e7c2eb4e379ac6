package datagramserver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// socketCount multiplies the kernel's receive buffer, which net.core.rmem_max limits to about 180 requests by default. The kernel
	// assigns each client to one socket, so a flood from one port also fills only one.
	socketCount = 8
	// receiveBufferBytes holds about 450 requests. A longer queue would only hold requests that their clients have repeated.
	receiveBufferBytes = 512 << 10
	maxControlBytes    = 128
)

// listenSockets lets the first socket share its port only after it is bound, so that it cannot join another process's sockets.
func listenSockets(ctx context.Context, address string) (sockets []*net.UDPConn, _ error) {
	for len(sockets) < socketCount {
		var settings net.ListenConfig
		if len(sockets) > 0 {
			settings.Control = func(_, _ string, socket syscall.RawConn) error {
				return setOption(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT)
			}
		}
		opened, err := settings.ListenPacket(ctx, "udp", address)
		if err == nil {
			sockets, address = append(sockets, opened.(*net.UDPConn)), opened.LocalAddr().String()
			err = configureSocket(opened.(*net.UDPConn))
		}
		if err != nil {
			closeSockets(sockets)
			return nil, err
		}
	}
	return sockets, nil
}

func configureSocket(opened *net.UDPConn) error {
	socket, err := opened.SyscallConn()
	if err != nil {
		return err
	}
	err = errors.Join(opened.SetReadBuffer(receiveBufferBytes), setOption(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT))
	switch local := opened.LocalAddr().(*net.UDPAddr).AddrPort().Addr(); {
	case !local.IsUnspecified():
		return err
	case local.Is4():
		return errors.Join(err, setOption(socket, unix.IPPROTO_IP, unix.IP_PKTINFO))
	}
	return errors.Join(err, setOption(socket, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO)) // It also covers the socket's IPv4 clients.
}

func setOption(socket syscall.RawConn, level, option int) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, 1) })
	return errors.Join(err, optionErr)
}

// parseLocalAddress returns the destination of a datagram at a socket that listens on all addresses, or else the zero value.
func parseLocalAddress(control []byte) netip.Addr {
	if len(control) < unix.SizeofCmsghdr {
		return netip.Addr{}
	}
	switch header, data, _, err := unix.ParseOneSocketControlMessage(control); {
	case err != nil:
	case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) == unix.SizeofInet4Pktinfo:
		return netip.AddrFrom4([4]byte(data[4:])) // It follows the index of the interface.
	case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) == unix.SizeofInet6Pktinfo:
		return netip.AddrFrom16([16]byte(data))
	}
	return netip.Addr{}
}

// formatLocalAddress returns the control message that sends a datagram from a result of parseLocalAddress.
func formatLocalAddress(local netip.Addr) []byte {
	switch {
	case local.Is4():
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	case local.Is6():
		return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
	}
	return nil
}
