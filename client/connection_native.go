//go:build !js

package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/lightclient"
)

// maxJoinedBodyBytes bounds the body of an RPC that is copied so that it shares one write with its headers.
const maxJoinedBodyBytes = 2048

// The types of the options that configure connections.
type (
	dialFunc  = func(ctx context.Context, gateway Gateway, address string) (net.Conn, error)
	tlsConfig = tls.Config
)

func (n *connection) newService() api.GatewayServiceClient {
	return api.NewGatewayServiceClient(n, n.gateway.URL,
		connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil),
		api.WithProtoFieldLimit(lightclient.MaxPageEntries))
}

// Do implements connect.HTTPClient.
func (n *connection) Do(request *http.Request) (*http.Response, error) {
	if request.ContentLength > 0 && request.ContentLength <= maxJoinedBodyBytes {
		body, err := io.ReadAll(request.Body)
		if err := errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
		request.Body = io.NopCloser(bytes.NewReader(body)) // net/http sends any other type in a packet after the headers.
	}
	if strings.HasSuffix(request.URL.Path, api.GatewayServiceExchangeProcedure) {
		request.Body = &envelopeReader{ReadCloser: request.Body}
	}
	return n.sendThrough(n.roundTrip, request)
}

// envelopeReader returns the prefix of each Connect message together with its content, which would otherwise be a second packet.
type envelopeReader struct {
	io.ReadCloser
	remainingCount int // Of the current message.
}

func (r *envelopeReader) Read(buffer []byte) (count int, err error) {
	const prefixBytes = 5
	if r.remainingCount == 0 {
		if count, err = io.ReadFull(r.ReadCloser, buffer[:prefixBytes]); err != nil {
			return count, err
		}
		r.remainingCount = int(binary.BigEndian.Uint32(buffer[1:]))
	}
	contentCount, err := io.ReadFull(r.ReadCloser, buffer[count:min(len(buffer), count+r.remainingCount)])
	r.remainingCount -= contentCount
	return count + contentCount, err
}

func (n *connection) sendThrough(roundTrip func(*http.Request) (*http.Response, error), request *http.Request) (*http.Response, error) {
	sentAt := time.Now()
	asksForGrant := request.Method == methodPost && n.needsGrant(sentAt)
	if asksForGrant {
		request.Header.Set(datagram.GrantHeader, "1")
	}
	response, err := roundTrip(request)
	if err != nil {
		return nil, unreachableError{err}
	}
	if err := checkProxyStatus(response.StatusCode, response.Header.Get("Content-Type")); err != nil {
		_ = response.Body.Close() // The error page is not read.
		return nil, err
	}
	if asksForGrant && (response.TLS == nil || response.TLS.Version >= tls.VersionTLS13) {
		if grant, err := datagram.ParseGrant(response.Header.Get(datagram.GrantHeader)); err == nil {
			n.recordGrant(time.Now(), grant)
		}
	}
	n.recordResponse(request.Method, request.URL.Path, response.Header.Get, sentAt)
	return response, nil
}

func (n *connection) sendRequest(ctx context.Context, request httpRequest) (*httpResponse, error) {
	if request.reportStage != nil {
		ctx = httptrace.WithClientTrace(context.WithValue(ctx, dialOwnerKey{}, ctx), &httptrace.ClientTrace{
			TLSHandshakeStart: func() { request.reportStage(dispatch.StageHandshaking) },
			GotConn:           func(httptrace.GotConnInfo) { request.reportStage(dispatch.StageWaiting) },
		})
	}
	converted, err := http.NewRequestWithContext(ctx, request.method, n.gateway.URL+request.path, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	if request.contentType != "" {
		converted.Header.Set("Content-Type", request.contentType)
	}
	roundTrip := n.roundTrip
	if request.reportStage != nil {
		roundTrip = n.getSerial().RoundTrip
	}
	converted.Close = request.closesConnection
	response, err := n.sendThrough(roundTrip, converted) //nolint:bodyclose // The caller closes it.
	if err != nil {
		return nil, err
	}
	return &httpResponse{
		statusCode: response.StatusCode, contentLength: response.ContentLength, getHeader: response.Header.Get, body: response.Body,
	}, nil
}
