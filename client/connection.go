package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxResponseBytes     = 32 << 20 // Of one message or chain page.
	maxPreallocatedBytes = 1 << 20
	// busyRetryDelay is the delay after a refused TLS handshake, or a 429 or 503 response to a plain GET.
	busyRetryDelay = 500 * time.Millisecond
	// reuseWindow is the time after a response in which its connection is probably still open.
	reuseWindow = 15 * time.Second
	// replyWindow exceeds the time between the polls of a watch.
	replyWindow = 30 * time.Second
)

// The methods and status codes of net/http, which the WebAssembly module does not link.
const (
	methodGet                = "GET"
	methodPost               = "POST"
	statusOK                 = 200
	statusNoContent          = 204
	statusBadRequest         = 400
	statusNotFound           = 404
	statusTooManyRequests    = 429
	statusServiceUnavailable = 503
)

// httpRequest is a plain request to a gateway. connection.sendRequest sends it on every platform.
type httpRequest struct {
	method, path string
	contentType  string // Empty sends no header.
	body         []byte
	// reportStage, if not nil, selects HTTP/1.1. It gets each later stage that the platform shows.
	reportStage func(dispatch.Stage)
	// closesConnection spares the gateway an idle connection that no further request will use.
	closesConnection bool
}

// httpResponse is the response to an httpRequest. Its receiver closes body.
type httpResponse struct {
	statusCode    int
	contentLength int64 // -1 if it is unknown.
	getHeader     func(name string) string
	body          io.ReadCloser
}

// connection is the API client of one gateway. It implements lightclient.Provider, and verifies nothing.
type connection struct {
	transport
	tickets         *ticketBook
	watch           atomic.Pointer[stallWatch] // The newest one.
	offeredTariff   atomic.Pointer[offeredTariff]
	resultLatency   atomic.Int64 // The time.Duration of the newest single transfer or first read.
	network         protocol.NetworkID
	discovery       *discovery
	confirmedAt     atomic.Int64 // Of the newest response if it announced no newer gateway list, in Unix nanoseconds.
	clockOffset     clockOffset
	streamErr       atomic.Pointer[error] // Why the newest result stream failed, until one delivers a result.
	repliedAt       atomic.Int64          // Of the newest authentic datagram under a ticket, in Unix nanoseconds.
	queryFailedAt   atomic.Int64          // Of the newest timeout of sendQuery, in Unix nanoseconds.
	lacksStatements atomic.Bool           // A datagram.Query has failed.
	respondedAt     atomic.Int64          // Of the newest response, in Unix nanoseconds.
	source          lightclient.Gateway
	serviceOnce     sync.Once
	service         api.GatewayServiceClient
}

func (c *Client) newConnection(gateway Gateway) *connection {
	gateway.URL = strings.TrimSuffix(gateway.URL, "/")
	opened := &connection{
		transport: transport{
			clientCtx: c.ctx, gateway: gateway, dial: c.options.DialGateway, tlsConfig: c.options.TLSConfig, refusals: &c.refusals,
		},
		network: c.network.ID, discovery: &c.discovery, tickets: c.tickets,
	}
	opened.source = lightclient.Gateway{Name: gateway.URL, Operator: gateway.Operator, Shard: gateway.Shard, Provider: opened}
	return opened
}

// findShortestRoundTrip measures the link by the fastest gateway, so that a slow one cannot postpone its own hedge.
// It returns 0 if none has been reached.
func findShortestRoundTrip(gateways []*connection) (shortest time.Duration) {
	for _, gateway := range gateways {
		if measured := gateway.GetRoundTripTime(); measured > 0 && (shortest == 0 || measured < shortest) {
			shortest = measured
		}
	}
	return shortest
}

// GetOperator implements dispatch.Gateway.
func (n *connection) GetOperator() string { return n.gateway.Operator }

