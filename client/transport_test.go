package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/sdk/failover"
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
	sender := &transport{clientCtx: clientCtx, dial: dialTCP, refusals: &refusalBackoff{}}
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

func TestRefusedHandshakeIsTransientAndReportedAfterADelay(t *testing.T) {
	for response, expectedDelay := range map[string]time.Duration{"": busyRetryDelay, "HTTP/1.1 400 Bad Request\r\n\r\n": 0} {
		synctest.Test(t, func(t *testing.T) {
			dial := func(context.Context, Gateway, string) (net.Conn, error) {
				clientSide, serverSide := net.Pipe()
				go func() {
					defer serverSide.Close()
					_, _ = serverSide.Read(make([]byte, 1<<16))
					_, _ = io.WriteString(serverSide, response)
				}()
				return clientSide, nil
			}
			client := &Client{ctx: t.Context(), network: &Network{}, options: Options{DialGateway: dial}}
			startedAt := time.Now()
			_, err := client.newConnection(Gateway{URL: "https://gateway.test"}).FetchHeader(t.Context())
			require.Error(t, err)
			require.Equal(t, expectedDelay, failover.FindRetryAfter(err), err)
			require.InDelta(t, expectedDelay, time.Since(startedAt), float64(expectedDelay/4))
		})
	}
}
