package httplimit

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsTakeTurnsOnlyWhileDatagramsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount = 10
		limiter := &Limiter{accepts: newAcceptGate()}
		require.False(t, limiter.accepts.waitForTurn())
		release := limiter.LimitAccepts()
		var staleCount atomic.Int64
		go func() {
			for range connectionCount {
				if limiter.accepts.waitForTurn() {
					staleCount.Add(1)
				}
			}
		}()
		for turnCount := range 3 {
			synctest.Wait()
			require.EqualValues(t, turnCount*acceptsPerTurn, staleCount.Load())
			limiter.accepts.startTurn()
		}
		release()
		time.Sleep(staleAcceptDuration)
		require.EqualValues(t, connectionCount, staleCount.Load())
		require.False(t, limiter.accepts.waitForTurn())
	})
}
