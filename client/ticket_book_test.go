package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/protocol"
)

// renewingGateway is a mock that has the keys of grant. It renews that in each reply, with its whole lifetime.
type renewingGateway struct {
	t           *testing.T
	grant       datagram.Grant
	store       *FileStore
	beforeReply func()
}

func newTestGrant(ticket byte) datagram.Grant {
	return datagram.Grant{Keys: datagram.GenerateKeys(), Ticket: []byte{ticket}, LifetimeSeconds: uint64(datagram.TicketLifetime.Seconds())}
}

func newRenewingGateway(t *testing.T) *renewingGateway {
	return &renewingGateway{t: t, grant: newTestGrant(1), store: &FileStore{directory: t.TempDir()}, beforeReply: func() {}}
}

func (g *renewingGateway) dialDatagrams(context.Context, Gateway, string) (net.Conn, error) {
	local, remote := net.Pipe()
	go func() {
		packet := make([]byte, datagram.PacketBytes)
		_, _ = remote.Read(packet)
		request, err := datagram.ParseRequest(packet)
		assert.NoError(g.t, err)
		g.beforeReply()
		packet, _ = datagram.SealReply(nil, &g.grant.Keys.Reply, &request.ID, &datagram.Reply{Stage: datagram.StageFinal, Grant: g.grant})
		_, _ = remote.Write(packet)
	}()
	return local, nil
}

// openConnection returns the connection of a new client, which loads the tickets of the earlier ones.
func (g *renewingGateway) openConnection() *connection {
	options := Options{DialDatagrams: g.dialDatagrams, Checkpoints: g.store}
	client := &Client{ctx: g.t.Context(), network: &Network{}, tickets: newTicketBook(protocol.NetworkID{}, &options)}
	client.discovery.client = client
	return client.newConnection(Gateway{URL: "https://gateway.test"})
}

func renewGrant(t *testing.T, gateway *connection) {
	t.Helper()
	reply, _, err := gateway.sendQuery(t.Context(), datagram.Request{Watch: &datagram.Watch{}})
	require.NoError(t, err)
	require.NotNil(t, reply)
}

func TestRenewalsPostponeNeitherTheNextGrantNorTheEndOfASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const renewalInterval = 12 * time.Hour
		mock := newRenewingGateway(t)
		gateway := mock.openConnection()
		gateway.recordGrant(time.Now(), &mock.grant)
		for age := time.Duration(0); age < datagram.MaxSessionAge; age += renewalInterval {
			renewGrant(t, gateway)
			require.Equal(t, age >= 24*time.Hour, gateway.needsGrant(time.Now()), "at a session age of %s", age)
			gateway.tickets.saveChanges()
			time.Sleep(renewalInterval)
			gateway = mock.openConnection()
		}
		require.False(t, gateway.HasTicket(time.Now()))
		gateway.recordGrant(time.Now(), &mock.grant)
		require.True(t, gateway.HasTicket(time.Now()))
	})
}

func TestReplyOfAnEarlierSessionDoesNotReplaceTheGrantOfAHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock, replacement := newRenewingGateway(t), newTestGrant(2)
		gateway := mock.openConnection()
		gateway.recordGrant(time.Now(), &mock.grant)
		time.Sleep(time.Minute)
		mock.beforeReply = func() { gateway.recordGrant(time.Now(), &replacement) }
		renewGrant(t, gateway)
		require.Equal(t, replacement, gateway.tickets.getRecord(gateway.gateway).grant)
	})
}
