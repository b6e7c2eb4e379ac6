package datagramserver

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nalora/nalora/api/datagram"
)

const (
	// socketCount multiplies the kernel's receive buffer, which net.core.rmem_max limits to about 180 requests by default. The kernel
	// assigns each client to one socket, so a flood from one port also fills only one.
	socketCount = 8
	// receiveBufferBytes holds about 450 requests.
	receiveBufferBytes = 512 << 10
	maxControlBytes    = 64
)

// socket is a blocking UDP socket outside of Go's poller, which would wake a thread for each datagram.
type socket struct {
	descriptor int
	// lacksSegmentation is set once the kernel has refused UDP_SEGMENT, as older ones do for a device without checksum offload.
	lacksSegmentation atomic.Bool
}

// listenSockets lets the first socket share its port only after it is bound, so that it cannot join another process's sockets.
func listenSockets(ctx context.Context, address string) (sockets []*socket, local *net.UDPAddr, _ error) {
	for len(sockets) < socketCount {
		var settings net.ListenConfig
		if len(sockets) > 0 {
			address = local.String()
			settings.Control = func(_, _ string, raw syscall.RawConn) error {
				return useDescriptor(raw, func(descriptor int) error {
					return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
				})
			}
		}
		opened, err := settings.ListenPacket(ctx, "udp", address)
		var raw syscall.RawConn
		if err == nil {
			defer opened.Close() // The socket has a duplicate of its descriptor.
			local = opened.LocalAddr().(*net.UDPAddr)
			raw, err = opened.(*net.UDPConn).SyscallConn()
		}
		if err == nil {
			err = useDescriptor(raw, func(descriptor int) (err error) {
				if descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err != nil {
					return err
				}
				sockets = append(sockets, &socket{descriptor: descriptor})
				return configureSocket(descriptor, local.AddrPort().Addr())
			})
		}
		if err != nil {
			closeSockets(sockets)
			return nil, nil, err
		}
	}
	return sockets, local, nil
}

func useDescriptor(raw syscall.RawConn, use func(descriptor int) error) error {
	var useErr error
	err := raw.Control(func(descriptor uintptr) { useErr = use(int(descriptor)) })
	return errors.Join(err, useErr)
}

func configureSocket(descriptor int, local netip.Addr) error {
	err := errors.Join(unix.SetNonblock(descriptor, false), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes))
	switch {
	case !local.IsUnspecified():
		return err
	case local.Is4():
		return errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	}
	// It also covers the socket's IPv4 clients.
	return errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1))
}

// close must follow every other use of the socket.
func (s *socket) close() { _ = unix.Close(s.descriptor) } // It holds no data.

// receiveBuffers are the arguments of recvmmsg.
type receiveBuffers struct {
	headers [receiveCount]struct {
		unix.Msghdr
		byteCount uint32
	}
	vectors   [receiveCount]unix.Iovec
	addresses [receiveCount][unix.SizeofSockaddrInet6]byte
	controls  [receiveCount][maxControlBytes]byte
	packets   [receiveCount][datagram.PacketBytes + 1]byte
}

func newReceiveBuffers() *receiveBuffers {
	b := &receiveBuffers{}
	for index := range b.headers {
		b.vectors[index].Base = &b.packets[index][0]
		b.vectors[index].SetLen(len(b.packets[index]))
		header := &b.headers[index]
		header.Name, header.Control, header.Iov = &b.addresses[index][0], &b.controls[index][0], &b.vectors[index]
		header.SetIovlen(1)
		b.resetLengths(index)
	}
	return b
}

func (b *receiveBuffers) resetLengths(index int) {
	b.headers[index].Namelen = unix.SizeofSockaddrInet6
	b.headers[index].SetControllen(maxControlBytes)
}

// receivePackets passes up to receiveCount datagrams to visit, and returns their number. It does not wait.
func (s *socket) receivePackets(b *receiveBuffers, visit func(packet []byte, from path)) int {
	count, _, errno := unix.RawSyscall6(
		unix.SYS_RECVMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&b.headers)), receiveCount, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	for index := range int(count) {
		header := &b.headers[index]
		local := parseLocalAddress(b.controls[index][:header.Controllen])
		visit(b.packets[index][:header.byteCount], path{s, parseRemoteAddress(&b.addresses[index]), local})
		b.resetLengths(index)
	}
	return int(count)
}

// parseRemoteAddress takes a sockaddr_in or a sockaddr_in6. It ignores the scope, so a link-local client needs HTTPS.
func parseRemoteAddress(raw *[unix.SizeofSockaddrInet6]byte) netip.AddrPort {
	address := netip.AddrFrom16([16]byte(raw[8:]))
	if binary.NativeEndian.Uint16(raw[:]) == unix.AF_INET {
		address = netip.AddrFrom4([4]byte(raw[4:]))
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(raw[2:]))
}

// sendPackets sends the result of datagram.SealReply, with one pass through the network stack if it can. A failure equals a loss.
func (p path) sendPackets(packets []byte) {
	const maxSegmentedBytes = 32 * datagram.PacketBytes // The kernel's limit is 64 KiB.
	var remote unix.Sockaddr
	if address, port := p.remote.Addr(), int(p.remote.Port()); address.Is4() {
		remote = &unix.SockaddrInet4{Addr: address.As4(), Port: port}
	} else {
		remote = &unix.SockaddrInet6{Addr: address.As16(), Port: port}
	}
	control := formatLocalAddress(p.local)
	if len(packets) > datagram.PacketBytes && len(packets) <= maxSegmentedBytes && !p.socket.lacksSegmentation.Load() {
		err := unix.Sendmsg(p.socket.descriptor, packets, slices.Concat(control, segmentControl), remote, 0)
		if err == nil {
			return
		}
		p.socket.lacksSegmentation.Store(errors.Is(err, unix.EIO))
	}
	for packet := range slices.Chunk(packets, datagram.PacketBytes) {
		_ = unix.Sendmsg(p.socket.descriptor, packet, control, remote, 0)
	}
}

// segmentControl is the control message that divides a buffer into datagrams of datagram.PacketBytes.
var segmentControl = func() []byte {
	const valueBytes = 2
	control := make([]byte, unix.CmsgSpace(valueBytes))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(valueBytes))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], datagram.PacketBytes)
	return control
}()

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
