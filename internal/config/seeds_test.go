package config_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
)

func TestSavedSeedsPrecedeConfiguredOnes(t *testing.T) {
	old, moved, kept := config.Peer{Address: "old:1"}, config.Peer{Address: "new:1"}, config.Peer{Address: "kept:1"}
	old.NodeKey[0], moved.NodeKey[0], kept.NodeKey[0] = 1, 1, 2
	settings := &config.Node{SignerDirectory: t.TempDir(), Seeds: []config.Peer{old, kept}}
	seeds, err := settings.LoadSeeds()
	require.NoError(t, err)
	require.Equal(t, settings.Seeds, seeds)

	require.NoError(t, configfile.EncodeFile(settings.GetSeedsPath(), map[string]any{"seeds": []config.Peer{moved, kept}}))
	seeds, err = settings.LoadSeeds()
	require.NoError(t, err)
	require.Equal(t, []config.Peer{moved, kept, old}, seeds)

	require.NoError(t, os.WriteFile(settings.GetSeedsPath(), []byte("[[seeds"), 0o600))
	seeds, err = settings.LoadSeeds()
	require.ErrorContains(t, err, "seeds.toml")
	require.Equal(t, settings.Seeds, seeds)
}
