package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

func dialTCP(t *testing.T, to *testNode) net.Conn {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", to.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// writeOnlyConnection ends a client's handshake after its ClientHello, and keeps the connection open.
type writeOnlyConnection struct{ net.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }
func (writeOnlyConnection) Close() error             { return nil }

func sendClientHello(t *testing.T, to *testNode, ticket string) net.Conn {
	connection := dialTCP(t, to)
	client := tls.Client(writeOnlyConnection{connection}, newTLSConfig(tls.Certificate{}, []string{to.protocols[classControl], ticket}))
	require.ErrorIs(t, client.HandshakeContext(t.Context()), errors.ErrUnsupported)
	return connection
}

// isKeyExchangeStarted reports whether the acceptor responds with a handshake record instead of an alert.
func isKeyExchangeStarted(t *testing.T, connection net.Conn) bool {
	const handshakeRecordType = 22
	var recordType [1]byte
	_, err := connection.Read(recordType[:])
	require.NoError(t, err)
	return recordType[0] == handshakeRecordType
}

func TestOversizedClientHelloGetsNoKeyExchange(t *testing.T) {
	_, acceptor := startPair(t)
	for _, names := range [][]string{slices.Repeat([]string{"x"}, 100), slices.Repeat([]string{strings.Repeat("x", 255)}, 7)} {
		config := newTLSConfig(tls.Certificate{}, append([]string{acceptor.protocols[classControl]}, names...))
		if len(names) < 100 {
			config.ServerName = strings.Repeat("x", 8<<10)
		}
		connection := dialTCP(t, acceptor)
		require.Error(t, tls.Client(writeOnlyConnection{connection}, config).HandshakeContext(t.Context()))
		var recordType [1]byte
		_, _ = connection.Read(recordType[:]) // An alert or a reset.
		require.NotEqualValues(t, 22, recordType[0], "a handshake record")
	}
}

func TestMemberConnectsWhileSilentConnectionsStayOpen(t *testing.T) {
	dialer, acceptor := startPair(t)
	var newest net.Conn
	for range 768 {
		newest = dialTCP(t, acceptor)
	}
	require.NoError(t, dialer.dialPeer(channelKey{acceptor.self, classControl}, acceptor.GetAddress()))
	require.NoError(t, newest.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := newest.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the member must not wait for the silent connections to time out")
}

func TestUnfinishedHandshakesUseUpOnlyTheAllowanceOfTheirSource(t *testing.T) {
	member, acceptor := startPair(t)
	forger := startNode(t, 3)
	forgedTicket := member.self.String() + forger.createTicket(acceptor.self)[2*len(peer.ID{}):]
	for range maxAddressHandshakes {
		require.True(t, isKeyExchangeStarted(t, sendClientHello(t, acceptor, "none")))
	}
	for _, ticket := range []string{"none", forgedTicket, member.createTicket(forger.self), forger.createTicket(acceptor.self)} {
		require.False(t, isKeyExchangeStarted(t, sendClientHello(t, acceptor, ticket)))
	}
	require.NoError(t, member.dialPeer(channelKey{acceptor.self, classControl}, acceptor.GetAddress()))
}

func TestReplayedTicketDoesNotUseUpTheAllowanceOfItsOwner(t *testing.T) {
	member, acceptor := startPair(t)
	overheard := member.createTicket(acceptor.self)
	for range 2 * handshakeBurst {
		isKeyExchangeStarted(t, sendClientHello(t, acceptor, overheard))
	}
	acceptor.admission.mutex.Lock()
	defer acceptor.admission.mutex.Unlock()
	require.Greater(t, acceptor.admission.knownLimiters[member.self].Tokens(), float64(handshakeBurst/2))
}

func TestForgedTicketsTakeABoundedRateAndDelayNoOtherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addressCount, duration = 1000, 10 * time.Second
		limits := newAdmission()
		ctx, cancel := context.WithCancel(t.Context())
		var checkCount atomic.Int64
		for index := range 4 * addressCount {
			address := netip.AddrFrom4([4]byte{10, 0, byte(index % addressCount / 250), byte(index % 250)})
			go func() {
				for ctx.Err() == nil && limits.waitForTicketCheck(ctx, address) == nil {
					checkCount.Add(1)
				}
			}()
		}
		requireShortWait := func(address netip.Addr) {
			startedAt := time.Now()
			require.NoError(t, limits.waitForTicketCheck(ctx, address))
			require.LessOrEqual(t, time.Since(startedAt), 3*time.Second/ticketsPerSecond)
		}
		memberAddress := netip.MustParseAddr("192.0.2.2")
		limits.peerAddresses.Add(memberAddress, struct{}{})
		synctest.Wait()
		requireShortWait(memberAddress)
		time.Sleep(duration)
		require.InDelta(t, ticketBurst+ticketsPerSecond*duration.Seconds(), checkCount.Load(), 4)
		requireShortWait(netip.MustParseAddr("192.0.2.1"))
		cancel()
		time.Sleep(time.Second)
	})
}

func TestKnownPeersHaveSeparateHandshakeAllowances(t *testing.T) {
	limits := newAdmission()
	require.Eventually(t, func() bool { return limits.admitKnownPeer(peer.ID{1}) != nil }, testTimeout, time.Microsecond)
	require.NoError(t, limits.admitKnownPeer(peer.ID{2}))
}

func TestNodesOfAnotherWireVersionRefuseEachOther(t *testing.T) {
	current := startNode(t, 1)
	oldProtocols := []string{fmt.Sprintf("nalora/1/%s/control", protocol.NetworkID{})}
	oldConfig := newTLSConfig(current.certificate, oldProtocols)
	require.Error(t, tls.Client(dialTCP(t, current), oldConfig).HandshakeContext(t.Context()))
	current.waitForLog(t, ErrIncompatiblePeer.Error()+", which speaks version 5")
	current.waitForLog(t, oldProtocols[0])
}
