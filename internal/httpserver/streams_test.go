package httpserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"
)

const (
	floodStreamCount = 2000
	validFields      = "\x82\x86\x84"                     // GET /
	invalidFields    = validFields + "\x00\x02te\x04gzip" // HTTP/2 forbids this field.
)

func startHTTP2Server(t *testing.T, handle http.HandlerFunc) *testServer {
	return startServer(t, 8, func(server *http.Server) {
		server.Handler = trackRequests(handle)
		server.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 2 * floodStreamCount, MaxReceiveBufferPerConnection: 4<<20 - 1}
		server.Protocols = new(http.Protocols)
		server.Protocols.SetUnencryptedHTTP2(true)
	})
}

// encodeStreams returns the input of a client whose stream window is 0. Each request has an unfinished body of bodyBytes, if any.
func encodeStreams(t *testing.T, fields string, streamCount, bodyBytes int) string {
	input := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(input, nil)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for index := range uint32(streamCount) {
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 2*index + 1, BlockFragment: []byte(fields), EndHeaders: true, EndStream: bodyBytes == 0,
		}))
		if bodyBytes > 0 {
			require.NoError(t, framer.WriteData(2*index+1, false, make([]byte, bodyBytes)))
		}
	}
	return input.String()
}

// newHTTP2Client returns a client that uses one connection from the address 127.0.1.sourceIndex.
func newHTTP2Client(t *testing.T, sourceIndex byte) *http.Client {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, sourceIndex)}}
	transport := &http.Transport{DialContext: dialer.DialContext, Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func (s *testServer) postConcurrently(ctx context.Context, client *http.Client, requestCount int, body string) error {
	var group errgroup.Group
	for range requestCount {
		group.Go(func() error {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.listener.Addr().String(), strings.NewReader(body))
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			_, err = io.ReadAll(response.Body)
			return err
		})
	}
	return group.Wait()
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	_, _ = writer.Write(append(body, '\n'))
}

func TestBlockedStreamsDoNotExhaustAServer(t *testing.T) {
	for name, fields := range map[string]string{"invalid": invalidFields, "valid": validFields} {
		t.Run(name, func(t *testing.T) {
			server := startHTTP2Server(t, echoBody)
			initialCount := runtime.NumGoroutine()
			flood := server.sendFrom(1, encodeStreams(t, fields, floodStreamCount, 0))
			require.Eventually(t, func() bool {
				return server.listener.streamPool.GetUsage() > minStreamPoolBytes-streamBytes
			}, ReadTimeout/2, time.Millisecond)
			time.Sleep(minIdleUnit)
			require.Less(t, runtime.NumGoroutine()-initialCount, minStreamPoolBytes/streamBytes+20)
			require.NoError(t, server.postConcurrently(t.Context(), newHTTP2Client(t, 2), 50, "another source"))
			requireClosed(t, flood)
			require.Eventually(t, func() bool {
				return server.listener.streamPool.GetUsage() == 0 && runtime.NumGoroutine()-initialCount < 20
			}, ReadTimeout/2, time.Millisecond)
		})
	}
}

// TestStreamErrorsHideNoStreamFromTheMeter precedes each request by a frame that the server rejects without recording its stream ID.
func TestStreamErrorsHideNoStreamFromTheMeter(t *testing.T) {
	const streamCount = 100
	const malformedFields = validFields + "\x00\x01A\x01b" // A field's name must be in lowercase.
	writeRequest := func(framer *http2.Framer, streamID uint32, fields string) error {
		return framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: streamID, BlockFragment: []byte(fields), EndHeaders: true, EndStream: true,
		})
	}
	for name, writeRejected := range map[string]func(*http2.Framer, uint32) error{
		"highest ID": func(framer *http2.Framer, _ uint32) error { return writeRequest(framer, 1<<31-1, malformedFields) },
		"same ID": func(framer *http2.Framer, streamID uint32) error {
			return writeRequest(framer, streamID, malformedFields)
		},
		"zero increment": func(framer *http2.Framer, streamID uint32) error { return framer.WriteWindowUpdate(streamID, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			server := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
			connection := server.sendFrom(1, encodeStreams(t, "", 0, 0))
			framer := http2.NewFramer(connection, connection)
			framer.AllowIllegalWrites = true
			for index := range uint32(streamCount) {
				require.NoError(t, writeRejected(framer, 2*index+1))
				require.NoError(t, writeRequest(framer, 2*index+1, validFields))
			}
			require.NoError(t, framer.WritePing(false, [8]byte{}))
			for resetCount, isAcknowledged := 0, false; resetCount < streamCount || !isAcknowledged; {
				frame, err := framer.ReadFrame()
				require.NoError(t, err)
				isAcknowledged = isAcknowledged || frame.Header().Type == http2.FramePing
				if frame.Header().Type == http2.FrameRSTStream {
					resetCount++
				}
			}
			require.GreaterOrEqual(t, server.listener.streamPool.GetUsage(), int64(streamCount*streamBytes-freeStreamBytes))
		})
	}
}

