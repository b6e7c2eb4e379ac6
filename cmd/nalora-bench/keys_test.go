package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

// Each shard remembers 8 keys, so the transfers that waited for the end of the stall have stale points and are signed again.
func TestKeyedTransfersSettleOnceThroughAStall(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=4s", "network.recent_keys=8",
		"load.keyed_share=0.8", "load.reference_bytes=16", "load.new_account_share=0.1",
		`fault=[{at="1s", duration="1s", type="kill", shards=[1], validators=[0, 2]}]`)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
}

func TestTraceWithPaymentKeys(t *testing.T) {
	t.Parallel()
	_, directory := runScenario(t, "load.trace=kinds.csv", "duration=2s", "load.keyed_share=1")
	rows := readCSV(t, filepath.Join(directory, report.HistoryFile))
	// The first two rows are simultaneous and share a key, so either can win.
	assert.ElementsMatch(t, []string{"settled", "not_executed"}, []string{rows[0][10], rows[1][10]})
	assert.Equal(t, []string{"1000000000001", "1000000000001"}, []string{rows[0][5], rows[1][5]})
}
