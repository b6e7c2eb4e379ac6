package httplimit

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerBoundsTheCPUShareWhateverAConnectionCosts(t *testing.T) {
	const coreCount, connectionCount = 4, 100_000
	for _, test := range []struct {
		name           string
		connectionCost time.Duration
		otherCores     float64
		expectedRate   float64
	}{
		{"cheap", 100 * time.Microsecond, 0, maxAcceptRate * coreCount},
		{"expensive", 2 * time.Millisecond, 0, 1400},
		{"beside transfers", time.Millisecond, 1, 1800},
		{"saturated by transfers", time.Millisecond, 3, minAcceptRate * coreCount},
	} {
		startedAt := time.Unix(1000, 0)
		now, sampledAt, cpuTime := startedAt, startedAt, time.Duration(0)
		pacer := newAcceptPacer(now, coreCount, func(now time.Time) float64 {
			busyCores := test.otherCores + cpuTime.Seconds()/now.Sub(sampledAt).Seconds()
			sampledAt, cpuTime = now, 0
			if now.Sub(startedAt) > time.Second {
				require.Less(t, busyCores, 0.9*coreCount, test.name)
			}
			return busyCores / coreCount
		})
		for range connectionCount {
			now = now.Add(pacer.reserveAccept(now))
			cpuTime += test.connectionCost
		}
		require.InEpsilon(t, test.expectedRate, connectionCount/now.Sub(startedAt).Seconds(), 0.1, test.name)
	}
}

func TestFullListenerClosesTheLongestIdleConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	listener := NewListener(server.Listener, 1, 3)
	server.Listener, server.Config.ConnState = listener, listener.TrackState
	server.Start()
	t.Cleanup(server.Close)
	dialServer := func() net.Conn {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	startRequest := func(connection net.Conn) {
		_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	startRequest(dialServer())
	older, newer := dialServer(), dialServer()
	startRequest(dialServer())
	_, err := older.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	startRequest(newer)
}
