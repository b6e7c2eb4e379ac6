package eventloop

import (
	"sync"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// minLongTickDuration exceeds a Tick that executes no large block. Consecutive long ones thus leave other work some of the core.
const minLongTickDuration = 2 * time.Millisecond

// tickState describes the running Tick to other goroutines.
type tickState struct {
	mutex     sync.Mutex
	startedAt time.Time     // Zero between two.
	ended     chan struct{} // Nil unless a goroutine waits for it.
}

// runTick calls the component's Tick.
func (l *Loop) runTick(component peer.Component) (deadline time.Time) {
	tick, now := &l.tick, time.Now()
	tick.mutex.Lock()
	tick.startedAt = now
	tick.mutex.Unlock()
	defer func() {
		tick.mutex.Lock()
		defer tick.mutex.Unlock()
		if tick.ended != nil {
			close(tick.ended)
		}
		tick.startedAt, tick.ended = time.Time{}, nil
	}()
	return component.Tick(now)
}

// WaitForLongTick blocks until the end of a Tick that has run for minLongTickDuration, and otherwise returns at once. It gives the loop
// priority over work that shares its core. No Tick may wait for that work.
func (l *Loop) WaitForLongTick() {
	tick := &l.tick
	tick.mutex.Lock()
	if tick.startedAt.IsZero() || time.Since(tick.startedAt) < minLongTickDuration {
		tick.mutex.Unlock()
		return
	}
	if tick.ended == nil {
		tick.ended = make(chan struct{})
	}
	ended := tick.ended
	tick.mutex.Unlock()
	<-ended
}
