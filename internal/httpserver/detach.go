package httpserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"time"
)

const lastChunk = "0\r\n\r\n"

// DetachableResponse is a response that can outlive its handler. It is not safe for concurrent use.
type DetachableResponse struct {
	connection *Connection
	cancel     context.CancelCauseFunc
	writer     http.ResponseWriter // Nil once the response is detached.
	isChunked  bool
	returned   chan struct{} // Closing it lets the handler return.

	hijacked     net.Conn
	chunks       []byte // For the next write to hijacked.
	stopWatching func() bool
}

// ServeDetachable calls serve on a new goroutine, and returns when serve has returned or has detached response. The handler must
// then return too. ctx has the values of the request's context, and ends with the request or the detached connection.
func ServeDetachable(writer http.ResponseWriter, request *http.Request, serve func(ctx context.Context, response *DetachableResponse)) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(request.Context()))
	response := &DetachableResponse{
		connection: GetConnection(ctx), cancel: cancel, writer: writer,
		isChunked: request.Proto == "HTTP/1.1", returned: make(chan struct{}),
	}
	if response.isChunked {
		writer.Header().Set("Connection", "close")
	}
	go func() {
		defer response.finishBody()
		defer func() {
			if cause := recover(); cause != nil { // As in net/http, a panic ends only its connection.
				slog.Error("a detachable response panicked", "cause", cause, "stack", string(debug.Stack()))
				_ = response.connection.Close()
			}
		}()
		serve(ctx, response)
	}()
	select {
	case <-response.returned:
	case <-request.Context().Done():
		cancel(context.Cause(request.Context()))
		<-response.returned
	}
}

// Detach frees the two goroutines and the buffers that net/http keeps for an HTTP/1.1 connection, and does nothing under another
// protocol. It must directly follow a flush, and be called at most once. From then on only a flush detects that the client has left.
func (r *DetachableResponse) Detach() {
	if !r.isChunked {
		return
	}
	hijacked, _, err := http.NewResponseController(r.writer).Hijack()
	if err != nil {
		return
	}
	r.hijacked, r.writer = hijacked, nil
	r.connection.addRequests(1)
	r.connection.listener.detached.Add(1)
	r.stopWatching = context.AfterFunc(r.connection.listener.ctx, func() { _ = r.connection.Close() })
	context.AfterFunc(r.connection.ctx, func() { r.cancel(nil) })
	close(r.returned)
}

// Header implements http.ResponseWriter.
func (r *DetachableResponse) Header() http.Header {
	if r.writer == nil {
		return http.Header{}
	}
	return r.writer.Header()
}

// WriteHeader implements http.ResponseWriter.
func (r *DetachableResponse) WriteHeader(statusCode int) {
	if r.writer != nil {
		r.writer.WriteHeader(statusCode)
	}
}

// Write implements http.ResponseWriter.
func (r *DetachableResponse) Write(data []byte) (int, error) {
	if r.writer != nil {
		return r.writer.Write(data)
	}
	if len(data) > 0 {
		r.chunks = fmt.Appendf(r.chunks, "%x\r\n%s\r\n", len(data), data)
	}
	return len(data), nil
}

// FlushError is called by http.ResponseController.
func (r *DetachableResponse) FlushError() error {
	err := net.ErrClosed
	if r.writer != nil {
		err = http.NewResponseController(r.writer).Flush()
	} else if !r.connection.HasClientLeft() {
		err = r.sendChunks()
	}
	if err != nil {
		r.cancel(nil)
	}
	return err
}

func (r *DetachableResponse) sendChunks() error {
	_ = r.hijacked.SetWriteDeadline(time.Now().Add(WriteTimeout)) // The deadlines fail only on a closed connection.
	_, err := r.hijacked.Write(r.chunks)
	_ = r.hijacked.SetWriteDeadline(time.Time{})
	r.chunks = nil
	return err
}

func (r *DetachableResponse) finishBody() {
	if r.cancel(nil); r.writer != nil {
		close(r.returned)
		return
	}
	defer r.connection.listener.detached.Done()
	defer r.stopWatching()
	setCork(r.connection.TCPConn, true) // The FIN then needs no packet of its own.
	r.chunks = append(r.chunks, lastChunk...)
	_ = r.sendChunks()       // It fails only if the client has disconnected or timed out.
	_ = r.connection.Close() // lastChunk has marked the end, so no TLS alert is needed.
}
