package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/check"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

func TestPausedAndKilledLoadProcessesLeaveOnlyTheirOwnRowsUndecided(t *testing.T) {
	t.Parallel()
	directory, err := executeScenario(t, "duration=6s", "load.processes=3", "load.keyed_share=0.5",
		`fault=[{at="1s", duration="4s", type="pause", loads=[1]}, {at="2s", type="kill", loads=[2]}]`)
	require.ErrorIs(t, err, errUndecided)
	result := readReport(t, directory)
	for _, tag := range check.Tags {
		verdict := result.Promises[tag]
		assert.True(t, verdict.Held && verdict.Facts > verdict.Undecided, "%s: %+v", tag, verdict)
		assert.Equal(t, verdict.Undecided, verdict.UndecidedCauses["load-1"]+verdict.UndecidedCauses["load-2"], "%s: %+v", tag, verdict)
	}
	assert.Positive(t, result.Promises[check.Liveness].UndecidedCauses["load-1"])
	paused, killed := result.Loads[1], result.Loads[2]
	assert.True(t, paused.IsSlow && !paused.IsLost && killed.IsLost)
	assert.Greater(t, paused.LongestPause, report.Number(3000))
	assert.Equal(t, map[string]int{"settled": result.Submissions - killed.RowCount, "unknown": killed.RowCount}, result.Results)
	assert.Greater(t, result.SameShard.Max, report.Number(1e299), "the headline keeps the lost rows")
	assert.Less(t, result.WithoutSlowLoads.SameShard.Max, report.Number(3000))
	for _, row := range readCSV(t, filepath.Join(directory, report.HistoryFile)) {
		require.Equal(t, row[10] == "unknown", row[6] == "", "row %s", row[0])
	}
}
