package fairshare

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/tidwall/btree"
)

const (
	maxTrackedSources = 1 << 16
	// earnedBurstDivisor gives an earned source about one turn more than the burst.
	earnedBurstDivisor = 16
)

// Queue grants a fixed number of slots by fair queueing: a free slot goes to the waiting source that has been
// charged least. A source that uses less than an equal share therefore waits only for the next free slot.
type Queue struct {
	burst time.Duration

	mutex         sync.Mutex
	freeSlotCount int
	virtualTime   time.Duration // The charge of the sources that use their whole share.
	flows         *simplelru.LRU[Source, *flow]
	waitingFlows  *btree.BTreeG[*flow]
	nextFlowID    uint64
}

// flow is the state of one source in a Queue.
type flow struct {
	id      uint64
	charge  time.Duration
	waiters list.List // Holds channels, which are closed to grant a slot.
}

// NewQueue returns a queue with slotCount free slots. A source saves at most burst of its unused share.
func NewQueue(slotCount int, burst time.Duration) *Queue {
	flows, _ := simplelru.NewLRU[Source, *flow](maxTrackedSources, nil) // It fails only for a size below 1.
	isEarlier := func(a, b *flow) bool { return cmp.Or(cmp.Compare(a.charge, b.charge), cmp.Compare(a.id, b.id)) < 0 }
	return &Queue{
		burst: burst, freeSlotCount: slotCount, flows: flows, virtualTime: 2 * burst,
		waitingFlows: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true}),
	}
}

// RunInTurn calls work in a slot, and charges source the cost that work returns. If ctx ends before a slot is
// granted, it returns the cause. A free slot is granted even if ctx has ended.
func (q *Queue) RunInTurn(ctx context.Context, source Source, work func() (cost time.Duration)) error {
	current, err := q.acquireSlot(ctx, source)
	if err != nil {
		return err
	}
	var cost time.Duration
	defer func() { q.releaseSlot(current, cost) }()
	cost = work()
	return nil
}

func (q *Queue) acquireSlot(ctx context.Context, source Source) (*flow, error) {
	// A goroutine assists the garbage collector at its first allocation, which must not happen while it holds the mutex.
	granted := make(chan struct{})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	current, isKnown := q.flows.Get(source)
	if !isKnown {
		q.nextFlowID++
		current = &flow{id: q.nextFlowID}
		q.flows.Add(source, current)
	}
	if current.waiters.Len() == 0 {
		savings := q.burst
		if source.IsEarned {
			savings += q.burst / earnedBurstDivisor
		}
		current.charge = max(current.charge, q.virtualTime-savings)
	}
	if q.freeSlotCount > 0 {
		q.freeSlotCount--
		return current, nil
	}
	waiter := current.waiters.PushBack(granted)
	q.waitingFlows.Set(current)
	q.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	select {
	case <-granted:
		return current, nil
	default:
		q.removeWaiter(current, waiter)
		return nil, context.Cause(ctx)
	}
}

func (q *Queue) releaseSlot(current *flow, cost time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isWaiting := q.waitingFlows.Delete(current)
	// Advancing by half an equal share lets busy sources catch up, and keeps a stream of new sources from starving them.
	q.virtualTime += cost / time.Duration(2*(q.waitingFlows.Len()+1))
	if current.charge += cost; isWaiting {
		q.waitingFlows.Set(current)
	}
	if next, exists := q.waitingFlows.Min(); exists {
		// Only the least charge counts. A source with a long turn in another slot is far ahead of the rest.
		q.virtualTime = max(q.virtualTime, next.charge)
		close(q.removeWaiter(next, next.waiters.Front()))
	} else {
		q.freeSlotCount++
		// Use of capacity that no other source requested does not count in the next contention.
		q.virtualTime = max(q.virtualTime, current.charge) + q.burst
	}
}

func (q *Queue) removeWaiter(owner *flow, waiter *list.Element) chan struct{} {
	granted := owner.waiters.Remove(waiter).(chan struct{})
	if owner.waiters.Len() == 0 {
		q.waitingFlows.Delete(owner)
	}
	return granted
}
