package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/sdk/failover"
)

func getNamedAddress(t *testing.T, node *testNode) string {
	_, port, err := net.SplitHostPort(node.GetAddress())
	require.NoError(t, err)
	return net.JoinHostPort("peer.invalid", port)
}

func TestPeerConnectsDespiteASlowLookupAndADeadFirstAddress(t *testing.T) {
	const deadAddress = "127.0.0.2"
	dialer, acceptor := startPair(t)
	dialer.dialer.lookupHost = func(ctx context.Context, _ string) ([]string, error) {
		failover.Sleep(ctx, connectTimeout+100*time.Millisecond)
		return []string{deadAddress, "127.0.0.1"}, ctx.Err()
	}
	dialer.dialer.dialAddress = func(ctx context.Context, network, address string) (net.Conn, error) {
		if host, _, _ := net.SplitHostPort(address); host == deadAddress {
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	dialer.SetRoutes(peer.Routes{acceptor.self: {Addresses: []string{getNamedAddress(t, acceptor)}, IsKnown: true}})
	require.Eventually(t, func() bool {
		dialer.sendText(acceptor, peer.TopicConsensus, "vote")
		return len(acceptor.received) > 0
	}, testTimeout, 50*time.Millisecond)
}

func TestFailedLookupLeavesTheLastAddressesInUse(t *testing.T) {
	dialer, acceptor := startPair(t)
	var lookupCount atomic.Int32
	dialer.dialer.lookupHost = func(_ context.Context, host string) ([]string, error) {
		if lookupCount.Add(1) > 1 {
			return nil, &net.DNSError{Err: "server misbehaving", Name: host}
		}
		return []string{"127.0.0.1"}, nil
	}
	for lookupCount.Load() < 2 {
		connection, err := dialer.dialer.dial(t.Context(), getNamedAddress(t, acceptor))
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
	dialer.waitForLog(t, "server misbehaving")
}
