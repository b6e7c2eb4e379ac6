package check

import (
	"runtime"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
)

// serviceMicros is the time per transfer at 25,000 transfers per second, the peak load of the whole network.
const serviceMicros = 1_000_000 / 25_000

// queue holds the waits of one shard. Each slice is sorted by itself.
type queue struct {
	beginMicros, endMicros []int64
	// referenceEndMicros holds when a first-in, first-out server that takes serviceMicros finishes each of beginMicros.
	referenceEndMicros []int64
}

// buildQueues returns the queue of each shard.
func buildQueues(h *history.History) []queue {
	queues, outages := make([]queue, len(h.Shards)), listAllRouteOutages(h)
	for index := range h.Rows {
		visitWaits(h, outages, index, func(wait transferWait) {
			q := &queues[wait.shard]
			q.beginMicros, q.endMicros = append(q.beginMicros, wait.getArrival(h)), append(q.endMicros, wait.EndMicros)
		})
	}
	parallel.RunIndexes(runtime.GOMAXPROCS(0), len(queues), func(shard int) {
		q := &queues[shard]
		slices.Sort(q.beginMicros)
		slices.Sort(q.endMicros)
		var endMicros int64
		for _, beginMicros := range q.beginMicros {
			endMicros = max(endMicros, beginMicros) + serviceMicros
			q.referenceEndMicros = append(q.referenceEndMicros, endMicros)
		}
	})
	return queues
}

// computeDelay returns the service time of the work ahead of a wait that begins at beginMicros. Waits that begin
// together, as after a stall, have no order, so each has all of them ahead. Work counts only if it was unfinished both
// on the shard and on the reference server: neither a high rate that the shard sustains nor a slow shard extends a bound.
func (q *queue) computeDelay(beginMicros int64) time.Duration {
	begunCount, _ := slices.BinarySearch(q.beginMicros, beginMicros+1)
	if begunCount == 0 {
		return 0
	}
	endedCount, _ := slices.BinarySearch(q.endMicros, beginMicros+1)
	delayMicros := min(int64(begunCount-endedCount)*serviceMicros, q.referenceEndMicros[begunCount-1]-beginMicros)
	return time.Duration(max(0, delayMicros)) * time.Microsecond
}
