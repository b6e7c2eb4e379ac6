//go:build !race

package ledger_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// Under the race detector a sync.Pool drops values at random.
func TestReadsReuseTheMemoryOfEvictedPages(t *testing.T) {
	const blockCount, pageBytes = 10, 7424
	w := newWorkload(workloadOptions{accountCount: 100_000, blockSize: 100, isUniform: true})
	builder, resident := buildCheckpoint(t, w, 0)
	paged, err := builder.openState(w.network.Genesis, false)
	require.NoError(t, err)
	paged.SetResidentLimit(30_000)
	paged.OmitReceipts()
	var bodies []*protocol.Body
	for range 2 * blockCount {
		bodies = append(bodies, w.makeBody(t))
		executeBody(t, resident, bodies[len(bodies)-1])
	}
	var before, after runtime.MemStats
	for index, body := range bodies {
		if index == blockCount {
			runtime.ReadMemStats(&before)
		}
		executeBody(t, paged, body)
	}
	runtime.ReadMemStats(&after)
	require.Equal(t, resident.Head().Hash, paged.Head().Hash)
	// A transfer reads 1.4 pages.
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/(blockCount*w.blockSize), pageBytes)
}
