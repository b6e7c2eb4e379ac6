package workqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

func TestEndlessLookupsOfOneSourceLeaveAnotherItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepTime, coldQueueWidth = 20 * time.Millisecond, 32
		queue := NewSliced(coldQueueWidth, func() bool { return false })
		var runningCount, startedCount atomic.Int64
		runSteps := func(ctx context.Context, source uint16, stepCount int) error {
			return queue.RunTask(ctx, fairshare.Source{Index: source}, func(ctx context.Context, pause func()) error {
				assert.LessOrEqual(t, int(startedCount.Add(1)), maxLongTasks+2*coldQueueWidth)
				defer startedCount.Add(-1)
				for ; stepCount > 0; stepCount-- {
					if pause(); ctx.Err() != nil {
						return ctx.Err()
					}
					assert.LessOrEqual(t, int(runningCount.Add(1)), coldQueueWidth)
					time.Sleep(stepTime)
					runningCount.Add(-1)
				}
				return nil
			})
		}
		floodContext, stopFlood := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		defer flood.Wait()
		defer stopFlood()
		for range 2 * maxLongTasks {
			flood.Go(func() {
				for floodContext.Err() == nil {
					if err := runSteps(floodContext, 1, int(30*time.Second/stepTime)); floodContext.Err() == nil {
						assert.ErrorIs(t, err, ErrBusy)
					}
				}
			})
		}
		for _, stepCount := range []int{1, 1, 100, 1} {
			time.Sleep(time.Second)
			startedAt := time.Now()
			require.NoError(t, runSteps(t.Context(), 2, stepCount))
			require.LessOrEqual(t, time.Since(startedAt), 2*(time.Duration(stepCount)*stepTime+timeSlice))
		}
	})
}
