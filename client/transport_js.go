package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"syscall/js"

	"github.com/nalora/nalora/internal/sdk/jsbridge"
)

// dialTCP is nil, because the host opens the connections.
var dialTCP dialFunc

// transport sends requests with the host's fetch function. http.Transport refuses to use that in Node.js, and would
// add TLS and HTTP/2 to the module.
type transport struct {
	clientCtx context.Context // Ends with Client.Close.
	gateway   Gateway
	// The host opens the connections, so these two are unused.
	dial      dialFunc
	tlsConfig *tls.Config
}

func (*transport) startMultiplexing() {}

// roundTrip follows no redirect, so an untrusted gateway cannot send the client, or its read token, to another host.
func (t *transport) roundTrip(request *http.Request) (*http.Response, error) {
	headers := map[string]any{}
	for name := range request.Header {
		headers[name] = request.Header.Get(name)
	}
	// The host sets these two, and some browsers would ask the gateway's permission for a changed one.
	delete(headers, "User-Agent")
	delete(headers, "Accept-Encoding")
	controller := js.Global().Get("AbortController").New()
	options := map[string]any{
		"method": request.Method, "headers": headers, "signal": controller.Get("signal"), "redirect": "error", "credentials": "omit",
	}
	if request.Body != nil {
		content, err := io.ReadAll(request.Body)
		if err := errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
		options["body"] = jsbridge.CopyToArray(content)
	}
	ctx, cancel := context.WithCancel(request.Context())
	stopWatching := context.AfterFunc(t.clientCtx, cancel)
	context.AfterFunc(ctx, func() { stopWatching(); controller.Call("abort") })
	fetched, err := jsbridge.Await(ctx, js.Global().Call("fetch", request.URL.String(), options))
	if err != nil {
		cancel()
		return nil, err
	}
	response := &http.Response{
		StatusCode: fetched.Get("status").Int(), Status: fetched.Get("statusText").String(), Header: http.Header{},
		ContentLength: -1, Request: request, Body: &fetchBody{ctx: ctx, cancel: cancel, stream: fetched.Get("body")},
	}
	pairs := js.Global().Get("Array").Call("from", fetched.Get("headers"))
	for index := range pairs.Length() {
		response.Header.Add(pairs.Index(index).Index(0).String(), pairs.Index(index).Index(1).String())
	}
	response.Header.Del("Content-Encoding") // The host has decoded the body.
	return response, nil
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
