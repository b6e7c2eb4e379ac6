package load

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
)

func TestWaitingPhonesLeaveConnectionsForOtherRoutes(t *testing.T) {
	const limit, shardCount = 18_000, 16
	budget, limitCount := newConnectionBudget(limit), 0
	dial := func(path route) (net.Conn, error) {
		dialPipe := func(context.Context, client.Gateway, string) (net.Conn, error) {
			connection, _ := net.Pipe()
			return connection, nil
		}
		return budget.wrapDialer(dialPipe, path, func() { limitCount++ })(t.Context(), client.Gateway{}, "")
	}
	for index := range 2 * limit {
		budget.tryAcquire(route{index % shardCount, 0})
	}
	_, err := dial(route{3, 0})
	require.ErrorIs(t, err, syscall.EMFILE)
	freeCount := int(budget.freeCount.Load())
	for range 2 {
		var connections []net.Conn
		for range 200 {
			connection, err := dial(route{3, 3})
			require.NoError(t, err)
			connections = append(connections, connection)
		}
		for _, connection := range connections {
			require.NoError(t, connection.Close())
			require.NoError(t, connection.Close())
		}
	}
	assert.Equal(t, []int{1, freeCount}, []int{limitCount, int(budget.freeCount.Load())})
}
