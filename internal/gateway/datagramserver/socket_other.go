//go:build !linux

package datagramserver

import (
	"context"
	"net"
	"net/netip"
)

const maxControlBytes = 0

// listenSockets returns one socket. On a host with several addresses, address must name the one that clients use.
func listenSockets(ctx context.Context, address string) ([]*net.UDPConn, error) {
	opened, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	return []*net.UDPConn{opened.(*net.UDPConn)}, nil
}

func parseLocalAddress([]byte) netip.Addr { return netip.Addr{} }

func formatLocalAddress(netip.Addr) []byte { return nil }
