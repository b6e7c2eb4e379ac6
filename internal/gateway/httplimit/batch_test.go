package httplimit

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchesGetTheIdleTimeAndDelayNoOtherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, batchSize = 250, 2000
		limiter := newLimiter(t, 0)
		limiter.batches.waitForIdleProcessor = func() { time.Sleep(admissionQuantum) }
		newContext := func(address string) (ctx context.Context) {
			serveRequest(limiter, newRequest(t.Context(), connectClient(limiter, address), "/", nil),
				func(_ http.ResponseWriter, request *http.Request) { ctx = context.WithoutCancel(request.Context()) })
			return ctx
		}
		firmCtx, otherCtx := newContext(sharedAddress), newContext("192.0.2.2")
		var batches sync.WaitGroup
		var admittedCount atomic.Int64
		for range batchCount {
			batches.Go(func() {
				if WaitForBatchTurn(firmCtx, batchSize) == nil {
					admittedCount.Add(batchSize)
				}
			})
		}
		startedAt := time.Now()
		time.Sleep(admissionTimeout / 2)
		delay, isServed := runPhone(t.Context(), limiter, sharedAddress)
		require.True(t, isServed)
		require.LessOrEqual(t, delay, 4*admissionQuantum)
		queuedAt := time.Now()
		require.NoError(t, WaitForBatchTurn(otherCtx, 1))
		require.LessOrEqual(t, time.Since(queuedAt), 2*batchSize*transactionCost)
		batches.Wait()
		require.LessOrEqual(t, time.Since(startedAt), admissionTimeout+batchSize*transactionCost)
		require.InEpsilon(t, int64(admissionTimeout/transactionCost), admittedCount.Load(), 0.1)
	})
}
