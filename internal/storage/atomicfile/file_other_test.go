//go:build !windows

package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func grantPublicRead(t *testing.T, path string) { require.NoError(t, os.Chmod(path, 0o644)) }

func TestWriteNeverWidensTheModeOfTheReplacedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config")
	require.NoError(t, WriteBytes(path, nil, 0o600))
	require.NoError(t, WriteBytes(path, nil, 0o644))
	require.NoError(t, CheckPrivate(path, 0o600))
}

func TestCheckPrivateAllowsAGroupOnlyOnRequest(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, Create(path, nil, 0o600))
	require.NoError(t, os.Chmod(path, 0o640))
	require.NoError(t, CheckPrivate(path, 0o640))
	require.ErrorContains(t, CheckPrivate(path, 0o600), "has mode 0640, expected mode 0600")
}
