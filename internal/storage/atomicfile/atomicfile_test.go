package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireOnlyFile(t *testing.T, path, expectedContent string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expectedContent, string(content))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestWriteStagesPrivatelyBesideItsTarget(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, WriteBytes(path, []byte("old"), 0o644))
	require.NoError(t, Write(path, 0o600, func(writer io.Writer) error {
		stagingPaths, err := filepath.Glob(filepath.Join(filepath.Dir(path), ".staging-*"))
		require.NoError(t, err)
		require.Len(t, stagingPaths, 1)
		require.NoError(t, CheckPrivate(stagingPaths[0], 0o600))
		_, err = io.WriteString(writer, "new")
		return err
	}))
	requireOnlyFile(t, path, "new")
	require.NoError(t, CheckPrivate(path, 0o600))
}

func TestFailedWriteKeepsThePreviousContent(t *testing.T) {
	path, errSource := filepath.Join(t.TempDir(), "output"), errors.New("the source failed")
	require.NoError(t, WriteBytes(path, []byte("old"), 0o600))
	require.ErrorIs(t, Write(path, 0o600, func(writer io.Writer) error {
		_, err := io.WriteString(writer, "partial")
		return errors.Join(err, errSource)
	}), errSource)
	requireOnlyFile(t, path, "old")
}

func TestWriteErrorNamesTheTarget(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing", "output")
	err := WriteBytes(path, nil, 0o600)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorContains(t, err, "write "+path+": ")
}

func TestCreateNeverReplacesAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, Create(path, []byte("first"), 0o600))
	require.ErrorIs(t, Create(path, []byte("second"), 0o600), fs.ErrExist)
	requireOnlyFile(t, path, "first")
}

func TestCheckPrivateRefusesAPublicFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.ErrorIs(t, CheckPrivate(path, 0o600), fs.ErrNotExist)
	require.NoError(t, Create(path, nil, 0o600))
	grantPublicRead(t, path)
	require.ErrorContains(t, CheckPrivate(path, 0o600), path)
	require.ErrorContains(t, CheckPrivate(path, 0o640), path)
}
