//go:build !linux

package datagramserver

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/nalora/nalora/api/datagram"
)

type socket struct{ *net.UDPConn }

// listenSockets returns one socket. On a host with several addresses, address must name the one that clients use.
func listenSockets(ctx context.Context, address string) ([]*socket, *net.UDPAddr, error) {
	opened, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, nil, err
	}
	return []*socket{{opened.(*net.UDPConn)}}, opened.LocalAddr().(*net.UDPAddr), nil
}

func (s *socket) close() { _ = s.Close() } // It holds no data.

type receiveBuffers [datagram.PacketBytes + 1]byte

func newReceiveBuffers() *receiveBuffers { return &receiveBuffers{} }

// receivePackets passes up to receiveCount datagrams to visit, and returns their number. It waits for 1 ms after the last.
func (s *socket) receivePackets(buffer *receiveBuffers, visit func(packet []byte, from path)) int {
	for count := range receiveCount {
		_ = s.SetReadDeadline(time.Now().Add(time.Millisecond)) // It fails only on a closed socket.
		byteCount, remote, err := s.ReadFromUDPAddrPort(buffer[:])
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return count
		} else if err == nil { // Windows reports an oversize datagram and an unreachable client as errors.
			visit(buffer[:byteCount], path{socket: s, remote: remote})
		}
	}
	return receiveCount
}

// sendPackets sends the result of datagram.SealReply. A failure equals a loss.
func (p path) sendPackets(packets []byte) {
	for packet := range slices.Chunk(packets, datagram.PacketBytes) {
		_, _ = p.socket.WriteToUDPAddrPort(packet, p.remote)
	}
}

// poller waits for nothing, so a reader polls its socket.
type poller struct{}

func newPoller() (*poller, error) { return &poller{}, nil }

func (*poller) Close() error { return nil }

func (*poller) waitForPacket([]*socket) error { return errors.ErrUnsupported }
