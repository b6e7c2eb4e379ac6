package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxResponseBytes     = 32 << 20 // Of one message or chain page.
	maxPreallocatedBytes = 1 << 20
	// busyRetryDelay is the delay after a 429 or 503 response to a plain GET.
	busyRetryDelay = 500 * time.Millisecond
)

type dialFunc = func(ctx context.Context, gateway Gateway, address string) (net.Conn, error)

// connection is the API client of one gateway. It implements lightclient.Provider, and verifies nothing.
type connection struct {
	transport
	network     protocol.NetworkID
	clockOffset clockOffset
	streamErr   atomic.Pointer[error] // Why the newest result stream failed, until one delivers a result.
	source      lightclient.Gateway
	serviceOnce sync.Once
	service     api.GatewayServiceClient
}

func newConnection(clientCtx context.Context, gateway Gateway, dial dialFunc) *connection {
	gateway.URL = strings.TrimSuffix(gateway.URL, "/")
	opened := &connection{transport: transport{clientCtx: clientCtx, gateway: gateway, dial: dial}}
	opened.source = lightclient.Gateway{Name: gateway.URL, Operator: gateway.Operator, Shard: gateway.Shard, Provider: opened}
	return opened
}

// getService returns the RPC client of a source that newConnection created.
func getService(source *lightclient.Gateway) api.GatewayServiceClient {
	opened, _ := source.Provider.(*connection)
	return opened.getService()
}

func (n *connection) getService() api.GatewayServiceClient {
	n.serviceOnce.Do(func() {
		n.service = api.NewGatewayServiceClient(n, n.gateway.URL,
			connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil),
			api.WithProtoFieldLimit(lightclient.MaxPageEntries))
	})
	return n.service
}

// Do implements connect.HTTPClient.
func (n *connection) Do(request *http.Request) (*http.Response, error) {
	sentAt := time.Now()
	response, err := n.roundTrip(request)
	if err == nil && request.Method == http.MethodPost { // A cache can answer a GET, with an old date.
		n.clockOffset.recordDate(response.Header.Get("Date"), sentAt, time.Now())
	}
	return response, err
}

// fetchPath returns the body of a plain GET. If openStatement is not empty and is the body of a response with status
// 404, the error is lightclient.ErrEpochOpen.
func (n *connection) fetchPath(ctx context.Context, path, openStatement string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.gateway.URL+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusOK:
		// The announced length is untrusted, so it sizes the buffer only up to a limit.
		body := bytes.NewBuffer(make([]byte, 0, min(max(0, response.ContentLength), maxPreallocatedBytes)+bytes.MinRead))
		_, err := body.ReadFrom(io.LimitReader(response.Body, maxResponseBytes))
		return body.Bytes(), err
	case http.StatusNotFound:
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes)) // A truncated body is no statement.
		if openStatement != "" && string(body) == openStatement {
			return nil, lightclient.ErrEpochOpen
		}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return nil, &RefusalError{Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, Message: response.Status, RetryAfter: busyRetryDelay}
	case http.StatusBadRequest:
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes)) // The text is optional.
		return nil, fmt.Errorf("GET %s: status %d: %q", path, response.StatusCode, body)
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
	return decodeResponse[protocol.Chain](n.fetchPath(ctx, protocol.ChainPath(n.network, n.gateway.Shard, mode, firstEpoch, lastEpoch), ""))
}

func (n *connection) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (hash protocol.Hash, err error) {
	data, err := n.fetchPath(ctx, protocol.ClosingHashPath(n.network, shard, epoch), protocol.FormatOpenEpoch(n.network, shard, epoch))
	if err == nil {
		err = codec.Decode(data, &hash)
	}
	return hash, err
}

func (n *connection) FetchAccount(
	ctx context.Context, token *protocol.ReadToken, checkpointHeight, minHeight uint64,
) (*protocol.AccountView, error) {
	response, err := n.getService().GetAccount(ctx, &api.GetAccountRequest{
		Token:            codec.Encode(token),
		CheckpointHeight: checkpointHeight,
		MinHeight:        minHeight,
	})
	return decodeResponse[protocol.AccountView](response.GetAccountView(), err)
}

func (n *connection) FetchPeerCommittee(ctx context.Context, peer protocol.ShardID) (*protocol.PeerCommitteeProof, error) {
	response, err := n.getService().GetPeerCommittee(ctx, &api.GetPeerCommitteeRequest{PeerShard: uint32(peer)})
	return decodeResponse[protocol.PeerCommitteeProof](response.GetPeerCommitteeProof(), err)
}
