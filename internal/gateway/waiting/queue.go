package waiting

import (
	"runtime"
	"sync"
)

// workerTurn is the number of updates after which a worker lets the event loop and the receivers run.
const workerTurn = 64

// resultsPerWorker is the backlog that wakes one more worker. All cores would send a block's results within a few milliseconds, and
// overflow the queue of the network interface, which the batches share.
const resultsPerWorker = 4 * workerTurn

// readyQueue holds the entries that have something to push. An entry is in it at most once per outcome, so the table bounds it.
type readyQueue struct {
	mutex   sync.Mutex
	changed sync.Cond
	// Notices go first, because they are short and a client cannot verify its result without them.
	notices, results []*Entry
	isClosed         bool
}

func newReadyQueue() *readyQueue {
	q := &readyQueue{}
	q.changed.L = &q.mutex
	return q
}

func (q *readyQueue) pushResult(ready *Entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.results = append(q.results, ready); len(q.results)%resultsPerWorker == 1 {
		q.changed.Signal()
	}
}

func (q *readyQueue) pushNotices(watches []*Entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.notices = append(q.notices, watches...)
	q.changed.Broadcast()
}

// takeTurn waits for entries, and appends up to workerTurn of them to turn. It appends none after close.
func (q *readyQueue) takeTurn(turn []*Entry) []*Entry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.notices)+len(q.results) == 0 && !q.isClosed {
		q.changed.Wait()
	}
	source := &q.results
	if q.isClosed {
		return turn
	} else if len(q.notices) > 0 {
		source = &q.notices
	}
	count := min(len(*source), workerTurn)
	turn = append(turn, (*source)[:count]...)
	clear((*source)[:count])
	*source = (*source)[count:]
	return turn
}

func (q *readyQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.changed.Broadcast()
}

func (t *Table) runWorker() {
	for turn := t.queue.takeTurn(nil); len(turn) > 0; turn = t.queue.takeTurn(turn[:0]) {
		for _, ready := range turn {
			ready.advance()
		}
		if clear(turn); len(turn) == workerTurn {
			runtime.Gosched()
		}
	}
}
