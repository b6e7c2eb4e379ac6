package httplimit

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

func TestAllBudgetsTogetherFitTheMemoryLimit(t *testing.T) {
	for limitBytes, expectedMiB := range map[uint64]int64{512 << 20: 126, 1 << 30: 252, 2 << 30: 756, 1 << 40: 1008} {
		limiter, err := New(Config{CoreCount: 1, MemoryShare: ComputeMemoryShare(limitBytes), Registerer: prometheus.NewRegistry()})
		require.NoError(t, err)
		leasedMiB := int64(0)
		for _, budget := range limiter.budgets {
			for budget.NewLease(fairshare.Source{}, func() {}).Resize(1 << 20) {
				leasedMiB++
			}
		}
		require.Equal(t, expectedMiB, leasedMiB)
		require.EqualValues(t, expectedMiB<<20, SumBudgets(ComputeMemoryShare(limitBytes)))
		require.Greater(t, limiter.budgets[classSubmit].GetUsage(), int64(bodyExpansion*maxBodyBytes))
		require.NoError(t, limiter.Close())
	}
}
