package client

import (
	"context"
	"io"
	"strings"
	"syscall/js"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/dispatch"
	"github.com/nalora/nalora/internal/sdk/jsbridge"
	"github.com/nalora/nalora/lightclient"
)

// The host opens the connections, so the options that configure them are placeholders, and link neither net nor crypto/tls.
type (
	dialFunc       = func()
	tlsConfig      = struct{}
	refusalBackoff = struct{}
)

var (
	dialTCP       dialFunc
	singleProfile = &dispatch.Browser
)

// transport sends requests with the host's fetch function.
type transport struct {
	clientCtx context.Context // Ends with Client.Close.
	gateway   Gateway
	dial      dialFunc
	tlsConfig *tlsConfig
	refusals  *refusalBackoff
}

func (*transport) startMultiplexing() {}

func (*transport) getConnectedAt() int64 { return 0 }

// GetRoundTripTime implements dispatch.Gateway.
func (*transport) GetRoundTripTime() time.Duration { return 0 }

func (n *connection) newService() api.GatewayServiceClient {
	post := func(ctx context.Context, path, contentType string, body []byte) (int, io.ReadCloser, error) {
		response, err := n.sendRequest(ctx, httpRequest{method: methodPost, path: path, contentType: contentType, body: body})
		if err != nil {
			return 0, nil, err
		}
		return response.statusCode, response.body, nil
	}
	return api.GatewayServiceClient{Post: post, MaxMessageBytes: maxResponseBytes, MaxFields: lightclient.MaxPageEntries}
}

// sendRequest follows no redirect, so an untrusted gateway cannot send the client, or its read token, to another host.
func (n *connection) sendRequest(ctx context.Context, request httpRequest) (*httpResponse, error) {
	if err := checkPlainURL(n.gateway.URL); err != nil {
		return nil, err
	}
	controller := js.Global().Get("AbortController").New()
	options := map[string]any{"method": request.method, "signal": controller.Get("signal"), "redirect": "error", "credentials": "omit"}
	if request.method == methodPost {
		options["body"] = jsbridge.CopyToArray(request.body)
	}
	if request.contentType != "" { // The header would cost a CORS preflight.
		request.path += "?content_type=" + strings.ReplaceAll(request.contentType, "+", "%2B")
	}
	ctx, cancel := context.WithCancel(ctx)
	stopWatching := context.AfterFunc(n.clientCtx, cancel)
	context.AfterFunc(ctx, func() { stopWatching(); controller.Call("abort") })
	sentAt := time.Now()
	fetched, err := jsbridge.Await(ctx, js.Global().Call("fetch", n.gateway.URL+request.path, options))
	if err != nil {
		cancel()
		return nil, unreachableError{err}
	}
	getHeader := func(name string) string {
		if value := fetched.Get("headers").Call("get", name); !value.IsNull() {
			return value.String()
		}
		return ""
	}
	if err := checkProxyStatus(fetched.Get("status").Int(), getHeader("Content-Type")); err != nil {
		cancel()
		return nil, err
	}
	n.recordResponse(request.method, request.path, getHeader, sentAt)
	return &httpResponse{
		statusCode: fetched.Get("status").Int(), contentLength: -1, getHeader: getHeader,
		body: &fetchBody{ctx: ctx, cancel: cancel, stream: fetched.Get("body")},
	}, nil
}

// fetchBody reads a ReadableStream, or null as an empty one.
type fetchBody struct {
	ctx            context.Context
	cancel         context.CancelFunc
	stream, reader js.Value
	buffered       []byte
}

func (b *fetchBody) Read(target []byte) (int, error) {
	if b.stream.IsNull() {
		return 0, io.EOF
	}
	if b.reader.IsUndefined() {
		b.reader = b.stream.Call("getReader")
	}
	for len(b.buffered) == 0 {
		chunk, err := jsbridge.Await(b.ctx, b.reader.Call("read"))
		if err != nil {
			return 0, err
		}
		if chunk.Get("done").Bool() {
			return 0, io.EOF
		}
		b.buffered = jsbridge.CopyFromArray(chunk.Get("value"))
	}
	byteCount := copy(target, b.buffered)
	b.buffered = b.buffered[byteCount:]
	return byteCount, nil
}

func (b *fetchBody) Close() error {
	b.cancel()
	return nil
}
