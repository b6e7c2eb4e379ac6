//go:build !linux

package httpserver

import (
	"context"
	"net"
	"syscall"
)

// DeferAccept does nothing, because only Linux has TCP_DEFER_ACCEPT.
func DeferAccept(string, string, syscall.RawConn) error { return nil }

// ListenTCP returns a listener without TCP keep-alives, because the server's own timeouts find dead connections.
func ListenTCP(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
}

func isClosedByPeer(syscall.Conn) bool { return false }

func setCork(syscall.Conn, bool) {}
