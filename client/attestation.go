//go:build !js

package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/protocol"
)

// statementTimeout is the time beyond a round trip after which a datagram.Query is replaced by an HTTPS request.
const statementTimeout = 400 * time.Millisecond

var errCatchingUp = &RefusalError{
	Code: api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP, Message: "the gateway is catching up", RetryAfter: busyRetryDelay,
}

// buildVerifyOptions reports false if only a TLS handshake can authenticate the gateway as the client's configuration requires.
func (n *connection) buildVerifyOptions() (_ x509.VerifyOptions, canVerify bool) {
	config := cmp.Or(n.tlsConfig, &tls.Config{})
	parsed, err := url.Parse(n.gateway.URL)
	if err != nil || parsed.Scheme != "https" || config.InsecureSkipVerify || config.VerifyPeerCertificate != nil ||
		config.VerifyConnection != nil {
		return x509.VerifyOptions{}, false
	}
	options := x509.VerifyOptions{DNSName: cmp.Or(config.ServerName, parsed.Hostname()), Roots: config.RootCAs}
	if config.Time != nil {
		options.CurrentTime = config.Time()
	}
	return options, true
}

// fetchStatement returns the gateway's attested statement about epoch of shard, or nil if the caller must use HTTPS.
func (n *connection) fetchStatement(ctx context.Context, shard protocol.ShardID, epoch uint64) *datagram.Statement {
	record := n.tickets.getRecord(n.gateway)
	options, canVerify := n.buildVerifyOptions()
	address, err := n.findDatagramAddress(&record.grant)
	if err != nil || !canVerify || n.tickets.dial == nil || record.isBlocked(time.Now()) || n.lacksStatements.Load() {
		return nil
	}
	socket, err := n.tickets.dial(ctx, n.gateway, address)
	if err != nil {
		return nil
	}
	queryCtx, cancel := withDatagramTimeout(ctx, statementTimeout+n.GetRoundTripTime())
	defer cancel()
	context.AfterFunc(queryCtx, func() { _ = socket.Close() }) // It holds no data.
	verifier := datagram.StatementVerifier{Query: datagram.Query{Shard: shard, Epoch: epoch}, Options: options}
	rand.Read(verifier.Query.ID[:])
	var statement *datagram.Statement
	packet := datagram.FormatQuery(&verifier.Query)
	_, err = socket.Write(packet)
	for err == nil && statement == nil {
		var count int
		if count, err = socket.Read(packet); err == nil {
			statement, err = verifier.AddPacket(packet[:count])
		}
	}
	if err != nil || statement.Network != n.network || statement.Shard != n.gateway.Shard {
		n.lacksStatements.Store(ctx.Err() == nil && !errors.Is(err, syscall.ECONNREFUSED)) // That failure costs no time.
		return nil
	}
	n.discovery.recordAnnouncement(n, strconv.FormatUint(statement.ListSequence, 10))
	return statement
}

// attestEpoch is queryEpoch for a client without a ticket, and for the epochs of other shards.
func (n *connection) attestEpoch(ctx context.Context, shard protocol.ShardID, epoch uint64) (state epochState, _ error) {
	switch statement := n.fetchStatement(ctx, shard, epoch); {
	case statement == nil:
	case statement.Height == 0:
		return state, errCatchingUp
	case statement.ClosingHash == nil && (statement.Shard != shard || statement.Epoch != epoch):
		return state, errors.New("the gateway states that it does not know the end of the epoch")
	default:
		state.closingHash, state.isOpen = statement.ClosingHash, statement.ClosingHash == nil
	}
	return state, nil
}

// FetchTip implements lightclient.TipProvider. With a ticket or an open connection, the account's read is as cheap.
func (n *connection) FetchTip(ctx context.Context) (height uint64, headerHash protocol.Hash) {
	if now := time.Now(); !n.HasTicket(now) && !n.GetHistory(now).IsConnected {
		if statement := n.fetchStatement(ctx, n.gateway.Shard, math.MaxUint64); statement != nil {
			return statement.Height, statement.HeaderHash
		}
	}
	return 0, protocol.Hash{}
}

// attestsNoNewerList spares a search its handshake.
func (n *connection) attestsNoNewerList(ctx context.Context, known *protocol.GatewayList) bool {
	if n.GetHistory(time.Now()).IsConnected {
		return false
	}
	statement := n.fetchStatement(ctx, n.gateway.Shard, math.MaxUint64)
	return statement != nil && statement.ListSequence <= known.GetSequence()
}
