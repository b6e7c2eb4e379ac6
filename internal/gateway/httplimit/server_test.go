package httplimit

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const waitTimeout = httpserver.WriteTimeout / 2

// startServer serves HTTP/1.1 and HTTP/2 over TLS, with room for one request of requestBytes in the budget of scarceClass.
func startServer(t *testing.T, scarceClass class, requestBytes int64, handle http.HandlerFunc) (*Limiter, *httptest.Server) {
	limiter := newLimiter(t, 0)
	limiter.budgets[scarceClass] = fairshare.NewPool(2*requestBytes-1, time.Nanosecond)
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = limiter.NewServer(handle), limiter.NewListener(server.Listener, 4)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS, server.EnableHTTP2 = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}, true
	server.StartTLS()
	t.Cleanup(server.Close)
	return limiter, server
}

func newTransport(t *testing.T, server *httptest.Server, isHTTP2 bool) *http.Transport {
	transport := &http.Transport{
		TLSClientConfig:   &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs},
		ForceAttemptHTTP2: isHTTP2,
	}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// postBody returns the body of the response, or the text of the error.
func postBody(t *testing.T, transport *http.Transport, url string, body io.Reader) string {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, body) // The URL is valid.
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func waitForUsage(t *testing.T, budget *fairshare.Pool, expected int64) {
	require.Eventually(t, func() bool { return budget.GetUsage() == expected }, waitTimeout, time.Millisecond)
}

func TestRevokedIncompleteRequestGetsItsRefusal(t *testing.T) {
	for isHTTP2, requestBytes := range map[bool]int64{false: serialOverheadBytes, true: requestOverheadBytes} {
		limiter, server := startServer(t, classIncomplete, requestBytes, respondAtOnce)
		unsent, sender := io.Pipe()
		defer sender.Close()
		refusal := make(chan string)
		go func() { refusal <- postBody(t, newTransport(t, server, isHTTP2), server.URL, unsent) }()
		waitForUsage(t, limiter.budgets[classIncomplete], requestBytes)
		require.Empty(t, postBody(t, newTransport(t, server, isHTTP2), server.URL, newBody(1)))
		require.Equal(t, overloaded, <-refusal)
	}
}

func TestResponseThatFlowControlBlocksIsChargedUntilItIsRevoked(t *testing.T) {
	limiter, server := startServer(t, classRead, requestOverheadBytes, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "body")
	})
	transport := newTransport(t, server, true)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	unread, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer unread.Body.Close()
	require.EqualValues(t, requestOverheadBytes, limiter.budgets[classRead].GetUsage())
	require.Equal(t, "body", postBody(t, newTransport(t, server, true), server.URL, nil))
	waitForUsage(t, limiter.budgets[classRead], 0)
}

func TestStalledHandshakesDoNotExcludeAClient(t *testing.T) {
	_, server := startServer(t, classRead, requestOverheadBytes, respondAtOnce)
	for range 16 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1)}}
		connection, err := dialer.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		_, _ = io.WriteString(connection, "\x16\x03\x01\x02\x00") // The header of a TLS record. The server may have closed the connection.
	}
	require.Empty(t, postBody(t, newTransport(t, server, true), server.URL, nil))
}
