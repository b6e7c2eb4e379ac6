//go:build external

package httplimit

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueLargeBatchDelaysSmallOne(t *testing.T) {
	var delay time.Duration
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(t, 0)
		limiter.batches.waitForIdleProcessor = func() { time.Sleep(minAdmissionDivisor * admissionQuantum) } // One saturated core.
		waitForTurn := func(address string, transactionCount int) {
			serveRequest(limiter, newRequest(t.Context(), connectClient(limiter, address), "/", nil),
				func(_ http.ResponseWriter, request *http.Request) {
					require.NoError(t, WaitForBatchTurn(context.WithoutCancel(request.Context()), transactionCount))
				})
		}
		waitForTurn(sharedAddress, api.MaxRequestElements)
		queuedAt := time.Now()
		waitForTurn("192.0.2.2", 1)
		delay = time.Since(queuedAt)
	})
	assert.Less(knownissue.ExpectFailure(t), delay, 100*time.Millisecond)
}
