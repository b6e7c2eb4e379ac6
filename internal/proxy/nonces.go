package proxy

import (
	"context"
	"sync"
)

// nonceBatch is the requests that share one reservation.
type nonceBatch struct {
	count, first uint64
	err          error
	done         chan struct{}
}

// nonceBatcher reserves the nonces of concurrent requests together, since a durable reservation syncs a
// file. It reserves none in advance: every unused nonce enlarges the account's state.
type nonceBatcher struct {
	reserveNonces func(ctx context.Context, count uint64) (first uint64, err error)
	reserveMutex  sync.Mutex // Held during a reservation, while the next batch fills.
	batchMutex    sync.Mutex
	openBatch     *nonceBatch
}

// reserveNonce fails for a whole batch if the context of its first request ends.
func (b *nonceBatcher) reserveNonce(ctx context.Context) (uint64, error) {
	b.batchMutex.Lock()
	if b.openBatch == nil {
		b.openBatch = &nonceBatch{done: make(chan struct{})}
	}
	batch, offset := b.openBatch, b.openBatch.count
	batch.count++
	b.batchMutex.Unlock()
	if offset == 0 {
		b.reserveMutex.Lock()
		b.batchMutex.Lock()
		b.openBatch = nil
		b.batchMutex.Unlock()
		batch.first, batch.err = b.reserveNonces(ctx, batch.count)
		b.reserveMutex.Unlock()
		close(batch.done)
	}
	<-batch.done
	return batch.first + offset, batch.err
}
