package service

import (
	"sync"
	"time"
)

const sharedTimerResolution = 100 * time.Millisecond

// sharedTimers lets thousands of requests wait with a few runtime timers. The runtime scans all timers of a processor whenever
// one that was reset becomes due, as that of the event loop often does. The zero value is ready.
type sharedTimers struct {
	mutex    sync.Mutex
	origin   time.Time
	channels map[time.Duration]chan struct{} // By the time since origin at which they close.
}

// getChannel returns a channel that closes at deadline, or up to sharedTimerResolution later.
func (s *sharedTimers) getChannel(deadline time.Time) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channels == nil {
		s.origin, s.channels = time.Now(), map[time.Duration]chan struct{}{}
	}
	offset := (deadline.Sub(s.origin) + sharedTimerResolution - 1).Truncate(sharedTimerResolution)
	if s.channels[offset] == nil {
		s.channels[offset] = make(chan struct{})
		time.AfterFunc(time.Until(s.origin.Add(offset)), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			close(s.channels[offset])
			delete(s.channels, offset)
		})
	}
	return s.channels[offset]
}
