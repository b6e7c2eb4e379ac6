package datagramserver

import (
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	testTimeout = time.Minute
	origin      = "192.0.2.1"
)

// newIdleReader returns the reader of a server that does not run, so it starts no request.
func newIdleReader(t *testing.T, address string) *reader {
	limiter, err := httplimit.New(httplimit.Config{CoreCount: 1})
	require.NoError(t, err)
	keyring, err := ticket.Open(time.Now(), filepath.Join(t.TempDir(), "keys"))
	require.NoError(t, err)
	server, err := Listen(t.Context(), address, Config{
		Limiter: limiter, Keyring: keyring, CoreCount: 1, GetListSequence: func() uint64 { return 7 },
	})
	require.NoError(t, err)
	t.Cleanup(func() { server.closePollers(); closeSockets(server.sockets); require.NoError(t, limiter.Close()) })
	return server.readers[0]
}

func (r *reader) issueGrant(origin string) datagram.Grant {
	return r.server.issueGrant(ticket.Session{Origin: netip.MustParseAddr(origin), StartedAt: protocol.NewTimestamp(time.Now())})
}

func sealWatch(t *testing.T, grant *datagram.Grant) (id datagram.ExchangeID, packet []byte) {
	rand.Read(id[:])
	packet, err := datagram.SealRequest(grant, &id, &datagram.Request{Counter: 1, Watch: &datagram.Watch{}})
	require.NoError(t, err)
	return id, packet
}

// connectClient returns a socket whose one request is in the backlog, as if it had arrived a second ago.
func (r *reader) connectClient(t *testing.T) (net.Conn, *datagram.Assembler) {
	socket, err := net.DialUDP("udp", nil, r.server.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	grant := r.issueGrant(origin)
	id, packet := sealWatch(t, &grant)
	_, err = socket.Write(packet)
	require.NoError(t, err)
	for deadline := time.Now().Add(testTimeout); r.backlog.countArrivals() == 0; r.receiveRequests(time.Now().Add(-time.Second)) {
		require.Less(t, time.Now(), deadline)
	}
	return socket, datagram.NewAssembler(&grant.Keys.Reply, id)
}

func TestLateRequestGetsAnAuthenticRefusalThatIsShorterThanItself(t *testing.T) {
	r := newIdleReader(t, "127.0.0.1:0")
	socket, assembler := r.connectClient(t)
	r.refuseExcess(0, false)
	packet := make([]byte, datagram.PacketBytes)
	count, err := socket.Read(packet)
	require.NoError(t, err)
	require.Less(t, count, datagram.PacketBytes/4)
	reply, err := assembler.AddPacket(packet[:count])
	require.NoError(t, err)
	var message single.Message
	require.NoError(t, codec.Decode(reply.Messages[0], &message))
	require.Equal(t, datagram.StageFinal, reply.Stage)
	require.EqualValues(t, api.RefusalCode_REFUSAL_CODE_OVERLOADED, message.Refusal.CodeNumber)
	require.EqualValues(t, minRetryDelay.Milliseconds(), message.Refusal.RetryAfterMillis)
	require.Nil(t, r.releaseAccepts, "its origin has no results")

	client := r.server.config.Limiter.FindDatagramClient(netip.MustParseAddr(origin))
	httplimit.CreditResults(httplimit.WithClient(t.Context(), client), 1000)
	r.connectClient(t)
	r.refuseExcess(0, false)
	require.NotNil(t, r.releaseAccepts)
}

func TestReaderThatLagsBehindItsSocketsDropsMostOfTheExcess(t *testing.T) {
	const requestCount = 4 * maxLaggingRefusals
	for hasUnread, expectedCount := range map[bool]float64{false: requestCount, true: maxLaggingRefusals} {
		r := newIdleReader(t, "127.0.0.1:0")
		r.connectClient(t)
		template := r.backlog.takeNext()
		for range requestCount {
			r.backlog.addArrival(time.Time{}, fairshare.Source{}, new(*template))
		}
		r.refuseExcess(0, hasUnread)
		require.Zero(t, r.backlog.countArrivals())
		require.InDelta(t, expectedCount, r.refusedCount, 0.1)
	}
}

func TestLongReplyArrivesAsDatagramsOfOneMTU(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			if probe, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", address); err != nil {
				t.Skip("the machine lacks this address:", err)
			} else {
				require.NoError(t, probe.Close())
			}
			r := newIdleReader(t, address)
			socket, _ := r.connectClient(t)
			from, packet := r.backlog.takeNext().from, make([]byte, 2*datagram.PacketBytes)
			for _, fullCount := range []int{0, 2, 33} {
				from.sendPackets(make([]byte, fullCount*datagram.PacketBytes+1))
				for index := range fullCount + 1 {
					count, err := socket.Read(packet)
					require.NoError(t, err)
					require.Equal(t, min(datagram.PacketBytes, (fullCount-index)*datagram.PacketBytes+1), count)
				}
			}
		})
	}
}

func TestOriginThatCannotPayForRefusalsKeepsAShortBacklog(t *testing.T) {
	r := newIdleReader(t, "127.0.0.1:0")
	flooder, flooderGrant := r.server.config.Limiter.FindDatagramClient(netip.MustParseAddr("192.0.2.2")), r.issueGrant("192.0.2.2")
	for _, grant := range []datagram.Grant{r.issueGrant(origin), flooderGrant} {
		for range 2 * floodingCount {
			for isCharged := true; isCharged; {
				isCharged = flooder.TryChargeRefusal()
			}
			_, packet := sealWatch(t, &grant)
			r.handlePacket(time.Now(), packet, path{})
		}
	}
	require.Equal(t, 3*floodingCount, r.backlog.countArrivals())
}

func TestTLSBelowVersion13GetsNoGrant(t *testing.T) {
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, datagram.GrantPath, nil), httptest.NewRecorder()
	request.Header.Set(datagram.GrantHeader, "1")
	request.TLS = &tls.ConnectionState{Version: tls.VersionTLS12}
	newIdleReader(t, "127.0.0.1:0").server.GrantTickets(http.NotFoundHandler()).ServeHTTP(recorder, request)
	require.Empty(t, recorder.Header().Get(datagram.GrantHeader))
}
