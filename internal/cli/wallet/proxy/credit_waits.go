package proxy

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	// creditOverdueDelay is the time within which a running shard certifies a credit.
	creditOverdueDelay = 3 * time.Second
	// maxOverdueCredits bounds the requests that wait for stalled shards, so that they leave slots for others.
	maxOverdueCredits = maxConcurrentRequests / 4
)

var errTooManyCreditWaits = errors.New("too many requests wait for the recipient's shard")

// creditWaits counts the requests whose credit is overdue.
type creditWaits struct {
	mutex        sync.Mutex
	totalCount   int
	countByShard map[protocol.ShardID]int
}

// addWaits reports false, and changes nothing, if the total would exceed maxOverdueCredits.
func (w *creditWaits) addWaits(destination protocol.ShardID, count int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.totalCount+count > maxOverdueCredits {
		return false
	}
	if w.countByShard == nil {
		w.countByShard = map[protocol.ShardID]int{}
	}
	w.totalCount += count
	w.countByShard[destination] += count
	return true
}

func (w *creditWaits) isSaturated(destination protocol.ShardID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.totalCount == maxOverdueCredits && w.countByShard[destination] > 0
}

// limitWait returns a context that ends with ctx, or after the debit if the request may not wait for its credit. ctx must end.
func (w *creditWaits) limitWait(ctx context.Context) (_ context.Context, onDebited func(client.Result)) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, func(debit client.Result) {
		destination := debit.Receipt.Counterparty.Shard
		if w.isSaturated(destination) {
			cancel(errTooManyCreditWaits)
			return
		}
		timer := time.AfterFunc(creditOverdueDelay, func() {
			if w.addWaits(destination, 1) {
				context.AfterFunc(ctx, func() { w.addWaits(destination, -1) })
			} else {
				cancel(errTooManyCreditWaits)
			}
		})
		context.AfterFunc(ctx, func() { timer.Stop() })
	}
}
