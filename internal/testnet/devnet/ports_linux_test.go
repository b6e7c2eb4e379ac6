package devnet

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOutgoingConnectionNeverTakesAReservedEphemeralPort(t *testing.T) {
	probe, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.ParseIP(loopbackHost)})
	require.NoError(t, err)
	require.NoError(t, probe.Close())
	address, _ := probe.Addr().(*net.TCPAddr)
	var allocator portAllocator
	defer allocator.releaseFrom(0)
	require.NoError(t, allocator.reserveRangeAt(address.Port, 1))

	// An outgoing connection binds without SO_REUSEADDR.
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.ErrorIs(t, unix.Bind(descriptor, &unix.SockaddrInet4{Port: address.Port, Addr: [4]byte(address.IP.To4())}), unix.EADDRINUSE)
	listener, err := net.ListenTCP("tcp4", address)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
