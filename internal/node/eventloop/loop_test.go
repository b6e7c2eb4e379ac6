package eventloop

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
)

type recordingComponent struct {
	events    []string
	onHandle  func(payload string) error
	deadline  time.Time
	tickTimes []time.Time
}

func (c *recordingComponent) Handle(_ time.Time, _ peer.ID, _ peer.Topic, payload []byte) error {
	c.events = append(c.events, string(payload))
	if c.onHandle == nil {
		return nil
	}
	return c.onHandle(string(payload))
}

func (c *recordingComponent) Tick(now time.Time) time.Time {
	c.tickTimes = append(c.tickTimes, now)
	if now.Before(c.deadline) {
		return c.deadline
	}
	return time.Time{}
}

var localRoute = peer.Route{IsKnown: true}

func newTestLoop() *Loop { return New(slog.New(slog.DiscardHandler), prometheus.NewRegistry()) }

func deliverText(t *testing.T, loop *Loop, topic peer.Topic, text string) {
	require.NoError(t, loop.Deliver(t.Context(), peer.ID{}, localRoute, topic, []byte(text)))
}

// runFor runs loop for duration of the bubble's clock.
func runFor(t *testing.T, loop *Loop, component peer.Component, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	loop.Run(ctx, component)
}

func TestUrgentInputOvertakesQueuedMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, component := newTestLoop(), &recordingComponent{}
		component.onHandle = func(payload string) error {
			if payload == "batch 1" {
				deliverText(t, loop, peer.TopicConsensus, "vote 2")
			}
			return errors.New("an error does not stop the loop")
		}
		deliverText(t, loop, peer.TopicBatch, "batch 1")
		deliverText(t, loop, peer.TopicBatch, "batch 2")
		deliverText(t, loop, peer.TopicSync, "chunk")
		deliverText(t, loop, peer.TopicConsensus, "vote 1")
		loop.Post(func(time.Time) { component.events = append(component.events, "completion") })
		runFor(t, loop, component, time.Second)
		require.Equal(t, []string{"completion", "vote 1", "batch 1", "vote 2", "chunk", "batch 2"}, component.events)
	})
}

func TestFullQueueBlocksOnlyItsPeerAndTopic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		require.NoError(t, loop.Deliver(t.Context(), peer.ID{}, localRoute, peer.TopicSync, make([]byte, peer.MaxPayloadBytes)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, loop.Deliver(ctx, peer.ID{}, localRoute, peer.TopicSync, nil), context.DeadlineExceeded)
		deliverText(t, loop, peer.TopicConsensus, "vote")
		require.NoError(t, loop.Deliver(t.Context(), peer.ID{1}, localRoute, peer.TopicSync, nil))
		runFor(t, loop, &recordingComponent{}, time.Second)
		require.Empty(t, loop.queues)
		deliverText(t, loop, peer.TopicSync, "chunk")
	})
}

// newSleepingComponent returns a component whose handler takes the time that its payload names, on the bubble's clock.
func newSleepingComponent() (component *recordingComponent, lastHandledAfter map[string]time.Duration) {
	startedAt, lastHandledAfter := time.Now(), map[string]time.Duration{}
	return &recordingComponent{onHandle: func(payload string) error {
		duration, err := time.ParseDuration(payload)
		time.Sleep(duration)
		lastHandledAfter[payload] = time.Since(startedAt)
		return err
	}}, lastHandledAfter
}

func TestRemotePeersTogetherGetAQuarterOfTheTime(t *testing.T) {
	for _, route := range []peer.Route{{IsKnown: true, IsRelayOnly: true}, {}} {
		for _, localTopic := range []peer.Topic{peer.TopicConsensus, peer.TopicBatch} {
			synctest.Test(t, func(t *testing.T) {
				loop := newTestLoop()
				component, lastHandledAfter := newSleepingComponent()
				for index := range 1200 {
					require.NoError(t, loop.Deliver(t.Context(), peer.ID{1, byte(index % 120)}, route, peer.TopicDirectory, []byte("1ms")))
					deliverText(t, loop, localTopic, "500us")
				}
				require.NoError(t, loop.Deliver(t.Context(), peer.ID{2}, route, peer.TopicDirectory, []byte("1us")))
				runFor(t, loop, component, time.Minute)
				require.Less(t, lastHandledAfter["500us"], 810*time.Millisecond, "4/3 of the 600 ms that the local messages take alone")
				require.Less(t, lastHandledAfter["1us"], 490*time.Millisecond, "120 remote turns at a quarter of the time")
				require.Less(t, lastHandledAfter["1ms"], 1810*time.Millisecond, "the loop is never idle")
			})
		}
	}
}

