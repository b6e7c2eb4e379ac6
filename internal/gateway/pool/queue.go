package pool

import "github.com/nalora/nalora/internal/sdk/fairqueue"

// sendQueue holds the entries that wait for a batch. Single ones get every second turn, because a phone that waits behind a backlog
// of batches polls, hedges and opens connections, whereas the client of a batch only sends less. The zero value is empty.
type sendQueue struct {
	singles, others fairqueue.Queue[*poolEntry]
	singleFlow      fairqueue.Flow
	wasSingle       bool // Of the entry that was removed last.
}

// pushEntry takes an entry as single only if its sender has no other, so a busy sender gains nothing by separate requests.
func (q *sendQueue) pushEntry(entry *poolEntry) {
	if entry.isAloneInRequest && entry.sender.slotCount == 1 {
		q.singles.Push(&q.singleFlow, entry)
	} else {
		q.others.Push(&entry.sender.flow, entry)
	}
}

func (q *sendQueue) isEmpty() bool { return q.singles.IsEmpty() && q.others.IsEmpty() }

func (q *sendQueue) countEntries() int { return q.singles.CountItems() + q.others.CountItems() }

func (q *sendQueue) selectNext() *fairqueue.Queue[*poolEntry] {
	if q.singles.IsEmpty() || q.wasSingle && !q.others.IsEmpty() {
		return &q.others
	}
	return &q.singles
}

// peekEntry returns what popEntry would. The queue must not be empty.
func (q *sendQueue) peekEntry() *poolEntry { return q.selectNext().Peek() }

func (q *sendQueue) popEntry() *poolEntry {
	next := q.selectNext()
	q.wasSingle = next == &q.singles
	return next.Pop()
}
