package httpserver

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	completeRequest   = "GET / HTTP/1.1\r\nHost: server\r\n\r\n"
	incompleteRequest = "POST / HTTP/1.1\r\nHost: server\r\nContent-Length: 9\r\n\r\n"
)

// testServer responds to a complete request with a stream that never ends.
type testServer struct {
	t        *testing.T
	listener *Listener
}

func startServer(t *testing.T, maxConnections int, configure func(*http.Server)) *testServer {
	inner, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := New(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.ReadAll(request.Body); err == nil {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
	}))
	configure(server)
	listener := NewListener(inner, maxConnections)
	listener.ClaimableBytes = floodStreamCount * streamBytes
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return &testServer{t: t, listener: listener}
}

// sendFrom sends text on a new connection from the address 127.0.1.sourceIndex.
func (s *testServer) sendFrom(sourceIndex byte, text string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, sourceIndex)}}
	connection, err := dialer.DialContext(s.t.Context(), "tcp", s.listener.Addr().String())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(ReadTimeout/2)))
	_, _ = io.WriteString(connection, text) // The server may have closed the connection.
	return connection
}

func requireResponse(t *testing.T, connection net.Conn) {
	_, err := connection.Read(make([]byte, 1024))
	require.NoError(t, err)
}

func requireClosed(t *testing.T, connection net.Conn) {
	_, err := io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestFullListenerClosesTheLongestIdleConnection(t *testing.T) {
	for name, text := range map[string]string{"silent": "", "incomplete headers": "GET / HT", "incomplete body": incompleteRequest} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, 3, func(*http.Server) {})
			requireResponse(t, server.sendFrom(1, completeRequest))
			older, newer := server.sendFrom(2, text), server.sendFrom(3, "")
			requireResponse(t, server.sendFrom(4, completeRequest))
			requireClosed(t, older)
			_, err := io.WriteString(newer, completeRequest)
			require.NoError(t, err)
			requireResponse(t, newer)
		})
	}
}

func TestBusyConnectionsOfOneSourceDoNotExcludeAnother(t *testing.T) {
	server := startServer(t, 4, func(*http.Server) {})
	var connections []net.Conn
	for _, sourceIndex := range []byte{1, 1, 1, 1, 2, 2} {
		connections = append(connections, server.sendFrom(sourceIndex, completeRequest))
		requireResponse(t, connections[len(connections)-1])
	}
	requireClosed(t, connections[2])
	requireClosed(t, connections[3])
	requireClosed(t, server.sendFrom(1, completeRequest))
	require.EqualValues(t, 4, server.listener.pool.GetUsage())
}

func TestIncompleteRequestTimesOut(t *testing.T) {
	server := startServer(t, 4, func(server *http.Server) { server.ReadTimeout /= 100 })
	for _, text := range []string{"", "GET / HT", incompleteRequest} {
		requireClosed(t, server.sendFrom(1, text))
	}
}

func TestConnectionLimitLeavesFilesForTheProcess(t *testing.T) {
	fileLimit := int(getOpenFileLimit())
	require.Equal(t, 8, ComputeConnectionLimit(8))
	require.GreaterOrEqual(t, fileLimit-ComputeConnectionLimit(fileLimit), min(fileLimit/2, maxReservedFiles))
}

// pipeWriter is a response on a connection whose other end reads nothing.
type pipeWriter struct {
	http.ResponseWriter
	net.Conn
}

func (w pipeWriter) Write(data []byte) (int, error) { return w.Conn.Write(data) }

func TestWriteToAStuckReaderTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := net.Pipe()
		startedAt := time.Now()
		server := New(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, err := writer.Write([]byte("unread"))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}))
		ctx := server.ConnContext(t.Context(), &Connection{
			listener: NewListener(nil, 1), lease: fairshare.NewPool(1, minIdleUnit).NewLease(fairshare.Source{}, nil),
		})
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		server.Handler.ServeHTTP(pipeWriter{httptest.NewRecorder(), connection}, request)
		require.Equal(t, WriteTimeout, time.Since(startedAt))
	})
}
