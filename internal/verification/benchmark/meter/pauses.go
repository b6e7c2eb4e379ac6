package meter

import (
	"context"
	"runtime"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

const (
	pauseProbeInterval = 5 * time.Millisecond
	minPause           = 10 * time.Millisecond
)

// DetectPauses returns, when ctx ends, the intervals in which a goroutine of this process was due and did not run: the process
// was stopped, its cores were taken, or its other goroutines filled them.
func DetectPauses(ctx context.Context, clock record.Clock) (pauses []record.Pause) {
	for previousMicros := clock.Now(); ctx.Err() == nil; {
		time.Sleep(pauseProbeInterval)
		runtime.Gosched() // A timer's goroutine runs first, so only this waits for the run queue.
		dueMicros, nowMicros := previousMicros+pauseProbeInterval.Microseconds(), clock.Now()
		if nowMicros-dueMicros >= minPause.Microseconds() {
			pauses = append(pauses, record.Pause{BeginMicros: dueMicros, EndMicros: nowMicros})
		}
		previousMicros = nowMicros
	}
	return pauses
}
