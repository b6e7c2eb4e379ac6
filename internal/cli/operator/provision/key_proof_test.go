package provision_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

func TestRotationNamesNoKeyThatAnEarlierCopyOfTheSignerDirectoryHolds(t *testing.T) {
	c := newCeremony(t)
	_, err := c.generate(t, "output")
	require.NoError(t, err)
	settings := c.loadNode(t, "alpha", "alpha")
	loadSigner := func() *keys.Signer {
		signer, err := keys.LoadSigner(vfs.Default, settings.SignerDirectory)
		require.NoError(t, err)
		return signer
	}
	for _, needsNewKey := range []bool{true, true, false} {
		stolen := loadSigner()
		proof, err := provision.ProveKeys(settings, newAddress(0, 0), needsNewKey)
		require.NoError(t, err)
		require.Nil(t, stolen.FindConsensusKey(proof.ConsensusKey, 0))
		require.NotNil(t, loadSigner().FindConsensusKey(proof.ConsensusKey, 0))
	}
}

func TestProofOfAFormerValidatorSurvivesTheErasureOfItsOldKey(t *testing.T) {
	for name, test := range map[string]struct {
		isInGenesis, hasRun, isRestored bool
	}{"has run": {hasRun: true}, "restored": {isRestored: true}, "in the genesis": {isInGenesis: true}, "new": {}} {
		c := newCeremony(t)
		_, err := c.generate(t, "output")
		require.NoError(t, err)
		settings := c.loadNode(t, "alpha", "alpha")
		if !test.isInGenesis {
			settings.SignerDirectory = filepath.Join(t.TempDir(), "signer")
			require.NoError(t, provision.CreateValidatorSigner(
				vfs.Default, settings.SignerDirectory, protocol.GeneratePrivateKey(), protocol.GeneratePrivateKey()))
		}
		if test.hasRun {
			require.NoError(t, os.WriteFile(filepath.Join(settings.SignerDirectory, store.LockFileName), nil, 0o600))
		}
		if test.isRestored {
			require.NoError(t, os.RemoveAll(filepath.Join(settings.SignerDirectory, consensus.LogFileName)))
		}
		proof, err := provision.ProveKeys(settings, newAddress(0, 0), false)
		require.NoError(t, err)
		signer, err := keys.LoadSigner(vfs.Default, settings.SignerDirectory)
		require.NoError(t, err)
		require.Equal(t, name == "new", signer.StoredConsensusKey().PublicKey() == proof.ConsensusKey, name)
		require.NoError(t, signer.EraseConsensusKeys())
		require.Equal(t, name != "new", signer.FindConsensusKey(proof.ConsensusKey, 0) != nil, name)
	}
}
