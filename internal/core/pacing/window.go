// Package pacing sizes the steps of bulk work by the time that they take.
package pacing

import "time"

const (
	// MinWindowBytes is the size of the first step, and of every step of slow work.
	MinWindowBytes = 1 << 20
	// MaxWindowBytes bounds the argument of Window.Advance.
	MaxWindowBytes = 16 << 20
	// StepInterval is a target for steps that occupy an event loop. It is short against the timeouts of a request and of a view.
	StepInterval = 100 * time.Millisecond
)

// Window is the size of a repeated step. Large steps amortize round trips and use several cores, but occupy an event loop or a link
// for long, so the size follows the observed rate. The zero value is ready for use.
type Window struct {
	byteCount  int
	advancedAt time.Time
}

// Advance returns the size of the step that starts at now: what the previous step's rate yields in targetInterval, but at most twice
// the previous size and at most maxBytes.
func (w *Window) Advance(now time.Time, targetInterval time.Duration, maxBytes int) int {
	factor := float64(targetInterval) / float64(max(targetInterval/2, now.Sub(w.advancedAt)))
	w.byteCount, w.advancedAt = max(MinWindowBytes, min(int(factor*float64(w.byteCount)), maxBytes, MaxWindowBytes)), now
	return w.byteCount
}
