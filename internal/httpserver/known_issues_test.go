//go:build external

package httpserver

import (
	"encoding/binary"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueInvalidStreamsExhaustAGateway(t *testing.T) {
	const (
		streamCount = 2000
		preface     = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
		emptyWindow = "\x00\x00\x06\x04\x00\x00\x00\x00\x00" + "\x00\x04\x00\x00\x00\x00" // SETTINGS_INITIAL_WINDOW_SIZE is 0.
		fields      = "\x82\x86\x84\x00\x02te\x04gzip"                                    // GET / with a field that HTTP/2 forbids.
	)
	server := startServer(t, 4, func(server *http.Server) {
		server.HTTP2, server.Protocols = &http.HTTP2Config{MaxConcurrentStreams: 2 * streamCount}, new(http.Protocols)
		server.Protocols.SetUnencryptedHTTP2(true)
	})
	input := []byte(preface + emptyWindow)
	for index := range uint32(streamCount) {
		input = append(binary.BigEndian.AppendUint32(append(input, 0, 0, byte(len(fields)), 1, 5), 2*index+1), fields...)
	}
	server.sendFrom(1, string(input))
	time.Sleep(WriteTimeout + 2*time.Second)
	assert.Less(knownissue.ExpectFailure(t), runtime.NumGoroutine(), streamCount/2, "goroutines that no handler has charged")
}
