package client

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

func TestOnlyAStatementAboutItsOwnNetworkAndShardOpensAnEpoch(t *testing.T) {
	network := protocol.NetworkID{1}
	for statement, isOpen := range map[string]bool{
		protocol.FormatOpenEpoch(network, 1, 7): true, protocol.FormatOpenEpoch(protocol.NetworkID{2}, 1, 7): false,
		protocol.FormatOpenEpoch(network, 0, 7): false, protocol.FormatOpenEpoch(network, 1, 8): false, "": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			grant := datagram.Grant{Keys: datagram.GenerateKeys(), Ticket: []byte{1}, LifetimeSeconds: 60}
			options := Options{DialDatagrams: func(context.Context, Gateway, string) (net.Conn, error) {
				local, remote := net.Pipe()
				go func() {
					packet := make([]byte, datagram.PacketBytes)
					_, _ = remote.Read(packet)
					request, err := datagram.ParseRequest(packet)
					assert.NoError(t, err)
					reply := &datagram.Reply{Stage: datagram.StageFinal, Notice: &datagram.Notice{}, OpenEpoch: statement}
					packet, _ = datagram.SealReply(nil, &grant.Keys.Reply, &request.ID, reply)
					_, _ = remote.Write(packet)
				}()
				return local, nil
			}}
			client := &Client{ctx: t.Context(), network: &Network{ID: network}, tickets: newTicketBook(network, &options)}
			client.discovery.client = client
			witness := client.newConnection(Gateway{Shard: 1, URL: "https://gateway.test"})
			witness.recordGrant(time.Now(), &grant)
			state, err := witness.queryEpoch(t.Context(), 7, withClosingHash)
			require.NoError(t, err)
			require.Equal(t, isOpen, state.isOpen, statement)
		})
	}
}

func TestDroppedDatagramsLeaveAWitnessItsWholeReachTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reachTimeout = 1500 * time.Millisecond
		var dialedAt atomic.Pointer[time.Time]
		options := Options{
			DialDatagrams: func(context.Context, Gateway, string) (net.Conn, error) {
				local, remote := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, remote) }()
				return local, nil
			},
			DialGateway: func(context.Context, Gateway, string) (net.Conn, error) {
				dialedAt.Store(new(time.Now()))
				<-t.Context().Done()
				return nil, net.ErrClosed
			},
		}
		client := &Client{ctx: t.Context(), network: &Network{}, options: options, tickets: newTicketBook(protocol.NetworkID{}, &options)}
		client.discovery.client = client
		confirmedCtx, cancel := context.WithCancel(t.Context())
		cancel() // Faster witnesses have confirmed.
		ctx, cancel := failover.ExtendContext(confirmedCtx, reachTimeout)
		defer cancel()
		startedAt := time.Now()
		_, err := client.newConnection(Gateway{Shard: 1, URL: "https://gateway.test"}).FetchClosingHash(ctx, 0, 7)
		require.Error(t, err)
		require.Equal(t, statementTimeout, dialedAt.Load().Sub(startedAt))
		require.Equal(t, reachTimeout, time.Since(*dialedAt.Load()))
	})
}