// GetHistory implements dispatch.Gateway.
func (n *connection) GetHistory(now time.Time) dispatch.History {
	return dispatch.History{
		IsFailing: !n.GetHealth().GetRetryTime().IsZero(), IsConnected: now.Sub(time.Unix(0, n.respondedAt.Load())) < reuseWindow,
		HasReplied: now.Sub(time.Unix(0, n.repliedAt.Load())) < replyWindow, Latency: time.Duration(n.resultLatency.Load()),
	}
}

// GetHealth implements failover.Endpoint.
func (n *connection) GetHealth() *failover.Health { return n.source.GetHealth() }

func (n *connection) String() string { return n.source.String() }

// getService returns the RPC client of a source that newConnection created.
func getService(source *lightclient.Gateway) api.GatewayServiceClient {
	opened, _ := source.Provider.(*connection)
	return opened.getService()
}

func (n *connection) getService() api.GatewayServiceClient {
	n.serviceOnce.Do(func() { n.service = n.newService() })
	return n.service
}

// recordResponse records the headers of the response to a request that was sent at sentAt.
func (n *connection) recordResponse(method, path string, getHeader func(name string) string, sentAt time.Time) {
	if !strings.Contains(path, n.discovery.listPath) { // That response has the list that it announces.
		n.discovery.recordAnnouncement(n, getHeader(protocol.GatewayListHTTPHeader))
	}
	n.respondedAt.Store(time.Now().UnixNano())
	if method == methodPost { // A cache can respond to a GET, with an old date.
		n.clockOffset.recordDate(getHeader("Date"), sentAt, time.Now())
	}
}

// fetchPath returns the body of a plain request. If openStatement is not empty and is the body of a response with status
// 404, the error is lightclient.ErrEpochOpen.
func (n *connection) fetchPath(ctx context.Context, method, path, openStatement string) ([]byte, error) {
	response, err := n.sendRequest(ctx, httpRequest{method: method, path: path})
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.body.Close() }()
	switch response.statusCode {
	case statusOK:
		// The announced length is untrusted, so it sizes the buffer only up to a limit.
		body := bytes.NewBuffer(make([]byte, 0, min(max(0, response.contentLength), maxPreallocatedBytes)+bytes.MinRead))
		_, err := body.ReadFrom(io.LimitReader(response.body, maxResponseBytes))
		return body.Bytes(), err
	case statusNotFound:
		body, _ := io.ReadAll(io.LimitReader(response.body, maxMessageBytes)) // A truncated body is no statement.
		if openStatement != "" && string(body) == openStatement {
			return nil, lightclient.ErrEpochOpen
		}
	case statusTooManyRequests, statusServiceUnavailable:
		message := fmt.Sprintf("status %d", response.statusCode)
		return nil, &RefusalError{Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, Message: message, RetryAfter: busyRetryDelay}
	case statusBadRequest:
		body, _ := io.ReadAll(io.LimitReader(response.body, maxMessageBytes)) // The text is optional.
		return nil, fmt.Errorf("%s %s: status %d: %q", method, path, response.statusCode, body)
	}
	return nil, fmt.Errorf("%s %s: status %d", method, path, response.statusCode)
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
	if lastEpoch == firstEpoch+1 {
		if state, err := n.queryEpoch(ctx, firstEpoch, withChain); err != nil {
			return nil, err
		} else if state.resumption != nil {
			return decodeResponse[protocol.Chain](state.resumption.Chain, nil)
		}
	}
	path := protocol.ChainPath(n.network, n.gateway.Shard, mode, firstEpoch, lastEpoch)
	return decodeResponse[protocol.Chain](n.fetchPath(ctx, methodGet, path, ""))
}

// epochContent selects the fields of an epochState. Each value includes the lower ones.
type epochContent uint8

const (
	withClosingHash epochContent = iota
	withChain
	withTariff
)

