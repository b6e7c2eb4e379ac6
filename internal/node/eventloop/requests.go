package eventloop

import (
	"context"
	"time"
)

// PostRequest is Post for the work of a client. Requests run in order, and later callbacks and messages can overtake them.
func (l *Loop) PostRequest(request func(now time.Time)) {
	l.mutex.Lock()
	l.requests = append(l.requests, request)
	l.hasUrgentInput.Store(true)
	l.mutex.Unlock()
	l.signalInput()
}

// CallRequest is Call for the work of a client. See PostRequest.
func (l *Loop) CallRequest(ctx context.Context, request func(now time.Time)) error {
	return l.postAndWait(ctx, l.PostRequest, request)
}

// runRequests starts the waiting requests until maxDuration has elapsed, and schedules another iteration if some remain.
func (l *Loop) runRequests(maxDuration time.Duration) (hasRun bool) {
	l.mutex.Lock()
	waiting := l.requests // PostRequest only writes beyond its length.
	l.mutex.Unlock()
	if len(waiting) == 0 {
		return false
	}
	runCount, now := 0, time.Now()
	for deadline := now.Add(maxDuration); runCount < len(waiting) && now.Before(deadline); now = time.Now() {
		waiting[runCount](now)
		runCount++
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clear(l.requests[:runCount])
	if l.requests = l.requests[runCount:]; len(l.requests) > 0 {
		l.hasUrgentInput.Store(true)
		l.signalInput()
	}
	return true
}
