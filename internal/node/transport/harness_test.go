package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	testTimeout      = 20 * time.Second
	testPollInterval = 5 * time.Millisecond
)

type receivedMessage struct {
	from    peer.ID
	topic   peer.Topic
	payload string
}

// testNode is a transport on a loopback port that records its messages and its log.
type testNode struct {
	*Transport
	received chan receivedMessage

	logMutex sync.Mutex
	log      strings.Builder
}

func startNode(t *testing.T, keyIndex byte, options ...func(*Config)) *testNode {
	node := &testNode{received: make(chan receivedMessage, 4096)}
	config := Config{
		Key: protocol.NewPrivateKey([32]byte{keyIndex}), ListenAddress: "127.0.0.1:0", Registerer: prometheus.NewRegistry(),
		Logger: slog.New(slog.NewTextHandler(node, nil)),
		Deliver: func(_ context.Context, from peer.ID, topic peer.Topic, payload []byte) error {
			node.received <- receivedMessage{from, topic, string(payload)}
			return nil
		},
	}
	for _, option := range options {
		option(&config)
	}
	var err error
	node.Transport, err = Listen(config)
	require.NoError(t, err)
	node.Start()
	t.Cleanup(node.Close)
	return node
}

// startPair returns two nodes that know each other, of which only the dialer has the other's address.
func startPair(t *testing.T, options ...func(*Config)) (dialer, acceptor *testNode) {
	dialer, acceptor = startNode(t, 1, options...), startNode(t, 2, options...)
	dialer.routeTo(acceptor)
	acceptor.admitPeer(dialer)
	return dialer, acceptor
}

func (n *testNode) Write(line []byte) (int, error) {
	n.logMutex.Lock()
	defer n.logMutex.Unlock()
	return n.log.Write(line)
}

func (n *testNode) routeTo(other *testNode) {
	n.SetRoutes(peer.Routes{other.self: {Addresses: []string{other.GetAddress()}, IsKnown: true}})
}

func (n *testNode) admitPeer(other *testNode) { n.SetRoutes(peer.Routes{other.self: {IsKnown: true}}) }

func (n *testNode) sendText(to *testNode, topic peer.Topic, text string) {
	n.Send(to.self, topic, []byte(text))
}

func (n *testNode) receiveMessage(t *testing.T) receivedMessage {
	t.Helper()
	select {
	case message := <-n.received:
		return message
	case <-time.After(testTimeout):
		require.FailNow(t, "no message arrived")
		return receivedMessage{}
	}
}

func (n *testNode) countLinks() (linkCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, target := range n.channels {
		linkCount += len(target.links)
	}
	return linkCount
}

func (n *testNode) waitForLinks(t *testing.T, expectedCount int) {
	t.Helper()
	require.Eventually(t, func() bool { return n.countLinks() == expectedCount }, testTimeout, testPollInterval)
}

func (n *testNode) waitForLog(t *testing.T, expected string) {
	t.Helper()
	require.Eventually(t, func() bool {
		n.logMutex.Lock()
		defer n.logMutex.Unlock()
		return strings.Contains(n.log.String(), expected)
	}, testTimeout, testPollInterval, "expected a log line with %q", expected)
}

// dialRaw opens a connection with the certificate of n that no transport reads or writes.
func (n *testNode) dialRaw(t *testing.T, to *testNode, linkClass class) net.Conn {
	dialer := tls.Dialer{Config: newTLSConfig(n.certificate, n.protocols[linkClass:][:1])}
	connection, err := dialer.DialContext(t.Context(), "tcp", to.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}
