package subscription

import (
	"errors"

	"github.com/nalora/nalora/protocol"
)

// Errors in the outcome of a credit watch.
var (
	// ErrAlreadyCredited means that the cursor has passed the entry, so its receipt is in an earlier block.
	ErrAlreadyCredited = errors.New("channel entry is already credited")
	ErrOtherTransfer   = errors.New("channel entry belongs to another transaction ID")
)

// Credit names an entry of a channel to this shard.
type Credit struct {
	Source        protocol.ShardID
	OutboxIndex   uint64
	TransactionID protocol.Hash
}

type channelEntry struct {
	source, outboxIndex uint64
}

func (e channelEntry) isCredited(channels []protocol.Channel) bool {
	return e.outboxIndex < channels[e.source].Inbox.Size
}

func (c *Credit) getEntry() channelEntry { return channelEntry{uint64(c.Source), c.OutboxIndex} }

// creditWaiter is a node of the doubly linked list of one entry's waiters. Removal takes constant time,
// however many requests name that entry.
type creditWaiter struct {
	Waiter
	credit         *Credit
	previous, next *creditWaiter
	isLinked       bool
}

// CreditWatch is the credits of one request.
type CreditWatch struct {
	waiters []creditWaiter
}

// NewCreditWatch returns a watch whose outcomes go to target. It may be called off the loop.
func NewCreditWatch(target *Subscription, credits []Credit) *CreditWatch {
	watch := &CreditWatch{waiters: make([]creditWaiter, len(credits))}
	for index := range credits {
		watch.waiters[index] = creditWaiter{Waiter: Waiter{target, uint32(index)}, credit: &credits[index]}
	}
	return watch
}

// CreditWatcher holds the requests that wait for credits. It is used on the loop.
type CreditWatcher struct {
	publisher *Publisher
	heads     map[channelEntry]*creditWaiter
}

// NewCreditWatcher returns a watcher that stages its outcomes in publisher.
func NewCreditWatcher(publisher *Publisher) *CreditWatcher {
	return &CreditWatcher{publisher: publisher, heads: map[channelEntry]*creditWaiter{}}
}

// AddWatch waits for the credits of watch, whose sources must index channels, the current channel table.
func (w *CreditWatcher) AddWatch(watch *CreditWatch, channels []protocol.Channel) {
	for index := range watch.waiters {
		waiter := &watch.waiters[index]
		entry := waiter.credit.getEntry()
		if entry.isCredited(channels) {
			w.publisher.Stage(waiter.Waiter, Outcome{Err: ErrAlreadyCredited})
			continue
		}
		waiter.next = w.heads[entry]
		if waiter.next != nil {
			waiter.next.previous = waiter
		}
		w.heads[entry], waiter.isLinked = waiter, true
	}
}

// RemoveWatch ends the waits of watch that have no outcome yet.
func (w *CreditWatcher) RemoveWatch(watch *CreditWatch) {
	for index := range watch.waiters {
		if waiter := &watch.waiters[index]; waiter.isLinked {
			w.unlinkWaiter(waiter)
		}
	}
}

func (w *CreditWatcher) unlinkWaiter(waiter *creditWaiter) {
	if waiter.next != nil {
		waiter.next.previous = waiter.previous
	}
	switch {
	case waiter.previous != nil:
		waiter.previous.next = waiter.next
	case waiter.next != nil:
		w.heads[waiter.credit.getEntry()] = waiter.next
	default:
		delete(w.heads, waiter.credit.getEntry())
	}
	waiter.previous, waiter.next, waiter.isLinked = nil, nil, false
}

// resolveEntry gives each waiter of entry the result of getOutcome for its credit.
func (w *CreditWatcher) resolveEntry(entry channelEntry, getOutcome func(*Credit) Outcome) {
	for waiter := w.heads[entry]; waiter != nil; {
		next := waiter.next
		w.publisher.Stage(waiter.Waiter, getOutcome(waiter.credit))
		w.unlinkWaiter(waiter)
		waiter = next
	}
}

// ResolveReceipt resolves the waiters for the cross-shard credit at receiptIndex of block.
func (w *CreditWatcher) ResolveReceipt(block *Block, receiptIndex int) {
	receipt := &block.Receipts[receiptIndex]
	w.resolveEntry(channelEntry{uint64(receipt.Counterparty.Shard), receipt.OutboxIndex}, func(credit *Credit) Outcome {
		if credit.TransactionID != receipt.TransactionID {
			return Outcome{Err: ErrOtherTransfer}
		}
		return Outcome{Block: block, ReceiptIndex: uint32(receiptIndex)}
	})
}

// ResolveSkipped resolves the waiters for entries that were credited in blocks that a snapshot skipped.
func (w *CreditWatcher) ResolveSkipped(channels []protocol.Channel) {
	for entry := range w.heads {
		if entry.isCredited(channels) {
			w.resolveEntry(entry, func(*Credit) Outcome { return Outcome{Err: ErrAlreadyCredited} })
		}
	}
}
