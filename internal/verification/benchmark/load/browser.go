package load

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"

	"github.com/nalora/nalora/client"
)

const fetchBufferBytes = 2 << 10

// browserHeaders are what a mobile browser adds to a page's request to another origin.
var browserHeaders = map[string]string{
	"Accept": "*/*", "Accept-Language": "en-GB,en;q=0.9", "Origin": "https://wallet.example", "Referer": "https://wallet.example/",
	"Sec-Fetch-Dest": "empty", "Sec-Fetch-Mode": "cors", "Sec-Fetch-Site": "cross-site",
	"User-Agent": "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/130.0.0.0 Mobile Safari/537.36",
}

// fetchServer stands for the browsers' fetch. A page's SDK hands it each request through a pipe, and it sends that as a browser does: over
// that browser's own connection to the gateway, with HTTP/2 under TLS, and with the content type in the query as the page's SDK has it.
// It is the net.Listener of its own server.
type fetchServer struct {
	network *client.Network // With plain URLs, so that the SDK adds no TLS of its own.
	pipes   chan net.Conn
	closed  chan struct{}
}

// browserPipe is the server's end of a connection from the page whose browser has transport.
type browserPipe struct {
	net.Conn
	transport *http.Transport
}

type transportKey struct{}

func newFetchServer(network *client.Network, usesTLS bool) *fetchServer {
	plain := *network
	plain.Gateways = slices.Clone(network.Gateways)
	for index := range plain.Gateways {
		plain.Gateways[index].URL = strings.Replace(plain.Gateways[index].URL, "https:", "http:", 1)
	}
	f := &fetchServer{network: &plain, pipes: make(chan net.Conn), closed: make(chan struct{})}
	silent := log.New(io.Discard, "", 0) // The SDK reports each failure.
	server := &http.Server{
		Protocols: new(http.Protocols), ErrorLog: silent,
		ConnContext: func(ctx context.Context, pipe net.Conn) context.Context {
			return context.WithValue(ctx, transportKey{}, pipe.(*browserPipe).transport)
		},
		Handler: &httputil.ReverseProxy{
			Transport: f, BufferPool: f, FlushInterval: -1, ErrorLog: silent,
			Rewrite:      func(request *httputil.ProxyRequest) { rewriteAsFetch(request.Out, usesTLS) },
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }, // The page gets no response.
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(f) }() // It ends with Close.
	return f
}

func rewriteAsFetch(request *http.Request, usesTLS bool) {
	if request.URL.Scheme, request.URL.Host = "http", request.Host; usesTLS {
		request.URL.Scheme = "https"
	}
	if contentType := request.Header.Get("Content-Type"); contentType != "" {
		query := request.URL.Query()
		query.Set("content_type", contentType)
		request.URL.RawQuery = query.Encode()
		request.Header.Del("Content-Type")
	}
	for name, value := range browserHeaders {
		request.Header.Set(name, value)
	}
}

// openBrowser returns the dialer for the SDK of a page whose browser connects through dial, and the function that closes that browser.
func (f *fetchServer) openBrowser(environment Environment, dial dialFunc) (dialPipe dialFunc, closeBrowser func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var transports sync.Map // By address.
	dialPipe = func(_ context.Context, gateway client.Gateway, address string) (net.Conn, error) {
		transport, _ := transports.LoadOrStore(address, &http.Transport{
			TLSClientConfig: environment.authority.NewClientConfig(), ForceAttemptHTTP2: true,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				connection, err := dial(ctx, gateway, address)
				if err != nil {
					return nil, err
				}
				closing := &closingConnection{Conn: connection}
				closing.unregister = context.AfterFunc(ctx, func() { _ = connection.Close() })
				return closing, nil
			},
		})
		pageEnd, browserEnd := net.Pipe()
		select {
		case f.pipes <- &browserPipe{browserEnd, transport.(*http.Transport)}:
			return pageEnd, nil
		case <-f.closed:
			return nil, net.ErrClosed
		}
	}
	return dialPipe, cancel
}

// closingConnection is closed with its browser at the latest.
type closingConnection struct {
	net.Conn
	unregister func() bool
}

func (c *closingConnection) Close() error {
	c.unregister()
	return c.Conn.Close()
}

// RoundTrip implements http.RoundTripper with the transport of the request's browser.
func (*fetchServer) RoundTrip(request *http.Request) (*http.Response, error) {
	return request.Context().Value(transportKey{}).(*http.Transport).RoundTrip(request)
}

// Get implements httputil.BufferPool. The default buffer would double the memory of a waiting browser.
func (*fetchServer) Get() []byte { return make([]byte, fetchBufferBytes) }

// Put implements httputil.BufferPool.
func (*fetchServer) Put([]byte) {}

// Accept implements net.Listener.
func (f *fetchServer) Accept() (net.Conn, error) {
	select {
	case pipe := <-f.pipes:
		return pipe, nil
	case <-f.closed:
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (*fetchServer) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }

// Close implements net.Listener. The server's own call has no effect, because stop precedes it.
func (*fetchServer) Close() error { return nil }

func (f *fetchServer) stop() { close(f.closed) }
