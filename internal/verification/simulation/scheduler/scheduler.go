// Package scheduler runs callbacks in virtual time, in an order that depends only on the calls made.
package scheduler

import (
	"container/heap"
	"time"
)

// Scheduler is a queue of callbacks. Those with equal times run in the order of insertion. The zero value
// is empty, at time 0.
type Scheduler struct {
	now      time.Duration
	sequence uint64
	events   eventHeap
}

// Now returns the virtual time since the start.
func (s *Scheduler) Now() time.Duration { return s.now }

// RunAt schedules callback for instant, or for the current time if that is later.
func (s *Scheduler) RunAt(instant time.Duration, callback func()) {
	s.sequence++
	heap.Push(&s.events, &event{instant: max(instant, s.now), sequence: s.sequence, callback: callback})
}

// RunAfter schedules callback for delay after the current time.
func (s *Scheduler) RunAfter(delay time.Duration, callback func()) { s.RunAt(s.now+delay, callback) }

// RunUntil runs callbacks until isDone holds or timeout has passed, and reports whether isDone holds.
func (s *Scheduler) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].instant > deadline {
			s.now = deadline
			return false
		}
		next, _ := heap.Pop(&s.events).(*event)
		s.now = next.instant
		next.callback()
	}
	return true
}

// RunFor runs the callbacks of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

type event struct {
	instant  time.Duration
	sequence uint64
	callback func()
}

type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].instant < h[j].instant || (h[i].instant == h[j].instant && h[i].sequence < h[j].sequence)
}

func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *eventHeap) Push(value any) {
	added, _ := value.(*event)
	*h = append(*h, added)
}

func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
