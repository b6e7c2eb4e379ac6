//go:build unix

package service

import (
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/waiting"
)

const (
	backlogCount = 12000
	updateCost   = 100 * time.Microsecond
)

// spendCPUTime and the count of pushed updates are these tests' only clocks, so a starved machine does not fail them.
func spendCPUTime(cost time.Duration) {
	measureCPUTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for startTime := measureCPUTime(); measureCPUTime()-startTime < cost; {
	}
}

// tableBacklog is backlogCount entries that one commit resolves, in a process with one core.
type tableBacklog struct {
	*fixture
	limiter         *httplimit.Limiter
	pushedCount     atomic.Int64
	started, pushed chan struct{}
}

func (b *tableBacklog) PushUpdate(waiting.Update) {
	switch spendCPUTime(updateCost); b.pushedCount.Add(1) {
	case 1:
		close(b.started)
	case backlogCount:
		close(b.pushed)
	}
}

func newTableBacklog(t *testing.T) *tableBacklog {
	limiter, err := httplimit.New(httplimit.Config{CoreCount: 1, WriteRefusal: func(http.ResponseWriter, *http.Request, *api.Refusal) {}})
	require.NoError(t, err)
	b := &tableBacklog{fixture: newFixture(t), limiter: limiter, started: make(chan struct{}), pushed: make(chan struct{})}
	table := waiting.New(waiting.Config{
		Follower: b.service.config.Follower, Submissions: b.service.submissions, CapacityBytes: 64 << 20, CoreCount: 1,
	})
	client, request := &httplimit.Client{}, &single.TransferRequest{Transaction: b.signTransfer(1, 1).Bytes()}
	for range backlogCount {
		entry := &waiting.Entry{}
		entry.Lock()
		entry.Open(table, client, b)
		entry.StartTransfer(client, request)
		entry.Unlock()
	}
	b.runOnLoop(func(time.Time) {})
	previousCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() {
		runtime.GOMAXPROCS(previousCount)
		table.Close()
		require.NoError(t, limiter.Close())
	})
	return b
}

func TestBacklogOfTheTableDelaysNoNewPhone(t *testing.T) {
	b := newTableBacklog(t)
	// The collector and preemption reorder the run queue, so single waits can be longer.
	measureMedianWait := func(wait func()) time.Duration {
		waits := make([]time.Duration, 11)
		for index := range waits {
			startCount := b.pushedCount.Load()
			wait()
			waits[index] = time.Duration(b.pushedCount.Load()-startCount) * updateCost
		}
		slices.Sort(waits)
		return waits[len(waits)/2]
	}
	b.commitBatches(1)
	<-b.started
	require.LessOrEqual(t, measureMedianWait(runtime.Gosched), 8*time.Millisecond, "of a runnable goroutine")
	// The runtime polls the network every 10 ms while no processor is idle.
	require.LessOrEqual(t, measureMedianWait(func() { b.limiter.WaitForIdleProcessor(b.ctx, 0) }), 20*time.Millisecond, "of an admission")
	require.Less(t, b.pushedCount.Load(), int64(backlogCount), "the backlog must outlast the measurements")
	<-b.pushed
}

func TestBacklogOfTheTableKeepsTwoThirdsOfTheCoreBesideHandshakes(t *testing.T) {
	const connectionCount, phoneCost = 2000, 800 * time.Microsecond // The latter is the limiter's estimate.
	b := newTableBacklog(t)
	var servedCount atomic.Int64
	server := b.limiter.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		spendCPUTime(phoneCost)
		servedCount.Add(1)
	}))
	defer server.Close()
	listener, err := new(net.ListenConfig).Listen(b.ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { <-b.started; _ = server.Serve(b.limiter.NewListener(listener, connectionCount)) }() // It ends with Close.
	for range connectionCount {
		connection, err := new(net.Dialer).DialContext(b.ctx, "tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n")
		require.NoError(t, err)
	}
	b.commitBatches(1)
	<-b.pushed
	handshakeTime := time.Duration(servedCount.Load()) * phoneCost
	require.Positive(t, handshakeTime)
	require.LessOrEqual(t, handshakeTime, backlogCount*updateCost/2)
}
