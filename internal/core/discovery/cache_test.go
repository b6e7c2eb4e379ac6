package discovery

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFirstCacheSurvivesAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, writeCache(fileSystem, "/directory", &cache{}))
	_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/directory")
	require.NoError(t, err)
}
