//go:build external

package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

// runWithLoadProcesses returns the report of a file in scenarios/, also if the run violates a promise.
func runWithLoadProcesses(t *testing.T, scenarioName string, flags ...string) *report.Report {
	program, directory := filepath.Join(t.TempDir(), "nalora-bench"), t.TempDir()
	output, err := exec.Command("go", "build", "-o", program, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	arguments := append([]string{program, "../../scenarios/" + scenarioName + ".toml", "6", directory}, flags...)
	output, err = exec.Command("../../scripts/run-with-load-processes", arguments...).CombinedOutput()
	t.Logf("%v: %s", err, output)
	result := readReport(t, directory)
	require.Empty(t, result.MissingHosts)
	require.Positive(t, result.Results["settled"])
	return result
}

func expectViolation(t *testing.T, result *report.Report, promise string) {
	assert.Empty(knownissue.ExpectFailure(t), result.Promises[promise].Examples, promise)
}

func TestLongKnownIssuePhonesAfterStall(t *testing.T) {
	result := runWithLoadProcesses(t, "stall-phones", "--set", "network.gateways_per_shard=3", "--set", `network.epoch_duration="30s"`)
	require.Zero(t, result.Results["unknown"])
	expectViolation(t, result, "LIVENESS")
}

func TestLongKnownIssueCombinedFaults(t *testing.T) {
	t.Setenv("SETUP_SECONDS", "25")
	expectViolation(t, runWithLoadProcesses(t, "combined-committees"), "LIVENESS")
}

// runInOneProcess is runWithLoadProcesses for a scenario whose setup needs more than that script's 8 s.
func runInOneProcess(t *testing.T, scenarioName string) *report.Report {
	directory := t.TempDir()
	t.Log(executeCommand(t, "run", "../../scenarios/"+scenarioName+".toml", "--output", directory, "--pin=false"))
	result := readReport(t, directory)
	require.Positive(t, result.Results["settled"])
	return result
}

func TestLongKnownIssueWakeUpCrowd(t *testing.T) {
	result := runInOneProcess(t, "wake-crowd")
	expectViolation(t, result, "LIGHT-CLIENT")
	assert.Empty(knownissue.ExpectFailure(t), result.Wakes[0].Failures)
}

func TestLongKnownIssueEmptyDiskWithLargeGenesis(t *testing.T) {
	expectViolation(t, runInOneProcess(t, "large-genesis"), "LIVENESS")
}
