package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUpgradeRestartsEachNodeInTurnWithTheOtherProgram(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	executable, err := os.Executable()
	require.NoError(t, err)
	logPath := filepath.Join(directory, "starts.log")
	for _, name := range []string{"old", "new"} {
		script := fmt.Sprintf("#!/bin/sh\necho \"%s $1\" >>%q\nexec %q \"$@\"\n", name, logPath, executable)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(script), 0o700))
	}
	result, _ := runScenario(t, "duration=5s", "network.program="+filepath.Join(directory, "old"),
		fmt.Sprintf(`fault=[{at="0.5s", type="upgrade", stagger="1s", shards=[1], validators=[0, 1], gateways=[1], program=%q},
			{at="3.5s", duration="0.5s", type="kill", shards=[1], validators=[0]}]`, filepath.Join(directory, "new")))
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
	text, err := os.ReadFile(logPath)
	require.NoError(t, err)
	starts := strings.Split(strings.TrimSpace(string(text)), "\n")
	assert.Equal(t, 12, strings.Count(string(text), "old "))
	assert.ElementsMatch(t, []string{"new node", "new node", "new gateway", "new node"}, starts[12:])
	assert.Len(t, result.Restarts, 4)
}
