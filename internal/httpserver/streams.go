package httpserver

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	// streamBytes covers the goroutine and the state of one HTTP/2 stream.
	streamBytes = 16 << 10
	// headerExpansion applies to the part of a stream's header that exceeds freePendingBytes.
	headerExpansion = 16
	// queuedReplyBytes is the memory of a control frame that the server has not written yet, and maxReplyBytes its largest encoding.
	queuedReplyBytes, maxReplyBytes = 64, 17
	// claimedBytes is what a handler's claim covers: its stream, and the DATA frames of an ordinary request.
	claimedBytes = streamBytes + 4*queuedReplyBytes
	// freeStreamBytes cost a connection nothing: one stream, and the consumed bytes that the server has not acknowledged yet.
	freeStreamBytes = streamBytes + 8<<10
	// The stream pool has streamPoolBytesPerConnection for each permitted connection, and at least minStreamPoolBytes.
	streamPoolBytesPerConnection, minStreamPoolBytes = 4 << 10, 8 << 20
	// streamWaitTimeout is the longest time for which a connection stops reading because its source has used up its share.
	streamWaitTimeout = 2 * time.Second

	frameHeaderBytes = 9
	// frameValueBytes is the payload of a WINDOW_UPDATE, which is its increment, and of a RST_STREAM, which is its error code.
	frameValueBytes = 4
	// cleartextProtocol is the key under which net/http passes on a cleartext HTTP/2 connection, after it has read the preface.
	cleartextProtocol = "unencrypted_http2"
)

// meterStreams makes server run HTTP/2 over a streamMeter. The HTTP/2 server starts a goroutine for each stream, and responds to
// invalid ones by itself, so no handler can bound them.
//
//nolint:staticcheck // net/http has no replacement for ServeConn, the only way to put a filter between TLS and HTTP/2.
func meterStreams(server *http.Server) {
	settings := new(http2.Server)
	_ = http2.ConfigureServer(server, settings) // It fails only for a TLSConfig with unsuitable cipher suites.
	serve := func(connection net.Conn, handler http.Handler, hasReadPreface bool) {
		ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
		settings.ServeConn(connection, &http2.ServeConnOpts{
			Context: ctx, Handler: handler, BaseConfig: server, SawClientPreface: hasReadPreface,
		})
	}
	server.TLSNextProto[http2.NextProtoTLS] = func(_ *http.Server, secured *tls.Conn, handler http.Handler) {
		meter := newStreamMeter(secured, secured.NetConn().(*Connection))
		defer meter.releaseLease()
		meter.input.skippedBytes = len(http2.ClientPreface)
		serve(securedStreamMeter{meter, secured}, handler, false)
	}
	server.TLSNextProto[cleartextProtocol] = func(_ *http.Server, wrapper *tls.Conn, handler http.Handler) {
		connection := wrapper.NetConn().(interface{ UnencryptedNetConn() net.Conn }).UnencryptedNetConn().(*Connection)
		meter := newStreamMeter(connection, connection)
		defer meter.releaseLease()
		serve(meter, handler, true)
	}
}

// streamMeter is the plaintext of an HTTP/2 connection. It charges the connection's source for the open streams that no handler has
// claimed, the request bodies that no handler has read, and the control frames that the server may have queued, before the server
// sees the frames that cause them.
type streamMeter struct {
	net.Conn
	connection    *Connection
	input, output frameScanner

	mutex       sync.Mutex
	headerBytes map[uint32]int // By open stream.
	// queuedReplyCount is an upper bound. The server writes control frames first, so any output reduces it.
	queuedReplyCount int
	// The charge is the sum of streamCharge, unreadBytes and the queued replies, without the claimed streams.
	streamCharge, unreadBytes, claimCount int
	lease                                 *fairshare.Lease // Nil up to freeStreamBytes.
	leasedBytes                           int
	isClosed                              bool
}

// securedStreamMeter lets the server set Request.TLS.
type securedStreamMeter struct {
	*streamMeter
	secured *tls.Conn
}

func (m securedStreamMeter) ConnectionState() tls.ConnectionState { return m.secured.ConnectionState() }

func newStreamMeter(plaintext net.Conn, connection *Connection) *streamMeter {
	connection.resetPendingInput(true)
	connection.streams = &streamMeter{Conn: plaintext, connection: connection, headerBytes: map[uint32]int{}}
	return connection.streams
}

