package service

import (
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	// queueTimeout bounds the queueing delay of a queue. The request budgets bound the length of its queue.
	queueTimeout = 3 * time.Second
	// queueBurst is the work for which a source that has been quiet precedes the busy ones.
	queueBurst = 10 * time.Millisecond
	// maxTurnCharge is far below queueBurst, because a turn that was descheduled would otherwise keep its source behind every
	// busy one for seconds.
	maxTurnCharge = time.Millisecond
	// congestedVerifyDelay is the queueing delay of signature checks at which reads are shed.
	congestedVerifyDelay = 250 * time.Millisecond
)

var errQueueBusy = errors.New("the gateway has no capacity for this request now")

// workQueue bounds the concurrency of one kind of work, and shares its time equally between the sources that wait.
type workQueue struct {
	slots      *fairshare.Queue
	isShedding func() bool // While it holds, work is refused instead of queued.
	maxCharge  time.Duration
}

func newWorkQueue(width int, isShedding func() bool) *workQueue {
	return &workQueue{slots: fairshare.NewQueue(width, queueBurst), isShedding: isShedding, maxCharge: maxTurnCharge}
}

// runWork calls work, which must not wait for a client, in the turn of the request of ctx.
func (l *workQueue) runWork(ctx context.Context, work func() error) error {
	return l.runTurn(ctx, httplimit.GetClient(ctx).SelectSource(), work)
}

func (l *workQueue) runTurn(ctx context.Context, source fairshare.Source, work func() error) (err error) {
	timeout := queueTimeout
	if l.isShedding() {
		timeout = 0
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if l.slots.RunInTurn(ctx, source, func() time.Duration {
		startedAt := time.Now()
		err = work()
		return min(time.Since(startedAt), l.maxCharge)
	}) != nil {
		return errQueueBusy
	}
	return err
}

// isCongested reports whether transactions are waiting for CPU time.
func (s *Service) isCongested() bool {
	return s.config.Follower.GetPoolStats().VerifyDelay > congestedVerifyDelay
}
