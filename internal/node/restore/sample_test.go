package restore_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

var shouldRecordSample = flag.Bool("record-sample", false, "write this version's archive to testdata, which each release does once")

// recordSample writes one copy of an archive, and the hash of its tip. It has a snapshot, an epoch change and a restart ceremony.
func recordSample(t *testing.T, directory string) {
	f := newFixture(t)
	f.newBranch().appendPayments(3, 1).closeEpoch().appendPayments(1, 1).uploadSnapshot()
	kept := f.newBranch().appendPayments(3, 1).closeEpoch().appendPayments(2, 1).holdCeremony(restartView)
	kept.uploadRestart()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, os.DirFS(f.config.Copies[0].String())))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "tip"), []byte(kept.reference.State.Head().Hash.String()), 0o600))
}

func TestSampleOfEachVersionRestoresANode(t *testing.T) {
	current := filepath.Join(t.TempDir(), "current")
	if *shouldRecordSample {
		current = fmt.Sprintf("testdata/version%d", protocol.Version)
	}
	recordSample(t, current)
	released, err := filepath.Glob("testdata/version*")
	require.NoError(t, err)
	for _, directory := range append(released, current) {
		f := newFixture(t)
		f.config.Copies = []objectstore.Store{objectstore.Directory(directory)}
		result, err := f.runRestore(f.newNode(), nil)
		require.NoError(t, err, directory)
		expected, err := os.ReadFile(filepath.Join(directory, "tip"))
		require.NoError(t, err)
		require.Equal(t, string(expected), result.Hash.String(), directory)
		require.Positive(t, result.SnapshotHeight, directory)
		require.Empty(t, result.Warnings, directory)
	}
}
