//go:build external

package web_test

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/latency"
)

// forwardThrough returns the URL of a TCP proxy that reaches gatewayURL over link.
func forwardThrough(t *testing.T, link latency.Dialer, gatewayURL string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardConnection := func(near net.Conn) {
		defer near.Close()
		if far, err := link.DialContext(t.Context(), "tcp", strings.TrimPrefix(gatewayURL, "http://")); err == nil {
			go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			_, _ = io.Copy(near, far)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go forwardConnection(near)
		}
	}()
	return "http://" + listener.Addr().String()
}

// delayGateways returns the network of pageURL, as JSON, with round trips of 3 s and a loss of 5% to each gateway.
func delayGateways(t *testing.T, pageURL string) string {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	link := latency.Dialer{Delay: 1500 * time.Millisecond, IsLost: func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return random.Float64() < 0.05
	}}
	response, err := http.Get(pageURL + "network.json")
	require.NoError(t, err)
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var network struct{ Gateways []struct{ URL string } }
	require.NoError(t, json.Unmarshal(encoded, &network))
	require.NotEmpty(t, network.Gateways)
	text := string(encoded)
	for _, gateway := range network.Gateways {
		text = strings.Replace(text, `"`+gateway.URL+`"`, `"`+forwardThrough(t, link, gateway.URL)+`"`, 1)
	}
	return text
}
