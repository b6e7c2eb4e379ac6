package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoringPoolVerifiesOnlyTheShareOfAnUnservedGateway(t *testing.T) {
	const batchTransactions, slowJobTime = 512, 50 * time.Millisecond
	for _, lastJobTime := range []time.Duration{0, slowJobTime} {
		f := newFixture()
		f.SetStoring(true)
		f.verifier.lastJobTime = lastJobTime
		f.addBatches(t, 1, 12, batchTransactions)
		dueAt := startTime.Add(maxVerificationDelay + storingPauseFactor*lastJobTime)
		f.Tick(dueAt.Add(-time.Millisecond))
		require.Zero(t, f.countVerifying())
		for range 3 {
			f.Tick(dueAt)
			f.executor.RunAll(dueAt)
		}
		require.Len(t, f.BuildWaitingList(dueAt, dueAt).Batches, MaxBatchCost/batchTransactions+1)
	}
}

func TestOverrunIsReportedOncePerSlowCheck(t *testing.T) {
	f := newFixture()
	f.addBatches(t, 1, 1, 200)
	f.StartVerifiers(startTime)
	f.executor.RunAll(startTime.Add(overrunTime / 2))
	require.False(t, f.TakeOverrun(startTime.Add(time.Hour)))

	f.addBatches(t, 2, 1, 300)
	f.StartVerifiers(startTime)
	require.False(t, f.TakeOverrun(startTime.Add(overrunTime/2)))
	require.True(t, f.TakeOverrun(startTime.Add(overrunTime)))
	require.False(t, f.TakeOverrun(startTime.Add(overrunTime)))
}
