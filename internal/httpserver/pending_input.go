package httpserver

import (
	"crypto/tls"
	"fmt"
	"net/http"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// A handshake or a header takes up to 16 times its size in memory before any handler can charge it to a budget.
const (
	// freePendingBytes of such input cost a connection nothing, so an ordinary request never uses the pool.
	freePendingBytes = 1 << 10
	// The pool has pendingBytesPerConnection for each permitted connection, and at least minPendingPoolBytes.
	pendingBytesPerConnection, minPendingPoolBytes = 256, 1 << 20
	// maxPendingCharge exceeds any header. More input is a body that the server discards, or a handshake that it does not parse yet.
	maxPendingCharge = 2 * maxHeaderBytes
	// ordinaryHelloBytes covers a browser's ClientHello.
	ordinaryHelloBytes = 4 << 10
	maxProtocolNames   = 16
	maxHeaderFields    = 100
)

// pendingInput is what a connection has read outside of a handler. The mutex of its connection guards it.
type pendingInput struct {
	byteCount int
	isExempt  bool             // An HTTP/1 handler is running, or the connection uses HTTP/2.
	lease     *fairshare.Lease // Nil up to freePendingBytes.
}

func (p *pendingInput) reset(byteCount int, isExempt bool) {
	if p.lease != nil {
		p.lease.Release()
	}
	*p = pendingInput{byteCount: byteCount, isExempt: isExempt}
}

func (c *Connection) resetPendingInput(isExempt bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending.reset(0, isExempt)
}

func (c *Connection) addPendingInput(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.pending.isExempt {
		c.pending.byteCount += byteCount
	}
}

// chargePendingInput precedes a read, so input that completes a request is never charged. It reports false if the connection's
// source has used up its share.
func (c *Connection) chargePendingInput() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending.byteCount <= freePendingBytes || c.ctx.Err() != nil {
		return true
	}
	if c.pending.lease == nil {
		source := c.listener.SelectSource(c.GetRemoteAddress().Addr())
		c.pending.lease = c.listener.pendingPool.NewLease(source, func() { _ = c.Close() })
	}
	return c.pending.lease.Resize(int64(min(c.pending.byteCount, maxPendingCharge)))
}

// admitClientHello exempts an ordinary ClientHello from the pool.
func admitClientHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if len(hello.SupportedProtos) > maxProtocolNames {
		return nil, fmt.Errorf("the ClientHello has %d ALPN names, expected at most %d", len(hello.SupportedProtos), maxProtocolNames)
	}
	connection := hello.Conn.(*Connection)
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.pending.reset(max(0, connection.pending.byteCount-ordinaryHelloBytes), false)
	return nil, nil
}

// refuseManyFields ends the request and its connection if its header has more than maxHeaderFields.
func refuseManyFields(writer http.ResponseWriter, request *http.Request) {
	fieldCount := 0
	for _, values := range request.Header {
		fieldCount += len(values)
	}
	if fieldCount <= maxHeaderFields {
		return
	}
	if request.ProtoMajor == 1 { // An HTTP/2 client could block the response.
		writer.Header().Set("Connection", "close")
		writer.Header().Set("Content-Length", "0")
		writer.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
		_ = http.NewResponseController(writer).Flush() // It fails only if the client has disconnected.
	}
	panic(http.ErrAbortHandler) // The server would otherwise keep the header while it waits for the body.
}
