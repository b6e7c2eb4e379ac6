package adversary

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

const (
	// silentConnectionCount is what all colluding nodes together keep open to each member.
	silentConnectionCount = 600
	// maxDialsPerCall bounds how fast a connection that the member has closed is replaced.
	maxDialsPerCall = 2
	holdDuration    = 5 * time.Second
)

// connectionHolder opens silent connections, only to the peer ports of its own run's validators.
type connectionHolder struct {
	ctx        context.Context
	plan       *Plan
	openCounts map[peer.ID]*atomic.Int64
}

func newConnectionHolder(ctx context.Context, plan *Plan) *connectionHolder {
	holder := &connectionHolder{ctx: ctx, plan: plan, openCounts: map[peer.ID]*atomic.Int64{}}
	for member := range plan.Addresses {
		holder.openCounts[member] = new(atomic.Int64)
	}
	return holder
}

func (h *connectionHolder) holdConnections(member peer.ID) {
	openCount := h.openCounts[member]
	if openCount == nil {
		return
	}
	for range min(maxDialsPerCall, int64(silentConnectionCount/len(h.plan.ColludingNodes))-openCount.Load()) {
		openCount.Add(1)
		go func() {
			defer openCount.Add(-1)
			h.holdConnection(h.plan.Addresses[member])
		}()
	}
}

// holdConnection returns when the member closes the connection, or after holdDuration.
func (h *connectionHolder) holdConnection(address string) {
	ctx, cancel := context.WithTimeout(h.ctx, holdDuration)
	defer cancel()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	_, _ = io.Copy(io.Discard, connection) // Either way of ending is expected.
}
