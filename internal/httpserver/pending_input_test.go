package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncompleteHeadersOfOneSourceAreBounded(t *testing.T) {
	const connectionCount = 100
	server := startServer(t, 2*connectionCount, func(*http.Server) {})
	incompleteHeader := "GET / HTTP/1.1\r\nHost: server\r\nPadding: " + strings.Repeat("x", maxHeaderBytes-100) + "\r\n"
	closed := make(chan struct{}, connectionCount)
	for range connectionCount {
		connection := server.sendFrom(1, incompleteHeader)
		go func() {
			if _, err := connection.Read(make([]byte, 1)); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				closed <- struct{}{}
			}
		}()
	}
	require.Eventually(t, func() bool { return len(closed) >= connectionCount/4 }, ReadTimeout/2, minIdleUnit/10)
	requireResponse(t, server.sendFrom(2, incompleteHeader+"\r\n"))
}

func TestRequestWithTooManyFieldsIsRefused(t *testing.T) {
	server := startServer(t, 4, func(*http.Server) {})
	for fieldCount, expected := range map[int]string{100: "200", 101: "431"} {
		connection := server.sendFrom(1, "GET / HTTP/1.1\r\nHost: server\r\n"+strings.Repeat("A: b\r\n", fieldCount)+"\r\n")
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, statusLine, expected)
	}
}

func TestClientHelloWithTooManyProtocolsIsRefused(t *testing.T) {
	_, err := admitClientHello(&tls.ClientHelloInfo{SupportedProtos: make([]string, maxProtocolNames+1)})
	require.ErrorContains(t, err, "ALPN names")
}

func TestOrdinaryTLSConnectionsAreNotCharged(t *testing.T) {
	const connectionCount = 20
	server := httptest.NewUnstartedServer(nil)
	listener := NewListener(server.Listener, connectionCount)
	server.Config, server.Listener, server.TLS = New(http.NotFoundHandler()), listener, NewTLSConfig(nil)
	server.StartTLS()
	defer server.Close()
	dialer := tls.Dialer{Config: server.Client().Transport.(*http.Transport).TLSClientConfig}
	for range connectionCount {
		connection, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		require.Zero(t, listener.pendingPool.GetUsage())
	}
}
