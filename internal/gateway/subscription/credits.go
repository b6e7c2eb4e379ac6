package subscription

import (
	"errors"
	"slices"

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

func (c *Credit) getEntry() channelEntry { return channelEntry{uint64(c.Source), c.OutboxIndex} }

type creditWaiter struct {
	Waiter
	id *protocol.Hash
}

// CreditWatcher holds the requests that wait for credits. It is used on the loop.
type CreditWatcher struct {
	publisher *Publisher
	waiters   map[channelEntry][]creditWaiter
}

// NewCreditWatcher returns a watcher that stages its outcomes in publisher.
func NewCreditWatcher(publisher *Publisher) *CreditWatcher {
	return &CreditWatcher{publisher: publisher, waiters: map[channelEntry][]creditWaiter{}}
}

// Watch waits for credits, whose sources must index channels, the current channel table.
func (w *CreditWatcher) Watch(target *Subscription, credits []Credit, channels []protocol.Channel) {
	for index := range credits {
		credit, waiter := &credits[index], Waiter{target, uint32(index)}
		if credit.OutboxIndex < channels[credit.Source].Inbox.Size {
			w.publisher.Stage(waiter, Outcome{Err: ErrAlreadyCredited})
		} else {
			w.waiters[credit.getEntry()] = append(w.waiters[credit.getEntry()], creditWaiter{waiter, &credit.TransactionID})
		}
	}
}

// Forget removes the closed waiters for credits.
func (w *CreditWatcher) Forget(credits []Credit) {
	for index := range credits {
		entry := credits[index].getEntry()
		if remaining := slices.DeleteFunc(w.waiters[entry], creditWaiter.IsClosed); len(remaining) > 0 {
			w.waiters[entry] = remaining
		} else {
			delete(w.waiters, entry)
		}
	}
}

// ResolveReceipt answers the waiters for the cross-shard credit at receiptIndex of block.
func (w *CreditWatcher) ResolveReceipt(block *Block, receiptIndex int) {
	receipt := &block.Receipts[receiptIndex]
	entry := channelEntry{uint64(receipt.Counterparty.Shard), receipt.OutboxIndex}
	for _, waiter := range w.waiters[entry] {
		if *waiter.id == receipt.TransactionID {
			w.publisher.Stage(waiter.Waiter, Outcome{Block: block, ReceiptIndex: uint32(receiptIndex)})
		} else {
			w.publisher.Stage(waiter.Waiter, Outcome{Err: ErrOtherTransfer})
		}
	}
	delete(w.waiters, entry)
}

// ResolveSkipped answers the waiters for entries that were credited in blocks that a snapshot skipped.
func (w *CreditWatcher) ResolveSkipped(channels []protocol.Channel) {
	for entry, waiters := range w.waiters {
		if entry.outboxIndex < channels[entry.source].Inbox.Size {
			for _, waiter := range waiters {
				w.publisher.Stage(waiter.Waiter, Outcome{Err: ErrAlreadyCredited})
			}
			delete(w.waiters, entry)
		}
	}
}
