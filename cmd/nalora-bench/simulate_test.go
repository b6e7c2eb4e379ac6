package main

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/simulation"
)

func runSimulateCommand(t *testing.T, arguments ...string) ([]byte, error) {
	t.Helper()
	var output bytes.Buffer
	command := newSimulateCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func TestSimulateSummarizesAnInclusiveRange(t *testing.T) {
	output, err := runSimulateCommand(t, "--seeds", "1..2", "--json")
	require.NoError(t, err)
	var summary simulationSummary
	require.NoError(t, json.Unmarshal(output, &summary))
	assert.Equal(t, 2, summary.SeedCount)
	assert.Positive(t, summary.Counts[string(simulation.TagFinality)])
}

func TestSimulateRefusesInvalidFlags(t *testing.T) {
	for _, seeds := range []string{"", "5..2", "1..", "-1", "1...3", "a..b"} {
		_, err := runSimulateCommand(t, "--seeds", seeds)
		require.ErrorContains(t, err, "--seeds is", seeds)
	}
	_, err := runSimulateCommand(t, "--seeds", "1..2", "--trace")
	require.ErrorContains(t, err, "single seed")
	_, err = runSimulateCommand(t, "--seeds", "1", "--behavior", "unknown")
	require.ErrorContains(t, err, "--behavior is")
	_, err = runSimulateCommand(t, "--seeds", "1", "--workers", "0")
	require.ErrorContains(t, err, "at least 1 worker")
}

func TestSimulatePrintsTheSeedOfAFailure(t *testing.T) {
	var output bytes.Buffer
	var summary simulationSummary
	summary.addResult(&output, simulation.Result{Seed: 417, Violation: &simulation.Violation{Tag: simulation.TagLiveness}})
	assert.Contains(t, output.String(), "seed 417 violates LIVENESS")
	assert.Equal(t, 1, summary.FailureCount)
}
