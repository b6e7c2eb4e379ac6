package client

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestConcurrentRefusedHandshakesRaiseTheDelayOnce(t *testing.T) {
	pursued := &singleTransfer{}
	for _, expected := range []time.Duration{0, minOverloadDelay, 4 * minOverloadDelay, 5 * time.Second, 5 * time.Second} {
		attempt := &singleAttempt{gateway: &connection{}, stage: stageHandshaking, overloadCount: pursued.overloadCount}
		for range 3 {
			require.Equal(t, expected, pursued.recordFailure(time.Now(), attempt, errHandshakeRefused))
		}
	}
}

func TestPhonesWhoseHeldRequestsFailTogetherRetryAtDifferentTimes(t *testing.T) {
	now, delays := time.Now(), make([]time.Duration, 200)
	for index := range delays {
		attempt := &singleAttempt{gateway: &connection{bit: 1}}
		pursued := &singleTransfer{
			transfer: &transfer{}, startedAt: now, gateways: []*connection{attempt.gateway},
			attempts: []*singleAttempt{attempt}, newest: attempt,
		}
		pursued.recordStallProof(now, attempt, now.Add(protocol.StallProofLifetime))
		pursued.handleFailure(now, attempt, io.ErrUnexpectedEOF)
		delays[index] = pursued.findNextStart().Sub(now)
	}
	require.Less(t, slices.Max(delays), maxReconnectDelay)
	require.Greater(t, slices.Max(delays)-slices.Min(delays), maxReconnectDelay/2)
}

func TestDelayAfterARefusedHandshakeDoublesUpToItsBound(t *testing.T) {
	var backoff refusalBackoff
	for _, doublingCount := range []int{0, 1, 2, 3, 4, 4} {
		minDelay, previousCount := busyRetryDelay<<doublingCount, backoff.count.Load()
		for range 3 { // Concurrent requests.
			require.InDelta(t, minDelay+minDelay/8, backoff.recordRefusal(previousCount), float64(minDelay/8))
		}
	}
}

func TestPlatformWithoutStagesKeepsOnlyItsOldestAndNewestOverdueAttempt(t *testing.T) {
	pursued, now := &singleTransfer{transfer: &transfer{}, sentStage: stageConnecting}, time.Now()
	for range 5 {
		pursued.newest = &singleAttempt{cancel: func(error) {}}
		pursued.attempts = append(pursued.attempts, pursued.newest)
		pursued.scheduleHedge(now, pursued.newest, stageConnecting)
		now = now.Add(overdueDelay + time.Second)
	}
	require.Len(t, pursued.attempts, 2)
}

func TestStallProofEndsTheBackoffOfEarlierFailures(t *testing.T) {
	now, pursued := time.Now(), &singleTransfer{transfer: &transfer{}}
	for range 6 { // Each gateway holds the request, and then stops.
		attempt := &singleAttempt{gateway: &connection{bit: 1}, overloadCount: pursued.overloadCount}
		pursued.gateways, pursued.attempts = []*connection{attempt.gateway}, []*singleAttempt{attempt}
		pursued.recordStallProof(now, attempt, now.Add(protocol.StallProofLifetime))
		pursued.handleFailure(now, attempt, io.ErrUnexpectedEOF)
		require.Less(t, pursued.findNextStart().Sub(now), maxReconnectDelay)
	}
}

func TestStoppedGatewaysDoNotRaiseTheOverloadDelayInAStall(t *testing.T) {
	now := time.Now()
	pursued := &singleTransfer{sentStage: stageWaiting, stall: stallState{expiresAt: now.Add(protocol.StallProofLifetime)}}
	for range 10 {
		stopped := &singleAttempt{gateway: &connection{}, stage: stageConnecting, overloadCount: pursued.overloadCount}
		require.LessOrEqual(t, pursued.recordFailure(now, stopped, errors.New("connection refused")), maxRetryDelay)
	}
	overloaded := &singleAttempt{gateway: &connection{}, stage: stageHandshaking, overloadCount: pursued.overloadCount}
	require.Zero(t, pursued.recordFailure(now, overloaded, errHandshakeRefused))
}
