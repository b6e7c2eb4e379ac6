package workqueue

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	// timeSlice is the time after which a task yields its slot at its next pause point.
	timeSlice = 50 * time.Millisecond
	// maxLongTasks bounds the memory of the tasks that have outlasted their first timeSlice.
	maxLongTasks = 128
)

// Sliced is a Queue for tasks that can last seconds. They run in time slices, so that one source cannot hold every slot.
type Sliced struct {
	turns     *Queue
	longTasks *fairshare.Pool
}

// NewSliced is New for long tasks.
func NewSliced(width int, isShedding func() bool) *Sliced {
	turns := New(width, isShedding)
	turns.maxCharge = timeSlice
	return &Sliced{turns: turns, longTasks: fairshare.NewPool(maxLongTasks, 0)}
}

// RunTask calls task, which must call pause between its steps, on its own goroutine. If the task gets no further turn, its context ends.
func (q *Sliced) RunTask(ctx context.Context, source fairshare.Source, task func(ctx context.Context, pause func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lease := q.longTasks.NewLease(source, func() { cancel(ErrBusy) })
	defer lease.Release()
	var taskErr error
	var turnStartedAt time.Time
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		taskErr = task(ctx, func() {
			if ctx.Err() != nil || time.Since(turnStartedAt) < timeSlice {
				return
			}
			if !lease.Resize(1) || !yield(struct{}{}) {
				cancel(ErrBusy)
			}
		})
	})
	defer stop()
	isPaused := false
	runTurn := func() time.Duration {
		turnStartedAt = time.Now()
		_, isPaused = resume()
		return min(time.Since(turnStartedAt), timeSlice)
	}
	if err := q.turns.runTurn(ctx, source, func() error { runTurn(); return nil }); err != nil {
		return err
	}
	for isPaused { // These turns have no timeout, which would discard the task's progress.
		if q.turns.slots.RunInTurn(ctx, source, runTurn) != nil {
			return ErrBusy
		}
	}
	if taskErr != nil && errors.Is(context.Cause(ctx), ErrBusy) {
		return ErrBusy
	}
	return taskErr
}
