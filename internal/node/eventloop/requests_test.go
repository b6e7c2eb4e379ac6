package eventloop

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
)

// startClients starts clientCount clients, each of which repeats a request of requestDuration until the loop stops.
func startClients(t *testing.T, loop *Loop, clientCount int, requestDuration time.Duration) (requestCount *int) {
	requestCount = new(int)
	runRequest := func(time.Time) {
		time.Sleep(requestDuration)
		*requestCount++
	}
	for range clientCount {
		go func() {
			var err error
			for err == nil {
				err = loop.CallRequest(t.Context(), runRequest)
			}
		}()
	}
	return requestCount
}

func TestBacklogOfRequestsDoesNotStarveTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loadDuration, feedInterval, memberCount = 20 * time.Second, 20 * time.Millisecond, 25
		loop, startedAt, blockCount, maxLag := newTestLoop(), time.Now(), 0, time.Duration(0)
		component := &recordingComponent{onHandle: func(payload string) error {
			if time.Sleep(20 * time.Microsecond); payload == "block" {
				maxLag = max(maxLag, time.Since(startedAt)-time.Duration(blockCount)*feedInterval)
				blockCount++
			}
			return nil
		}}
		sendPeriodically := func(from peer.ID, topic peer.Topic, payload string, interval time.Duration) {
			for range loadDuration / interval {
				assert.NoError(t, loop.Deliver(t.Context(), from, localRoute, topic, []byte(payload)))
				time.Sleep(interval)
			}
		}
		go sendPeriodically(peer.ID{}, peer.TopicFeed, "block", feedInterval)
		for member := range byte(memberCount) {
			go sendPeriodically(peer.ID{member}, peer.TopicHealth, "report", time.Second)
		}
		requestCount := startClients(t, loop, 100, 10*time.Millisecond)
		runFor(t, loop, component, loadDuration+time.Second)
		require.EqualValues(t, loadDuration/feedInterval, blockCount)
		require.Less(t, maxLag, 12*time.Millisecond, "a message waits for one request")
		require.Greater(t, *requestCount, 2080, "requests get all of the time that no message needs")
	})
}

func TestCallbacksOvertakeRequestsAndShareTheTimeWithThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, callbackCount := newTestLoop(), 0
		var runCallback func(time.Time)
		runCallback = func(time.Time) {
			callbackCount++
			loop.Post(runCallback)
			time.Sleep(10 * time.Millisecond)
		}
		loop.Post(runCallback)
		requestCount := startClients(t, loop, 1000, time.Millisecond)
		runFor(t, loop, &recordingComponent{}, time.Second)
		require.InDelta(t, 50, callbackCount, 1)
		require.InDelta(t, 500, *requestCount, 10)
	})
}

func TestRequestsRunInOrderAcrossTurnsWithoutOtherInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop()
		var indexes []int
		for index := range 100 {
			loop.PostRequest(func(time.Time) {
				indexes = append(indexes, index)
				time.Sleep(turnDuration / 3)
			})
		}
		runFor(t, loop, &recordingComponent{}, 40*turnDuration)
		require.Len(t, indexes, 100)
		require.True(t, slices.IsSorted(indexes))
	})
}
