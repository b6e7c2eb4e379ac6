// Package httpserver holds what every HTTP server of the project needs against slow and silent clients: timeouts
// for each phase of a connection, and a limit on connections that is shared between their sources.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// ReadTimeout bounds the TLS handshake, and the headers and body of one request.
	ReadTimeout = 15 * time.Second
	// WriteTimeout is the default of Listener.WriteTimeout.
	WriteTimeout   = 10 * time.Second
	idleTimeout    = time.Minute
	maxHeaderBytes = 16 << 10
)

type connectionKey struct{}

// New returns a server for handler. It must serve a Listener.
func New(handler http.Handler) *http.Server {
	server := &http.Server{
		Handler: trackRequests(handler), ConnContext: attachConnection, ConnState: trackIdleState,
		ReadTimeout: ReadTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
	}
	meterStreams(server)
	return server
}

// NewTLSConfig returns the TLS settings for a server of New, which negotiates one of protocols.
func NewTLSConfig(getCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error), protocols ...string) *tls.Config {
	return &tls.Config{
		GetCertificate: getCertificate, GetConfigForClient: admitClientHello, NextProtos: protocols,
		DynamicRecordSizingDisabled: true, // Each record is one write, and a client can use no part of a response early.
	}
}

// GetConnection returns the connection of a request's context.
func GetConnection(ctx context.Context) *Connection { return ctx.Value(connectionKey{}).(*Connection) }

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// trackIdleState ignores cleartext connections, whose clients may close their own direction and still read a response.
func trackIdleState(connection net.Conn, state http.ConnState) {
	if secured, isTLS := connection.(*tls.Conn); isTLS && state == http.StateIdle {
		secured.NetConn().(*Connection).isBetweenRequests.Store(true)
	}
}

// OutlastHalfClose returns a copy of request whose context ends with cause only timeout after the client's input has ended. net/http
// cancels a request at once then, although a cleartext HTTP/1 client may still read. A cancellation with another cause and the closing of
// the connection are not delayed. The handler must call stop before it returns.
func OutlastHalfClose(request *http.Request, timeout time.Duration, cause error) (_ *http.Request, stop func()) {
	if request.TLS != nil || request.ProtoMajor != 1 {
		return request, func() {}
	}
	parent := request.Context()
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	stopWatching := context.AfterFunc(parent, func() {
		if parentCause := context.Cause(parent); !errors.Is(parentCause, context.Canceled) {
			cancel(parentCause)
		}
		select {
		case <-time.After(timeout):
			cancel(cause)
		case <-GetConnection(parent).ctx.Done():
			cancel(nil)
		case <-ctx.Done():
		}
	})
	return request.WithContext(ctx), func() {
		stopWatching()
		cancel(nil)
	}
}

// trackRequests applies WriteTimeout, and marks a connection as busy from the end of a request's body to the end of its handler.
func trackRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := &trackedBody{ReadCloser: request.Body, connection: GetConnection(request.Context())}
		if handlerCount := &body.connection.listener.handlerCount; request.ProtoMajor == 2 {
			handlerCount.Add(1)
			defer handlerCount.Add(-1)
		}
		refuseManyFields(writer, request)
		body.connection.isBetweenRequests.Store(false)
		body.connection.resetPendingInput(true)
		if request.ContentLength == 0 {
			body.markComplete()
		}
		defer body.endRequest()
		tracked := *request // The server inspects the type of the original's Body.
		tracked.Body = body
		timed := &timedWriter{ResponseWriter: writer, timeout: body.connection.listener.WriteTimeout}
		if request.ProtoMajor == 1 {
			timed.serial = body.connection
		}
		next.ServeHTTP(timed, &tracked)
		if request.ProtoMajor == 1 {
			body.connection.resetPendingInput(false)
			// The server writes the buffered rest of the response after the handler returns.
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(timed.timeout))
		}
	})
}

type trackedBody struct {
	io.ReadCloser
	connection *Connection
	isComplete bool
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err == io.EOF {
		b.markComplete()
	}
	return count, err
}

func (b *trackedBody) markComplete() {
	if !b.isComplete {
		b.isComplete = true
		b.connection.addRequests(1)
	}
}

func (b *trackedBody) endRequest() {
	if b.isComplete {
		b.connection.addRequests(-1)
	}
}