func TestQueuedControlFramesAreChargedUntilTheyAreWritten(t *testing.T) {
	const frameCount = 5000
	for name, writeFrame := range map[string]func(*http2.Framer) error{
		"ping":           func(framer *http2.Framer) error { return framer.WritePing(false, [8]byte{}) },
		"zero increment": func(framer *http2.Framer) error { return framer.WriteWindowUpdate(1, 0) },
		"empty data":     func(framer *http2.Framer) error { return framer.WriteData(1, false, nil) },
	} {
		accepted := make(chan *Connection, 1)
		server := startServer(t, 8, func(server *http.Server) {
			server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
				accepted <- connection.(*Connection)
				return attachConnection(ctx, connection)
			}
		})
		server.sendFrom(1, "GET")
		plaintext, client := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		meter := &streamMeter{Conn: plaintext, connection: <-accepted}
		var input, output bytes.Buffer
		requests, replies := http2.NewFramer(&input, nil), http2.NewFramer(&output, nil)
		requests.AllowIllegalWrites = true
		for range frameCount {
			require.NoError(t, errors.Join(writeFrame(requests), replies.WritePing(true, [8]byte{})))
		}
		require.True(t, meter.chargeInput(input.Bytes()), name)
		require.EqualValues(t, frameCount*queuedReplyBytes-freeStreamBytes, server.listener.streamPool.GetUsage(), name)
		_, err := meter.Write(output.Bytes())
		require.NoError(t, errors.Join(err, plaintext.Close()))
		require.Zero(t, server.listener.streamPool.GetUsage(), name)
	}
}

func TestUnreadBodiesAreCharged(t *testing.T) {
	const streamCount, bodyBytes = 4, 15 << 10
	server := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) {
		defer ClaimStream(request.Context())()
		<-request.Context().Done()
	})
	preface, frames, _ := strings.Cut(encodeStreams(t, validFields, streamCount, bodyBytes), "\x00\x00\x03\x01")
	connection := server.sendFrom(1, preface)
	for framer := http2.NewFramer(nil, connection); ; {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		if frame.Header().Type == http2.FrameWindowUpdate {
			break
		}
	}
	_, err := io.WriteString(connection, "\x00\x00\x03\x01"+frames)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return server.listener.streamPool.GetUsage() == streamCount*bodyBytes-freeStreamBytes
	}, ReadTimeout/2, time.Millisecond)
}

func TestClaimedStreamsCanExceedThePool(t *testing.T) {
	var arrivedCount atomic.Int64
	allArrived := make(chan struct{})
	server := startHTTP2Server(t, func(writer http.ResponseWriter, request *http.Request) {
		defer ClaimStream(request.Context())()
		echoBody(writer, request)
		if arrivedCount.Add(1) == floodStreamCount {
			close(allArrived)
		}
		select {
		case <-allArrived:
		case <-request.Context().Done():
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 4*ReadTimeout)
	defer cancel()
	require.NoError(t, server.postConcurrently(ctx, newHTTP2Client(t, 1), floodStreamCount, strings.Repeat("x", 8<<10)))
	require.Eventually(t, func() bool { return server.listener.streamPool.GetUsage() == 0 }, ReadTimeout/2, time.Millisecond)
}

func TestHandlersThatOutlastTheirStreamsStopNewOnes(t *testing.T) {
	const groupSize = 100
	mayReturn := make(chan struct{})
	server := startHTTP2Server(t, func(http.ResponseWriter, *http.Request) { <-mayReturn })
	defer close(mayReturn)
	connection := server.sendFrom(1, encodeStreams(t, "", 0, 0))
	framer, count, limit := http2.NewFramer(connection, nil), &server.listener.handlerCount, server.listener.computeHandlerLimit()
	for first := int64(0); first < limit+3*groupSize; first += groupSize {
		for index := range int64(groupSize) {
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{
				StreamID: uint32(2*(first+index) + 1), BlockFragment: []byte(validFields), EndHeaders: true, EndStream: true,
			}))
		}
		require.Eventually(t, func() bool { return count.Load() >= min(first+groupSize, limit) }, ReadTimeout/2, time.Millisecond)
		for index := range int64(groupSize) {
			require.NoError(t, framer.WriteRSTStream(uint32(2*(first+index)+1), http2.ErrCodeCancel))
		}
	}
	require.Never(t, func() bool { return count.Load() > limit+groupSize }, 20*fullPollInterval, fullPollInterval)
}

func TestConnectionWaitsBeforeItClosesAnotherOfItsSource(t *testing.T) {
	const fullStreamCount = (minStreamPoolBytes + freeStreamBytes) / streamBytes
	server := startHTTP2Server(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	older := server.sendFrom(1, encodeStreams(t, validFields, fullStreamCount, 0))
	require.Eventually(t, func() bool {
		return server.listener.streamPool.GetUsage() > minStreamPoolBytes-streamBytes
	}, ReadTimeout/2, time.Millisecond)
	time.Sleep(2 * minIdleUnit)
	start := time.Now()
	server.sendFrom(1, encodeStreams(t, validFields, 10, 0))
	requireClosed(t, older)
	require.GreaterOrEqual(t, time.Since(start), streamWaitTimeout)
}

func TestScannerFindsFramesInAnyDivision(t *testing.T) {
	type visit struct {
		streamID, length, windowIncrement uint32
	}
	rapid.Check(t, func(t *rapid.T) {
		var input bytes.Buffer
		var expected, actual []visit
		framer := http2.NewFramer(&input, nil)
		for _, size := range rapid.SliceOf(rapid.Uint32Range(0, 20)).Draw(t, "sizes") {
			if size%2 == 1 {
				require.NoError(t, framer.WriteWindowUpdate(0, size))
				expected = append(expected, visit{0, frameValueBytes, size})
			} else {
				require.NoError(t, framer.WriteData(size+1, false, make([]byte, size)))
				expected = append(expected, visit{size + 1, size, 0})
			}
		}
		var scanner frameScanner
		for chunk := range slices.Chunk(input.Bytes(), rapid.IntRange(1, 40).Draw(t, "chunk bytes")) {
			scanner.scanFrames(chunk, func(frame http2.FrameHeader, windowIncrement uint32) {
				if frame.Type != http2.FrameWindowUpdate {
					windowIncrement = 0
				}
				actual = append(actual, visit{frame.StreamID, frame.Length, windowIncrement})
			})
		}
		require.Equal(t, expected, actual)
	})
}
