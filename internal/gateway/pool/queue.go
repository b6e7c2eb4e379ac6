package pool

import "github.com/nalora/nalora/internal/gateway/subscription"

// senderQuantum is the number of transactions that a sender contributes per turn.
const senderQuantum = 8

// senderQueue exists while its sender has entries in the pool.
type senderQueue struct {
	key               [20]byte
	slotCount         int
	verifiedSlotCount int
	newestRequest     *subscription.Subscription // The last one that reserved an entry.
	first, last       *poolEntry                 // The entries that wait for a batch.
	next              *senderQueue               // In the rotation.
}

// fairQueue serves the senders that have waiting entries in round-robin order.
type fairQueue struct {
	senders     map[[20]byte]*senderQueue
	first, last *senderQueue
	servedCount int // The entries that first has contributed in this turn.
}

func newFairQueue() fairQueue { return fairQueue{senders: map[[20]byte]*senderQueue{}} }

func (q *fairQueue) getSender(key [20]byte) *senderQueue {
	sender := q.senders[key]
	if sender == nil {
		sender = &senderQueue{key: key}
		q.senders[key] = sender
	}
	return sender
}

func (q *fairQueue) releaseSender(sender *senderQueue) {
	if sender.slotCount == 0 {
		delete(q.senders, sender.key)
	}
}

func (q *fairQueue) isEmpty() bool { return q.first == nil }

func (q *fairQueue) appendSender(sender *senderQueue) {
	if q.first == nil {
		q.first = sender
	} else {
		q.last.next = sender
	}
	q.last, sender.next = sender, nil
}

func (q *fairQueue) pushEntry(entry *poolEntry) {
	sender := entry.sender
	if sender.first == nil {
		sender.first = entry
		q.appendSender(sender)
	} else {
		sender.last.nextInQueue = entry
	}
	sender.last = entry
}

// popEntry returns the next entry, which may have been removed from the pool. The queue must not be empty.
func (q *fairQueue) popEntry() *poolEntry {
	sender := q.first
	entry := sender.first
	sender.first, entry.nextInQueue = entry.nextInQueue, nil
	q.servedCount++
	if sender.first == nil || q.servedCount == senderQuantum {
		q.first, q.servedCount = sender.next, 0
		if sender.first != nil {
			q.appendSender(sender)
		}
	}
	return entry
}
