//go:build unix

package keys

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// modeSamplingFS records the mode of each file at the time when it is opened for writing.
type modeSamplingFS struct {
	vfs.FS
	modes []fs.FileMode
}

func (f *modeSamplingFS) recordMode(path string) {
	if info, err := os.Stat(path); err == nil {
		f.modes = append(f.modes, info.Mode().Perm())
	}
}

func (f *modeSamplingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.recordMode(path)
	return f.FS.Create(path, category)
}

func (f *modeSamplingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.recordMode(path)
	return f.FS.OpenReadWrite(path, category, options...)
}

func TestKeyFileIsNeverReadableByOthers(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	fileSystem, path := &modeSamplingFS{FS: vfs.Default}, filepath.Join(t.TempDir(), "union.key")
	require.NoError(t, os.WriteFile(path+".tmp", nil, 0o644))
	require.NoError(t, CreateFile(fileSystem, path, protocol.GeneratePrivateKey()))
	require.Equal(t, []fs.FileMode{0o600}, fileSystem.modes)
}

// Root can write a file of any mode, so the test checks the mode instead of the error.
func TestReadOnlyKeyFileIsMadeWritableAndErased(t *testing.T) {
	fileSystem, path := &modeSamplingFS{FS: vfs.Default}, filepath.Join(t.TempDir(), ConsensusKeyFile)
	require.NoError(t, CreateFile(vfs.Default, path, protocol.GeneratePrivateKey()))
	require.NoError(t, os.Chmod(path, 0o400))
	require.NoError(t, (&Signer{fileSystem: fileSystem}).removeKeyFile(path))
	require.Equal(t, []fs.FileMode{0o600}, fileSystem.modes)
	require.NoFileExists(t, path)
}
