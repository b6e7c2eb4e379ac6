package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nalora/nalora/client"
)

// maxRouteToFreeRatio bounds the connections of one route by those that are free, so a route that holds few always gets one.
const maxRouteToFreeRatio = 4

// hostLimitErrors are the failures of a dial that lacks a file descriptor, or a local TCP or UDP port.
var hostLimitErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL, syscall.EADDRINUSE, syscall.EAGAIN}

// route is a source shard and a destination shard.
type route struct{ source, destination int }

// connectionBudget shares the process's file descriptors between the phones' routes, so that those which wait for one shard
// cannot take all. It queues nothing: a dial beyond the budget fails as it would in the kernel.
// It has no mutex, whose every handover would wait for the run queue of a busy process.
type connectionBudget struct {
	freeCount  atomic.Int64
	openCounts sync.Map // An *atomic.Int64 by route.
}

func newConnectionBudget(limit int) *connectionBudget {
	budget := &connectionBudget{}
	budget.freeCount.Store(int64(limit))
	return budget
}

// addOpen returns the new counts of path and of the free connections.
func (b *connectionBudget) addOpen(path route, change int64) (openCount, freeCount int64) {
	counter, isKnown := b.openCounts.Load(path)
	if !isKnown {
		counter, _ = b.openCounts.LoadOrStore(path, new(atomic.Int64))
	}
	return counter.(*atomic.Int64).Add(change), b.freeCount.Add(-change)
}

func (b *connectionBudget) tryAcquire(path route) bool {
	if openCount, freeCount := b.addOpen(path, 1); openCount-1 >= maxRouteToFreeRatio*(freeCount+1) {
		b.release(path)
		return false
	}
	return true
}

func (b *connectionBudget) release(path route) { b.addOpen(path, -1) }

// wrapDialer charges the connections of dial to path. It calls onLimit for each dial that fails for a limit of this process or host.
func (b *connectionBudget) wrapDialer(dial dialFunc, path route, onLimit func()) dialFunc {
	return func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
		if !b.tryAcquire(path) {
			onLimit()
			return nil, fmt.Errorf("the load process needs more connections: %w", syscall.EMFILE)
		}
		release := sync.OnceFunc(func() { b.release(path) })
		connection, err := dial(ctx, gateway, address)
		if err != nil {
			if release(); slices.ContainsFunc(hostLimitErrors, func(limit error) bool { return errors.Is(err, limit) }) {
				onLimit()
			}
			return nil, err
		}
		return &budgetedConnection{connection, release}, nil
	}
}

type budgetedConnection struct {
	net.Conn
	release func()
}

func (c *budgetedConnection) Close() error {
	defer c.release()
	return c.Conn.Close()
}