// epochState is a gateway's reply to a datagram about one epoch of its shard. Any field can be missing.
type epochState struct {
	closingHash *protocol.Hash
	isOpen      bool
	resumption  *single.Resumption
	tariff      *protocol.TariffProof
}

// isRoutineChange reports whether the client is so recent that it will probably use a witness's ticket before that expires. One that
// has slept longer may be one of many, and spares its witnesses their handshakes.
func (c *Client) isRoutineChange(shard protocol.ShardID, closedEpoch uint64) bool {
	const maxRoutineEpochs = 7
	checkpoint, err := c.GetCheckpoint(shard)
	return err == nil && closedEpoch < checkpoint.Document.Epoch+maxRoutineEpochs
}

func (n *connection) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (hash protocol.Hash, err error) {
	if pushed := n.awaitClosingHash(ctx, shard, epoch); pushed != nil {
		return *pushed, nil
	}
	var state epochState
	method, now, isLocal := methodGet, time.Now(), shard == n.gateway.Shard
	if isLocal && n.needsGrant(now) { // The next epoch change then needs no handshake.
		method = methodPost
	}
	if isLocal && n.HasTicket(now) {
		state, err = n.queryEpoch(ctx, epoch, withClosingHash)
	} else if !isLocal || !n.discovery.client.isRoutineChange(shard, epoch) {
		state, err = n.attestEpoch(ctx, shard, epoch)
	}
	switch {
	case err != nil:
		return hash, err
	case state.closingHash != nil:
		return *state.closingHash, nil
	case state.isOpen:
		return hash, lightclient.ErrEpochOpen
	case ctx.Err() != nil:
		return hash, context.Cause(ctx)
	}
	failover.RestartExtension(ctx) // A network that drops datagrams must not shorten the time in which a witness is reached.
	path := protocol.ClosingHashPath(n.network, shard, epoch)
	data, err := n.fetchPath(ctx, method, path, protocol.FormatOpenEpoch(n.network, shard, epoch))
	if err == nil {
		err = codec.Decode(data, &hash)
	}
	return hash, err
}

func (n *connection) FetchAccount(
	ctx context.Context, token *protocol.ReadToken, checkpointHeight, minHeight uint64,
) (*protocol.AccountView, error) {
	if findRecordRead(ctx) == nil {
		if encoded, err := n.queryAccount(ctx, token, checkpointHeight, minHeight); err != nil {
			return nil, err
		} else if len(encoded) > 0 {
			return decodeResponse[protocol.AccountView](encoded, nil)
		}
	}
	response, err := n.getService().GetAccount(ctx, &api.GetAccountRequest{
		Token:            codec.Encode(token),
		CheckpointHeight: checkpointHeight,
		MinHeight:        minHeight,
		RecordQuery:      findRecordRead(ctx).encodeQuery(),
	})
	view, err := decodeResponse[protocol.AccountView](response.GetAccountView(), err)
	if err == nil {
		err = findRecordRead(ctx).acceptProofs(&view.Header.Header, token.Address, response.GetRecordProofs())
	}
	return view, err
}

func (n *connection) FetchPeerCommittee(ctx context.Context, peer protocol.ShardID) (*protocol.PeerCommitteeProof, error) {
	response, err := n.getService().GetPeerCommittee(ctx, &api.GetPeerCommitteeRequest{PeerShard: uint32(peer)})
	return decodeResponse[protocol.PeerCommitteeProof](response.GetPeerCommitteeProof(), err)
}

// listMessages yields the messages of a stream, or the error with which it failed to open, and closes
// it. *M must be assignable to T.
func listMessages[T, M any](stream *api.ServerStream[M], err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if err == nil {
			defer func() { _ = stream.Close() }()
			for stream.Receive() {
				if message, _ := any(stream.Msg()).(T); !yield(message, nil) {
					return
				}
			}
			err = stream.Err()
		}
		if err != nil {
			var none T
			yield(none, convertError(err))
		}
	}
}
