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
	expectViolation(t, runWithLoadProcesses(t, "stall-phones"), "LIVENESS")
}

func TestLongKnownIssueCombinedFaults(t *testing.T) {
	result := runWithLoadProcesses(t, "combined-committees", "--set", "network.history_epochs=0")
	expectViolation(t, result, "LIVENESS")
	expectViolation(t, result, "ISOLATION")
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
