//go:build unix

package objectstore

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupCanUseTheEntriesOfADirectoryThatItCanWrite(t *testing.T) {
	for rootMode, expectedModes := range map[fs.FileMode][]fs.FileMode{0o770: {0o770, 0o770, 0o640}, 0o755: {0o700, 0o700, 0o600}} {
		directory := t.TempDir()
		require.NoError(t, os.Chmod(directory, rootMode))
		for range 2 {
			require.NoError(t, Directory(directory).Put(t.Context(), "network/blocks/1", []byte{1}))
			for index, name := range []string{"network", "network/blocks", "network/blocks/1"} {
				information, err := os.Stat(filepath.Join(directory, name))
				require.NoError(t, err)
				require.Equal(t, expectedModes[index], information.Mode().Perm(), name)
			}
		}
	}
}