// ClaimStream stops charging the HTTP/2 stream of a request's context, if it has one, until release is called, because the caller
// charges it to a budget of its own. release can be called repeatedly and concurrently.
func ClaimStream(ctx context.Context) (release func()) {
	connection, isServed := ctx.Value(connectionKey{}).(*Connection)
	if !isServed || connection.streams == nil {
		return func() {}
	}
	m := connection.streams
	m.addClaims(1)
	return sync.OnceFunc(func() { m.addClaims(-1) })
}

func (m *streamMeter) addClaims(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.claimCount += count
	m.shrinkLease()
}

// Read delays its bytes until they are charged. The client's later frames then wait in the kernel.
func (m *streamMeter) Read(buffer []byte) (int, error) {
	m.waitForEndedHandlers()
	count, err := m.Conn.Read(buffer)
	if !m.chargeInput(buffer[:count]) && !m.waitForCapacity() {
		return 0, errors.Join(net.ErrClosed, m.connection.Close())
	}
	return count, err
}

// waitForEndedHandlers pauses while more handlers run than all charges can cover. The charge of a reset or revoked stream ends before
// its handler does, so a server that lacks CPU time could otherwise start handlers faster than they return.
func (m *streamMeter) waitForEndedHandlers() {
	l := m.connection.listener
	limit := l.computeHandlerLimit()
	for l.handlerCount.Load() > limit && m.connection.ctx.Err() == nil {
		time.Sleep(fullPollInterval)
	}
}

// computeHandlerLimit exceeds what clients can keep running. A connection's first stream is free, and its second costs half.
func (l *Listener) computeHandlerLimit() int64 {
	return max(l.ClaimableBytes/streamBytes, l.pool.GetCapacity()) + 2*l.streamPool.GetCapacity()/streamBytes
}

// waitForCapacity closes another connection of the same source only after the timeout, because honest bursts drain by themselves.
func (m *streamMeter) waitForCapacity() bool {
	for deadline := time.Now().Add(streamWaitTimeout); time.Now().Before(deadline) && m.connection.ctx.Err() == nil; {
		if time.Sleep(fullPollInterval); m.chargeInput(nil) {
			return true
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.connection.ctx.Err() == nil && m.growLease((*fairshare.Lease).Resize)
}

// chargeInput reports false if the connection's source has used up its share.
func (m *streamMeter) chargeInput(data []byte) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.input.scanFrames(data, m.recordClientFrame)
	return m.growLease((*fairshare.Lease).ResizeSparingSource)
}

// growLease requires the mutex.
func (m *streamMeter) growLease(resize func(*fairshare.Lease, int64) bool) bool {
	charge := m.computeCharge()
	if charge <= m.leasedBytes {
		m.shrinkLease()
		return true
	}
	if m.isClosed {
		return false
	}
	if m.lease == nil {
		c := m.connection
		m.lease = c.listener.streamPool.NewLease(c.listener.SelectSource(c.GetRemoteAddress().Addr()), func() { _ = c.Close() })
		m.lease.SetIdle(true) // An ordinary connection returns its lease within milliseconds.
	}
	if !resize(m.lease, int64(charge)) {
		return false
	}
	m.leasedBytes = charge
	return true
}

func (m *streamMeter) Write(data []byte) (int, error) {
	m.mutex.Lock()
	m.output.scanFrames(data, m.recordServerFrame)
	m.queuedReplyCount = max(0, m.queuedReplyCount-len(data)/maxReplyBytes)
	m.shrinkLease()
	m.mutex.Unlock()
	return m.Conn.Write(data)
}

func (m *streamMeter) recordClientFrame(frame http2.FrameHeader, value uint32) {
	switch frame.Type {
	case http2.FrameHeaders, http2.FrameContinuation:
		// Stream IDs need not rise, because the server does not record that of a malformed header.
		if _, isOpen := m.headerBytes[frame.StreamID]; !isOpen {
			m.streamCharge += computeStreamCharge(0)
		}
		previous := m.headerBytes[frame.StreamID]
		m.headerBytes[frame.StreamID] += int(frame.Length)
		m.streamCharge += computeStreamCharge(previous+int(frame.Length)) - computeStreamCharge(previous)
	case http2.FrameData:
		m.unreadBytes += int(frame.Length)
		m.queuedReplyCount++
	case http2.FrameRSTStream:
		m.closeStream(frame.StreamID)
	case http2.FrameWindowUpdate: // It gets a RST_STREAM if it is zero, or overflows the window of an open stream.
		if _, isOpen := m.headerBytes[frame.StreamID]; isOpen || value&math.MaxInt32 == 0 {
			m.queuedReplyCount++
		}
	default: // A PING gets an acknowledgement, and an invalid frame a RST_STREAM.
		m.queuedReplyCount++
	}
}

func (m *streamMeter) recordServerFrame(frame http2.FrameHeader, value uint32) {
	switch {
	// A protocol error releases nothing, because it can refer to a frame from before the HEADERS that has opened the stream.
	case frame.Type == http2.FrameRSTStream && http2.ErrCode(value) != http2.ErrCodeProtocol,
		frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream),
		frame.Type == http2.FrameData && frame.Flags.Has(http2.FlagDataEndStream):
		m.closeStream(frame.StreamID)
	case frame.Type == http2.FrameWindowUpdate && frame.StreamID == 0:
		// The first update enlarges the window, and every later one returns consumed bytes.
		m.unreadBytes = max(0, m.unreadBytes-int(value))
	}
}

