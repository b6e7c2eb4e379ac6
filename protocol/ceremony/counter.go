package ceremony

import (
	"fmt"
	"time"
)

const (
	termLength = 1 << 20 // That of consensus.
	// countsPerTerm follows from versions 3 and 4, whose counter was a time in microseconds, and whose term was its millisecond.
	countsPerTerm = 1000
	// counterStep keeps an order minViewJump above lost blocks of up to 65,536 terms, even if the clock is behind. It equals 131 s, and
	// must stay below the duration of a ceremony: the clock exceeds a forgotten counter only if that was not ahead of it.
	counterStep = 2 * minViewJump / termLength * countsPerTerm
)

// The bounds on the Counter of an order. Half of all terms remain for the views after the highest one.
const (
	MinCounter Counter = minRestartView / termLength * countsPerTerm
	MaxCounter Counter = 1 << 63 / termLength * countsPerTerm
)

// Counter orders the restart orders of a network. It forms the high bits of the views from the order on.
type Counter int64

// Validate fails unless c is from MinCounter to MaxCounter.
func (c Counter) Validate() error {
	if c < MinCounter || c > MaxCounter {
		return fmt.Errorf("the counter of the restart order is %d, expected %d to %d", c, MinCounter, MaxCounter)
	}
	return nil
}

// GetView returns the view of an order with c, which is the first of a term.
func (c Counter) GetView() uint64 { return uint64(c)/countsPerTerm*termLength + 1 }

// GetCounter returns the counter in the high bits of view.
func GetCounter(view uint64) Counter { return Counter(view / termLength * countsPerTerm) }

// SelectNext returns the counter of a new order, if c is the highest known one. No rule compares it with a clock. now only keeps it
// above an order that every reachable node has forgotten, as after the rollback of a network with one shard.
func (c Counter) SelectNext(now time.Time) Counter {
	return max(c+counterStep, Counter(now.UnixMicro()), MinCounter)
}
