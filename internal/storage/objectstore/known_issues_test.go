//go:build external

package objectstore_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueArchiveDirectoryIsPrivate(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o770|fs.ModeSetgid))
	require.NoError(t, objectstore.Directory(directory).Put(t.Context(), "blocks/1", []byte{1}))
	for _, name := range []string{"blocks", "blocks/1"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		assert.NotZero(knownissue.ExpectFailure(t), info.Mode()&0o040, "the directory's group cannot read %s", name)
	}
}
