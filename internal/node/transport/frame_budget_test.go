package transport

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
)

func (n *testNode) waitForReservations(t *testing.T, expectedCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		n.frameBudget.mutex.Lock()
		defer n.frameBudget.mutex.Unlock()
		return len(n.frameBudget.reservations) == expectedCount
	}, testTimeout, testPollInterval)
}

func TestUnfinishedLargeFramesAreBoundedAndDelayNoSmallerOne(t *testing.T) {
	const maxFrameCount = maxBudgetedFrameBytes / peer.MaxPayloadBytes
	honest, acceptor := startPair(t)
	routes := peer.Routes{honest.self: {IsKnown: true}}
	var faultyNodes []*testNode
	for index := range byte(maxFrameCount + 2) {
		faultyNodes = append(faultyNodes, startNode(t, 10+index))
		routes[faultyNodes[index].self] = peer.Route{IsKnown: true}
	}
	acceptor.SetRoutes(routes)
	for index, faulty := range faultyNodes {
		connection := faulty.dialRaw(t, acceptor, classBulk)
		_, err := connection.Write(appendFrameHeader(nil, peer.TopicSync, peer.MaxPayloadBytes))
		require.NoError(t, err)
		if index >= maxFrameCount {
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
			_, err = connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		}
		acceptor.waitForReservations(t, min(index+1, maxFrameCount))
	}
	const honestBytes = 4 * maxUnbudgetedFrameBytes
	honest.sendText(acceptor, peer.TopicSync, strings.Repeat("x", honestBytes))
	require.Len(t, acceptor.receiveMessage(t).payload, honestBytes)
	acceptor.waitForReservations(t, maxFrameCount-1)
	acceptor.waitForLinks(t, maxFrameCount)
}