func TestFloodOfExpensiveMessagesTakesOnlyItsShare(t *testing.T) {
	for _, floodTopic := range []peer.Topic{peer.TopicConsensus, peer.TopicRelay} {
		synctest.Test(t, func(t *testing.T) {
			loop := newTestLoop()
			component, lastHandledAfter := newSleepingComponent()
			for range 1000 {
				require.NoError(t, loop.Deliver(t.Context(), peer.ID{1}, localRoute, floodTopic, []byte("4ms")))
				deliverText(t, loop, peer.TopicBatch, "100us")
			}
			deliverText(t, loop, peer.TopicConsensus, "1us")
			runFor(t, loop, component, time.Minute)
			require.Less(t, lastHandledAfter["1us"], 5*time.Millisecond)
			require.Less(t, lastHandledAfter["100us"], 210*time.Millisecond, "twice the time that the batches take alone")
			require.Len(t, component.events, 2001)
		})
	}
}

func TestPauseInsideAHandlerDoesNotStarveItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		component, lastHandledAfter := newSleepingComponent()
		deliverText(t, loop, peer.TopicConsensus, "200ms")
		deliverText(t, loop, peer.TopicConsensus, "1us")
		for index := range 2000 {
			require.NoError(t, loop.Deliver(t.Context(), peer.ID{1, byte(index % 4)}, localRoute, peer.TopicConsensus, []byte("1ms")))
		}
		runFor(t, loop, component, 10*time.Second)
		require.Less(t, lastHandledAfter["1us"], 250*time.Millisecond)
	})
}

func TestQueueInDebtCausesNoTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		component, _ := newSleepingComponent()
		deliverText(t, loop, peer.TopicConsensus, "200ms")
		deliverText(t, loop, peer.TopicConsensus, "1us")
		runFor(t, loop, component, maxTickInterval/2)
		require.Len(t, component.events, 2)
		require.Len(t, component.tickTimes, 3, "one at the start, and one after each message")
	})
}

func TestTickRunsAtTheReturnedDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		component := &recordingComponent{deadline: startedAt.Add(30 * time.Millisecond)}
		runFor(t, newTestLoop(), component, maxTickInterval/2)
		require.Equal(t, []time.Time{startedAt, component.deadline}, component.tickTimes)
	})
}

func TestBlockingWorkDoesNotWaitForThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, startedAt := newTestLoop(), time.Now()
		pool, elapsed := loop.NewWorkerPool(1), map[string]time.Duration{}
		startWork := func(executor peer.Executor, name string) {
			executor.Go(func() { time.Sleep(time.Second) }, func(now time.Time) { elapsed[name] = now.Sub(startedAt) })
		}
		startWork(pool, "first")
		startWork(pool, "second")
		startWork(loop, "fsync")
		runFor(t, loop, &recordingComponent{}, time.Minute)
		require.Equal(t, map[string]time.Duration{"first": time.Second, "second": 2 * time.Second, "fsync": time.Second}, elapsed)
	})
}

func TestRunWaitsForWorkAndThenRefusesCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, isFinished := newTestLoop(), false
		loop.Go(func() {
			time.Sleep(time.Minute)
			isFinished = true
		}, nil)
		runFor(t, loop, &recordingComponent{}, time.Second)
		require.True(t, isFinished)
		require.ErrorIs(t, loop.Call(t.Context(), func(time.Time) {}), ErrStopped)
	})
}
