package service

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// laneTimeout bounds the queueing delay of a lane. The request budgets bound the length of its queue.
	laneTimeout = 3 * time.Second
	// congestedVerifyDelay is the queueing delay of signature checks at which reads are shed.
	congestedVerifyDelay = 250 * time.Millisecond
)

var errLaneBusy = errors.New("the gateway has no capacity for this request now")

// lane bounds the concurrency of one kind of work.
type lane struct {
	slots      *semaphore.Weighted
	isShedding func() bool // While it holds, work is refused instead of queued.
}

func newLane(width int, isShedding func() bool) *lane {
	return &lane{slots: semaphore.NewWeighted(int64(width)), isShedding: isShedding}
}

// runWork calls work, which must not wait for a client, when a slot is free.
func (l *lane) runWork(ctx context.Context, work func() error) error {
	if !l.slots.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(ctx, laneTimeout)
		defer cancel()
		if l.isShedding() || l.slots.Acquire(ctx, 1) != nil {
			return errLaneBusy
		}
	}
	defer l.slots.Release(1)
	return work()
}

// isCongested reports whether transactions are waiting for CPU time.
func (s *Service) isCongested() bool {
	return s.config.Follower.GetPoolStats().VerifyDelay > congestedVerifyDelay
}
