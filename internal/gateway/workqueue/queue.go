// Package workqueue keeps each kind of a gateway's work from taking the cores that block execution and admission need.
package workqueue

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
)

// ErrBusy means that the work got no slot in time.
var ErrBusy = errors.New("the gateway has no capacity for this request now")

// Queue bounds the concurrency of one kind of work, and shares its time equally between the sources that wait.
type Queue struct {
	slots      *fairshare.Queue
	isShedding func() bool // While it holds, work is refused instead of queued.
	maxCharge  time.Duration
}

// New returns a queue with width slots. While isShedding holds, work is refused instead of queued.
func New(width int, isShedding func() bool) *Queue {
	return &Queue{slots: fairshare.NewQueue(width, queueBurst), isShedding: isShedding, maxCharge: maxTurnCharge}
}

// RunWork calls work, which must not wait for a client, in the turn of the request of ctx.
func (l *Queue) RunWork(ctx context.Context, work func() error) error {
	return l.runTurn(ctx, httplimit.GetClient(ctx).SelectSource(), work)
}

func (l *Queue) runTurn(ctx context.Context, source fairshare.Source, work func() error) (err error) {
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
		return ErrBusy
	}
	return err
}
