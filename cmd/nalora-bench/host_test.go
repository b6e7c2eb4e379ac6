package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// progressWatcher is a log that calls onProgress at each progress line of the load.
type progressWatcher struct{ onProgress func() }

func (w progressWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("msg=running")) {
		w.onProgress()
	}
	return len(line), nil
}

func TestInterruptedLoadWritesItsRecordWithPendingRows(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	root := newRootCommand()
	root.SetArgs([]string{
		"run", "testdata/small.toml", "--output", directory, "--pin=false", "--keep-data",
		"--set", "duration=60s", "--set", "load.processes=1", "--set", "load.phone_share=0.5",
		"--set", `fault=[{at="0s", type="pause", shards=[1], validators=[0, 1]}]`,
	})
	root.SetOut(t.Output())
	root.SetErr(progressWatcher{interrupt})
	require.ErrorIs(t, root.ExecuteContext(ctx), context.Canceled)

	paths, err := filepath.Glob(filepath.Join(directory, "network-*", "load-0"+record.FileExtension))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	load, err := record.ReadFile(paths[0])
	require.NoError(t, err)
	outcomes := load.Loads[0].Outcomes
	assert.True(t, slices.ContainsFunc(outcomes, func(outcome record.Outcome) bool {
		return outcome.Result == record.ResultUnknown && outcome.SendLagMicros != record.Never
	}), "expected a row that was submitted and has no result")
	assert.EqualValues(t, record.Never, outcomes[len(outcomes)-1].SendLagMicros, "the last row was not due")
}

func TestNodesUseTheArchiveOfTheFlag(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "archive.toml")
	run := func(archiveTable string) error {
		require.NoError(t, os.WriteFile(archivePath, []byte(archiveTable), 0o600))
		return executeCommand(t, "run", "testdata/small.toml", "--output", directory, "--pin=false", "--keep-data",
			"--set", "duration=1s", "--set", "network.disk_budget_mib=1024", "--archive", archivePath)
	}
	require.ErrorContains(t, run(""), `"archive.copies": has no entry`)
	require.ErrorContains(t, run("[[archive.copies]]\nbucket = 'history'"), `"archive.copies[0]"`)
	require.NoError(t, run("[[archive.copies]]\ndirectory = 'first'\n[[archive.copies]]\ndirectory = 'second'"))

	configPaths, err := filepath.Glob(filepath.Join(directory, "network-*", "*", "config.toml"))
	require.NoError(t, err)
	require.NotEmpty(t, configPaths)
	for _, path := range configPaths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.Regexp(t, `(?s)\.\./\.\./first'.*\.\./\.\./second'`, string(text))
		assert.NotContains(t, string(text), "archive-1")
	}
}
