// Package eventloop runs a peer.Component on one goroutine.
//
// Each iteration first runs the posted callbacks and the messages that a vote may be waiting for, and
// then the other topics in round-robin order until more urgent input arrives. Every topic has its own
// bounded queue, so a flood on one topic blocks only the connections that carry it.
package eventloop

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/peer"
)

const (
	// messageOverheadBytes is charged per message, so that maxQueuedBytes also bounds the message count.
	messageOverheadBytes = 4 << 10
	maxQueuedBytes       = peer.MaxPayloadBytes + messageOverheadBytes // Per topic.
	// maxGroupDuration ends a group of non-urgent messages, so that timers fire on time.
	maxGroupDuration = time.Millisecond
	maxTickInterval  = time.Second
	errorLogInterval = time.Second // Per topic.
)

type message struct {
	from    peer.ID
	topic   peer.Topic
	payload []byte
}

func (m *message) computeCost() int64 { return int64(len(m.payload)) + messageOverheadBytes }

func isUrgent(topic peer.Topic) bool { return topic == peer.TopicConsensus || topic == peer.TopicFetch }

// Loop is an event loop, and the peer.Executor for work that blocks on I/O.
type Loop struct {
	logger   *slog.Logger
	metrics  *metrics
	capacity [peer.TopicCount]*semaphore.Weighted
	errorLog [peer.TopicCount]rate.Sometimes
	wakeup   chan struct{}
	stopped  chan struct{}
	work     sync.WaitGroup

	hasUrgentInput atomic.Bool

	mutex     sync.Mutex
	callbacks []func(now time.Time) // Each poster bounds its own outstanding callbacks.
	urgent    []message
	queues    [peer.TopicCount][]message
	nextTopic int
}

// New returns a loop that accepts input at once and processes it during Run.
func New(logger *slog.Logger, registerer prometheus.Registerer) *Loop {
	loop := &Loop{logger: logger, metrics: newMetrics(registerer), wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
	for topic := range peer.TopicCount {
		loop.capacity[topic] = semaphore.NewWeighted(maxQueuedBytes)
		loop.errorLog[topic].Interval = errorLogInterval
	}
	return loop
}

// Deliver queues a message for the component. It blocks while the queue of topic is full, until ctx ends.
func (l *Loop) Deliver(ctx context.Context, from peer.ID, topic peer.Topic, payload []byte) error {
	delivered := message{from: from, topic: topic, payload: payload}
	if err := l.capacity[topic].Acquire(ctx, delivered.computeCost()); err != nil {
		return err
	}
	l.mutex.Lock()
	if isUrgent(topic) {
		l.urgent = append(l.urgent, delivered)
		l.hasUrgentInput.Store(true)
	} else {
		l.queues[topic] = append(l.queues[topic], delivered)
	}
	l.mutex.Unlock()
	l.signalInput()
	return nil
}

// Post runs callback on the loop, unless the loop stops first. It never blocks and is safe for concurrent use.
func (l *Loop) Post(callback func(now time.Time)) {
	l.mutex.Lock()
	l.callbacks = append(l.callbacks, callback)
	l.hasUrgentInput.Store(true)
	l.mutex.Unlock()
	l.signalInput()
}

func (l *Loop) signalInput() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// Run processes input until ctx ends, and then waits for the background work. It is called once.
func (l *Loop) Run(ctx context.Context, component peer.Component) {
	defer l.work.Wait()
	defer close(l.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	deadline := component.Tick(time.Now())
	for ctx.Err() == nil {
		delay := maxTickInterval
		if !deadline.IsZero() {
			delay = min(delay, time.Until(deadline))
		}
		timer.Reset(delay)
		select {
		case <-ctx.Done():
			return
		case <-l.wakeup:
		case <-timer.C:
		}
		startedAt := time.Now()
		hadUrgentInput := l.processUrgentInput(component)
		if hadUrgentInput {
			deadline = component.Tick(time.Now())
		}
		if l.processQueuedMessages(component) || !hadUrgentInput {
			deadline = component.Tick(time.Now())
		}
		l.metrics.iterationSeconds.Observe(time.Since(startedAt).Seconds())
	}
}

func (l *Loop) processUrgentInput(component peer.Component) (hadInput bool) {
	l.mutex.Lock()
	callbacks, messages := l.callbacks, l.urgent
	l.callbacks, l.urgent = nil, nil
	l.hasUrgentInput.Store(false)
	l.mutex.Unlock()
	for _, callback := range callbacks {
		callback(time.Now())
	}
	for index := range messages {
		l.handleMessage(component, &messages[index])
	}
	return len(callbacks)+len(messages) > 0
}

// processQueuedMessages handles at least one queued message if there is any, so urgent input starves no topic.
func (l *Loop) processQueuedMessages(component peer.Component) (hadInput bool) {
	for startedAt := time.Now(); ; {
		next, isPresent := l.popMessage()
		if !isPresent {
			return hadInput
		}
		l.handleMessage(component, &next)
		hadInput = true
		if l.hasUrgentInput.Load() || time.Since(startedAt) >= maxGroupDuration {
			l.signalInput()
			return true
		}
	}
}

func (l *Loop) popMessage() (next message, isPresent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for range peer.TopicCount {
		l.nextTopic = (l.nextTopic + 1) % peer.TopicCount
		if queue := l.queues[l.nextTopic]; len(queue) > 0 {
			next, queue[0] = queue[0], message{}
			l.queues[l.nextTopic] = queue[1:]
			return next, true
		}
	}
	return message{}, false
}

func (l *Loop) handleMessage(component peer.Component, received *message) {
	now := time.Now()
	err := component.Handle(now, received.from, received.topic, received.payload)
	l.capacity[received.topic].Release(received.computeCost())
	l.metrics.handlerSeconds[received.topic].Add(time.Since(now).Seconds())
	if err != nil {
		l.metrics.invalidMessages[received.topic].Inc()
		l.errorLog[received.topic].Do(func() {
			l.logger.Warn("message rejected", "peer", received.from, "topic", received.topic.String(), "error", err)
		})
	}
}
