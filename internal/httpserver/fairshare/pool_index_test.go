package fairshare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestUpdatedIndexHasEachHolderAtItsUsage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := NewPool(40, time.Hour)
		var leases []*Lease
		drawSource := func() Source { return newTestSource(rapid.IntRange(0, 5).Draw(t, "source")) }
		for range 100 {
			leases = append(leases, pool.NewLease(drawSource(), func() {}))
			lease := leases[rapid.IntRange(max(0, len(leases)-10), len(leases)-1).Draw(t, "lease")]
			switch rapid.IntRange(0, 5).Draw(t, "operation") {
			case 0:
				lease.Release()
			case 1:
				lease.SetSource(drawSource())
			case 2:
				pool.updateIndex()
				require.Equal(t, len(pool.holders), pool.byUsage.Len())
				for _, indexed := range pool.byUsage.Items() {
					require.Equal(t, indexed.usage, indexed.indexedUsage)
				}
			default:
				lease.Resize(rapid.Int64Range(1, 15).Draw(t, "size"))
			}
			require.LessOrEqual(t, len(pool.staleHolders), len(pool.holders))
		}
	})
}