func (m *streamMeter) closeStream(streamID uint32) {
	if byteCount, isOpen := m.headerBytes[streamID]; isOpen {
		m.streamCharge -= computeStreamCharge(byteCount)
		delete(m.headerBytes, streamID)
	}
}

func computeStreamCharge(headerBytes int) int {
	return streamBytes + headerExpansion*max(0, min(headerBytes, maxPendingCharge)-freePendingBytes)
}

func (m *streamMeter) computeCharge() int {
	unclaimedBytes := max(0, m.streamCharge+m.queuedReplyCount*queuedReplyBytes-m.claimCount*claimedBytes)
	return max(0, unclaimedBytes+m.unreadBytes-freeStreamBytes)
}

// shrinkLease requires the mutex.
func (m *streamMeter) shrinkLease() {
	switch charge := m.computeCharge(); {
	case charge == 0 && m.lease != nil:
		m.lease.Release()
		m.lease, m.leasedBytes = nil, 0
	case charge < m.leasedBytes && m.lease.Resize(int64(charge)):
		m.leasedBytes = charge
	}
}

func (m *streamMeter) releaseLease() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed = true; m.lease != nil {
		m.lease.Release()
	}
}

// frameScanner finds the frames in one direction of a connection, however its bytes are divided.
type frameScanner struct {
	skippedBytes int // The rest of the current frame.
	prefix       [frameHeaderBytes + frameValueBytes]byte
	prefixBytes  int
}

// scanFrames calls visit as soon as a frame's header has arrived, or the value of a WINDOW_UPDATE or RST_STREAM.
func (s *frameScanner) scanFrames(data []byte, visit func(frame http2.FrameHeader, value uint32)) {
	for len(data) > 0 {
		if s.skippedBytes > 0 {
			count := min(s.skippedBytes, len(data))
			s.skippedBytes, data = s.skippedBytes-count, data[count:]
			continue
		}
		s.prefix[s.prefixBytes], data = data[0], data[1:]
		if s.prefixBytes++; s.prefixBytes < frameHeaderBytes {
			continue
		}
		frame := http2.FrameHeader{
			Length: binary.BigEndian.Uint32(s.prefix[:]) >> 8, Type: http2.FrameType(s.prefix[3]), Flags: http2.Flags(s.prefix[4]),
			StreamID: binary.BigEndian.Uint32(s.prefix[5:]) &^ (1 << 31),
		}
		hasValue := frame.Type == http2.FrameWindowUpdate || frame.Type == http2.FrameRSTStream
		if hasValue && frame.Length == frameValueBytes && s.prefixBytes < len(s.prefix) {
			continue
		}
		s.skippedBytes, s.prefixBytes = frameHeaderBytes+int(frame.Length)-s.prefixBytes, 0
		visit(frame, binary.BigEndian.Uint32(s.prefix[frameHeaderBytes:]))
	}
}
