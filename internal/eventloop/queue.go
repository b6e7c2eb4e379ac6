package eventloop

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/internal/peer"
)

const (
	// maxQueuedBytes bounds one queue. An empty queue accepts a message of any size.
	maxQueuedBytes = 8 << 20
	// messageOverheadBytes is charged per message, so that maxQueuedBytes also bounds the message count.
	messageOverheadBytes = 4 << 10
	// turnDuration is the handler time that a queue gets per turn.
	turnDuration = time.Millisecond
)

type queueKey struct {
	from  peer.ID
	topic peer.Topic
}

// queue holds the messages of one peer on one topic. Queues are served by deficit round-robin. Loop.mutex guards the fields.
type queue struct {
	key      queueKey
	capacity *semaphore.Weighted
	payloads [][]byte // The first stays until it has been handled.
	// referenceCount counts payloads and blocked calls of Deliver. The queue is deleted at zero.
	referenceCount int
	// debt is the handler time beyond the earlier turns. Only the loop's goroutine uses it.
	debt time.Duration
}

func computeCost(payload []byte) int64 {
	return min(int64(len(payload))+messageOverheadBytes, maxQueuedBytes)
}

// Deliver queues a message for the component. It blocks while the queue of from and topic is full, until ctx ends.
func (l *Loop) Deliver(ctx context.Context, from peer.ID, topic peer.Topic, payload []byte) error {
	key := queueKey{from, topic}
	l.mutex.Lock()
	target := l.queues[key]
	if target == nil {
		target = &queue{key: key, capacity: semaphore.NewWeighted(maxQueuedBytes)}
		l.queues[key] = target
	}
	target.referenceCount++
	l.mutex.Unlock()
	err := target.capacity.Acquire(ctx, computeCost(payload))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.releaseQueue(target)
		return err
	}
	if target.payloads = append(target.payloads, payload); len(target.payloads) == 1 {
		l.scheduleTurn(target)
	}
	return nil
}

// releaseQueue requires Loop.mutex.
func (l *Loop) releaseQueue(released *queue) {
	if released.referenceCount--; released.referenceCount == 0 {
		delete(l.queues, released.key)
	}
}

// scheduleTurn requires Loop.mutex.
func (l *Loop) scheduleTurn(scheduled *queue) {
	if isUrgent(scheduled.key.topic) {
		l.urgentTurns = append(l.urgentTurns, scheduled)
		l.hasUrgentInput.Store(true)
	} else {
		l.normalTurns = append(l.normalTurns, scheduled)
	}
	l.signalInput()
}

func (l *Loop) popNormalTurn() (next *queue) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.normalTurns) > 0 {
		next, l.normalTurns = l.normalTurns[0], l.normalTurns[1:]
	}
	return next
}

// runTurn handles messages of served for turnDuration less its debt, and schedules another turn if some remain.
func (l *Loop) runTurn(component peer.Component, served *queue, shouldYield func() bool) {
	served.debt = max(served.debt, 0) - turnDuration
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for isYielding := false; served.debt < 0 && len(served.payloads) > 0 && !isYielding; isYielding = shouldYield() {
		payload := served.payloads[0]
		l.mutex.Unlock()
		served.debt += l.handleMessage(component, served.key, payload)
		served.capacity.Release(computeCost(payload))
		l.mutex.Lock()
		served.payloads[0], served.payloads = nil, served.payloads[1:]
		l.releaseQueue(served)
	}
	if len(served.payloads) > 0 {
		l.scheduleTurn(served)
	}
}
