// Package waiting is the table in which the single requests of every transport wait: transfers, credits, and watches for the end of a
// stall. An entry has no goroutine. When a commit has an outcome for it, a worker passes an Update to its transport.
package waiting

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
)

// Config holds the dependencies of a Table.
type Config struct {
	Follower    *follower.Follower
	Submissions *submission.Service
	// FindEpochEnd returns the encoded protocol.Chain from epoch to the next, and the hash of the closing header. It returns nil
	// while epoch is open.
	FindEpochEnd func(epoch uint64) (chain []byte, closingHash *protocol.Hash)
	// OnBacklog, if it is set, runs when a stall with many waiting requests ends, at most once a minute.
	OnBacklog     func()
	CapacityBytes int64
	CoreCount     int
	Registerer    prometheus.Registerer
}

// Table is safe for concurrent use.
type Table struct {
	config       Config
	memory       *fairshare.Pool
	queue        *readyQueue
	ctx          context.Context // Ends with Close.
	cancel       context.CancelFunc
	tasks        sync.WaitGroup
	entryCount   atomic.Int64
	backlogCount atomic.Int64 // The entries at the end of the newest stall.
	backlogs     rate.Sometimes

	watchMutex sync.Mutex // It is taken after that of an entry.
	watches    []*Entry   // Those that wait for the end of the stall.
}

// New returns an empty table, which the caller must close.
func New(config Config) *Table {
	t := &Table{
		config: config, memory: fairshare.NewPool(config.CapacityBytes, time.Hour), // No lease of it is idle.
		queue: newReadyQueue(), backlogs: rate.Sometimes{Interval: time.Minute},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "nalora_gateway_waiting_requests", Help: "Single transfers, credits and watches that wait for a block, over any transport.",
	}, func() float64 { return float64(t.entryCount.Load()) })
	for range config.CoreCount {
		t.tasks.Go(t.runWorker)
	}
	t.tasks.Go(t.releaseWatches)
	return t
}

// Close follows the end of all entries, and waits for their lookups.
func (t *Table) Close() {
	t.cancel()
	t.queue.close()
	t.tasks.Wait()
}
