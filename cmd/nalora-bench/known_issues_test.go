//go:build external

package main

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

// expectViolation also accepts an undecided promise, because saturated load processes can turn a violation into that.
func expectViolation(t *testing.T, result *report.Report, promise string) {
	verdict := result.Promises[promise]
	assert.True(knownissue.ExpectFailure(t), verdict.Held && verdict.Undecided == 0, "%s: %+v", promise, verdict)
}

// The first scenario has 25,000 waiting clients, and is expected to hold. The second has 100,000.
func TestLongKnownIssuePhonesAfterStall(t *testing.T) {
	result := runScenarioFile(t, "stall-phones", "--set", "network.gateways_per_shard=3", "--set", `network.epoch_duration="30s"`)
	require.Zero(t, result.Results["unknown"])
	expectViolation(t, result, "LIVENESS")

	result = runScenarioFile(t, "stall-epoch")
	require.Len(t, result.Stalls, 1)
	require.Contains(t, result.Stalls[0].Waiting, "returning_phone")
	assert.Zero(knownissue.ExpectFailure(t), result.Results["unknown"])
	assert.LessOrEqual(knownissue.ExpectFailure(t), result.Stalls[0].Waiting["returning_phone"].Max, report.Number(5000))
}

func TestLongKnownIssuePhoneOverload(t *testing.T) {
	const capacity, firstSecond, endSecond = 50, 2, 7
	var settledCount float64
	result := runScenarioFile(t, "phones-overload", "--set", "load.rate=500", "--set", "load.phone_browser_share=1.0")
	for _, point := range result.Timeline[firstSecond:endSecond] {
		settledCount += float64(point.SettledPerSecond)
	}
	assert.GreaterOrEqual(knownissue.ExpectFailure(t), settledCount/(endSecond-firstSecond), 0.9*capacity)
}

func TestLongKnownIssueCombinedFaults(t *testing.T) {
	expectViolation(t, runScenarioFile(t, "combined-committees"), "LIVENESS")
}

func TestLongKnownIssueNeededSlowMember(t *testing.T) {
	expectViolation(t, runScenarioFile(t, "slow-after-stall"), "LIVENESS")
}

// runScenarioFile returns the report of a file in scenarios/, also if the run violates a promise.
func runScenarioFile(t *testing.T, scenarioName string, flags ...string) *report.Report {
	directory := t.TempDir()
	t.Log(
		executeCommand(
			t,
			append([]string{"run", "../../scenarios/" + scenarioName + ".toml", "--output", directory, "--pin=false"}, flags...)...),
	)
	result := readReport(t, directory)
	require.Positive(t, result.Results["settled"])
	return result
}

func TestLongKnownIssueWakeUpCrowd(t *testing.T) {
	result := runScenarioFile(t, "wake-crowd")
	expectViolation(t, result, "LIGHT-CLIENT")
	assert.Empty(knownissue.ExpectFailure(t), result.Wakes[0].Failures)
}

func TestLongKnownIssueEmptyDiskWithLargeGenesis(t *testing.T) {
	expectViolation(t, runScenarioFile(t, "large-genesis"), "LIVENESS")
}

func TestLongKnownIssueRestartOfALargeShard(t *testing.T) {
	expectViolation(t, runScenarioFile(t, "national-restart"), "LIVENESS")
}

func TestLongKnownIssueReturningRegionDrainsSlowly(t *testing.T) {
	result := runScenarioFile(t, "targets/region-return", "--set", "drain_timeout=40s")
	require.NotEmpty(t, result.Requirements)
	drain := result.Requirements[0]
	require.Equal(t, "stall_drain, ms", drain.Name)
	assert.True(knownissue.ExpectFailure(t), drain.IsMet, "%+v", drain)
}

// After the epoch change a client needs a source and two witnesses. The other shards' gateways have not seen the closing header.
func TestKnownIssueIsolatedShardLacksWitnesses(t *testing.T) {
	directory, _ := executeScenario(t, "duration=9s", "network.gateways_per_shard=3", "network.epoch_duration=2s",
		"load.cross_shard_share=0.0",
		`fault=[{at="1s", duration="7s", type="isolate", shards=[0]}, {at="1s", duration="7s", type="kill", shards=[0], gateways=[0]}]`)
	result := readReport(t, directory)
	require.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
	require.Empty(t, result.Stalls)
	assert.Less(knownissue.ExpectFailure(t), result.SameShard.Max, report.Number(3000))
}

func computeMeanRate(points []report.TimelinePoint) (rate report.Number) {
	for _, point := range points {
		rate += point.SettledPerSecond / report.Number(len(points))
	}
	return rate
}

// Both networks write to the disk of the temporary directory. Their rates fell by half after 14 s.
func TestLongKnownIssueOverloadOnASharedDisk(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	var runs sync.WaitGroup
	for _, directory := range directories {
		runs.Go(func() {
			t.Log(executeCommand(t, "run", "../../scenarios/overload.toml", "--output", directory, "--pin=false",
				"--set", "duration=28s", "--set", "load.rate=130000"))
		})
	}
	runs.Wait()
	for _, directory := range directories {
		result := readReport(t, directory)
		require.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
		require.Equal(t, report.Number(1), result.Timeline[1].Time)
		earlyRate, lateRate := computeMeanRate(result.Timeline[2:14]), computeMeanRate(result.Timeline[16:28])
		t.Logf("settled per second: %.0f from 2 to 14 s, and %.0f from 16 to 28 s", earlyRate, lateRate)
		assert.Greater(knownissue.ExpectFailure(t), lateRate, earlyRate*2/3)
	}
}
