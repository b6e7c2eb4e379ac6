package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxResponseBytes = 32 << 20 // Of one message or chain page.
	dialTimeout      = 10 * time.Second
	// A connection that is silent for pingInterval is pinged, and closed after pingTimeout more.
	pingInterval = 5 * time.Second
	pingTimeout  = 5 * time.Second
	idleTimeout  = 90 * time.Second
	// busyRetryDelay is the delay after a 429 or 503 response to a plain GET.
	busyRetryDelay = 500 * time.Millisecond
)

type dialFunc = func(ctx context.Context, gateway Gateway, address string) (net.Conn, error)

// connection is the HTTP/2 client of one gateway. It implements lightclient.Provider, and verifies nothing.
type connection struct {
	gateway   Gateway
	source    lightclient.Gateway
	dial      dialFunc
	clientCtx context.Context // Ends with Client.Close.

	// The clients are created on first use, because a wallet uses few of a network's gateways.
	httpOnce, serviceOnce sync.Once
	httpClient            *http.Client
	service               api.GatewayServiceClient
}

func newConnection(clientCtx context.Context, gateway Gateway, dial dialFunc) *connection {
	gateway.URL = strings.TrimSuffix(gateway.URL, "/")
	opened := &connection{gateway: gateway, dial: dial, clientCtx: clientCtx}
	opened.source = lightclient.Gateway{Name: gateway.URL, Operator: gateway.Operator, Shard: gateway.Shard, Provider: opened}
	return opened
}

// getService returns the RPC client of a source that newConnection created.
func getService(source *lightclient.Gateway) api.GatewayServiceClient {
	opened, _ := source.Provider.(*connection)
	return opened.getService()
}

func (n *connection) getHTTPClient() *http.Client {
	n.httpOnce.Do(func() {
		transport := &http.Transport{
			Protocols: new(http.Protocols), DisableCompression: true, IdleConnTimeout: idleTimeout, TLSHandshakeTimeout: dialTimeout,
			// Requests that arrive during the first dial share it instead of each opening a connection.
			MaxConnsPerHost: 1,
			HTTP2:           &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
			DialContext:     n.dialGateway,
		}
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		// An untrusted gateway must not send the client, or its read token, to another host.
		n.httpClient = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	})
	return n.httpClient
}

func (n *connection) getService() api.GatewayServiceClient {
	n.serviceOnce.Do(func() {
		n.service = api.NewGatewayServiceClient(n.getHTTPClient(), n.gateway.URL,
			connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil))
	})
	return n.service
}

// dialGateway returns a connection that closes with the client.
func (n *connection) dialGateway(ctx context.Context, network, address string) (conn net.Conn, err error) {
	if n.clientCtx.Err() != nil {
		return nil, ErrClosed
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if n.dial != nil {
		conn, err = n.dial(ctx, n.gateway, address)
	} else {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
	}
	if err != nil {
		return nil, err
	}
	return &ownedConn{conn, context.AfterFunc(n.clientCtx, func() { _ = conn.Close() })}, nil
}

type ownedConn struct {
	net.Conn
	unregister func() bool
}

func (c *ownedConn) Close() error {
	c.unregister()
	return c.Conn.Close()
}

// fetchPath returns the body of a plain GET. The status 404 means that the epoch in path has not closed.
func (n *connection) fetchPath(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.gateway.URL+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.getHTTPClient().Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusOK:
		return io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	case http.StatusNotFound:
		return nil, lightclient.ErrEpochOpen
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return nil, &RefusalError{Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, Message: response.Status, RetryAfter: busyRetryDelay}
	}
	return nil, fmt.Errorf("GET %s: status %d", path, response.StatusCode)
}

// decodeResponse decodes the field data of a response, unless its request failed with err.
func decodeResponse[T any, P interface {
	*T
	codec.Value
}](data []byte, err error) (*T, error) {
	if err != nil {
		return nil, convertError(err)
	}
	value := new(T)
	if err := codec.Decode(data, P(value)); err != nil {
		return nil, err
	}
	return value, nil
}

func (n *connection) FetchHeader(ctx context.Context) (*protocol.CertifiedHeader, error) {
	response, err := n.getService().GetStatus(ctx, &api.GetStatusRequest{})
	return decodeResponse[protocol.CertifiedHeader](response.GetCertifiedHeader(), err)
}

func (n *connection) FetchChain(ctx context.Context, mode protocol.ChainMode, firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
	return decodeResponse[protocol.Chain](n.fetchPath(ctx, protocol.ChainPath(n.gateway.Shard, mode, firstEpoch, lastEpoch)))
}

func (n *connection) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (hash protocol.Hash, err error) {
	data, err := n.fetchPath(ctx, protocol.ClosingHashPath(shard, epoch))
	if err == nil {
		err = codec.Decode(data, &hash)
	}
	return hash, err
}

func (n *connection) FetchAccount(ctx context.Context, token *protocol.ReadToken, checkpointHeight, minHeight uint64) (*protocol.AccountView, error) {
	response, err := n.getService().GetAccount(ctx, &api.GetAccountRequest{Token: codec.Encode(token), CheckpointHeight: checkpointHeight, MinHeight: minHeight})
	return decodeResponse[protocol.AccountView](response.GetAccountView(), err)
}

func (n *connection) FetchPeerCommittee(ctx context.Context, peer protocol.ShardID) (*protocol.PeerCommitteeProof, error) {
	response, err := n.getService().GetPeerCommittee(ctx, &api.GetPeerCommitteeRequest{PeerShard: uint32(peer)})
	return decodeResponse[protocol.PeerCommitteeProof](response.GetPeerCommitteeProof(), err)
}
