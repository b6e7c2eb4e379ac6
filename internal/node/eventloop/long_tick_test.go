package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowComponent takes duration for its first Tick.
type slowComponent struct {
	recordingComponent
	duration time.Duration
}

func (c *slowComponent) Tick(time.Time) time.Time {
	time.Sleep(c.duration)
	c.duration = 0
	return time.Time{}
}

func TestWorkWaitsOnlyForALongTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tickDuration = 50 * time.Millisecond
		loop, startedAt, resumedAfter := newTestLoop(), time.Now(), map[time.Duration]time.Duration{}
		expected := map[time.Duration]time.Duration{
			minLongTickDuration / 2: minLongTickDuration / 2, minLongTickDuration: tickDuration, tickDuration / 2: tickDuration,
			2 * tickDuration: 2 * tickDuration,
		}
		for delay := range expected {
			var elapsed time.Duration
			loop.Go(func() {
				time.Sleep(delay)
				loop.WaitForLongTick()
				elapsed = time.Since(startedAt)
			}, func(time.Time) { resumedAfter[delay] = elapsed })
		}
		runFor(t, loop, &slowComponent{duration: tickDuration}, time.Minute)
		require.Equal(t, expected, resumedAfter)
	})
}
