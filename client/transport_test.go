package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransportMultiplexesFromTheFirstConcurrentRequest(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	clientCtx, closeClient := context.WithCancel(t.Context())
	defer closeClient()
	sender := &transport{clientCtx: clientCtx, dial: dialTCP}
	startRequest := func(expectedVersion int) io.Closer {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		response, err := sender.roundTrip(request)
		require.NoError(t, err)
		require.Equal(t, expectedVersion, response.ProtoMajor)
		return response.Body
	}
	require.NoError(t, startRequest(1).Close())
	unfinished := startRequest(1)
	require.NoError(t, startRequest(2).Close())
	require.NoError(t, unfinished.Close())
	require.NoError(t, startRequest(2).Close())
}
