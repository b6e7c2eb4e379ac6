package httplimit

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
)

func TestAddressesBehindAProxyShareItsConnections(t *testing.T) {
	const maxConnections = 16
	limiter := newLimiter(t, 0)
	limiter.config.ProxyNetworks = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	server := httptest.NewUnstartedServer(nil)
	server.Listener = limiter.NewListener(server.Listener, maxConnections)
	server.Config = limiter.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		waitUntilCancelled(writer, request)
	}))
	server.Start()
	t.Cleanup(server.Close)
	// Like nginx, it opens one connection for each request.
	forwardFeed := func(clientAddress string) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+api.GatewayServiceStreamEntriesProcedure, nil)
		require.NoError(t, err)
		request.Header.Set("X-Forwarded-For", clientAddress)
		response, err := new(http.Transport).RoundTrip(request)
		if err == nil {
			t.Cleanup(func() { _ = response.Body.Close() })
		}
		return err
	}
	for range maxConnections {
		require.NoError(t, forwardFeed("192.0.2.1"))
	}
	for range maxConnections / 2 {
		require.NoError(t, forwardFeed("198.51.100.1"))
	}
}
