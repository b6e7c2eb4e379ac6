package service

import (
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	// laneTimeout bounds the queueing delay of a lane. The request budgets bound the length of its queue.
	laneTimeout = 3 * time.Second
	// laneBurst is the work for which a source that has been quiet precedes the busy ones.
	laneBurst = 10 * time.Millisecond
	// maxTurnCharge is far below laneBurst, because a turn that was descheduled would otherwise keep its source behind every
	// busy one for seconds.
	maxTurnCharge = time.Millisecond
	// congestedVerifyDelay is the queueing delay of signature checks at which reads are shed.
	congestedVerifyDelay = 250 * time.Millisecond
)

var errLaneBusy = errors.New("the gateway has no capacity for this request now")

// lane bounds the concurrency of one kind of work, and shares its time equally between the sources that wait.
type lane struct {
	slots      *fairshare.Queue
	isShedding func() bool // While it holds, work is refused instead of queued.
}

func newLane(width int, isShedding func() bool) *lane {
	return &lane{slots: fairshare.NewQueue(width, laneBurst), isShedding: isShedding}
}

// runWork calls work, which must not wait for a client, in the turn of the request of ctx.
func (l *lane) runWork(ctx context.Context, work func() error) (err error) {
	timeout := laneTimeout
	if l.isShedding() {
		timeout = 0
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if l.slots.RunInTurn(ctx, httplimit.GetClient(ctx).SelectSource(), func() time.Duration {
		startedAt := time.Now()
		err = work()
		return min(time.Since(startedAt), maxTurnCharge)
	}) != nil {
		return errLaneBusy
	}
	return err
}

// isCongested reports whether transactions are waiting for CPU time.
func (s *Service) isCongested() bool {
	return s.config.Follower.GetPoolStats().VerifyDelay > congestedVerifyDelay
}
