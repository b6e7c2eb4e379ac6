package provision

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// ProveKeys returns the proof with which owner registers a validator's keys or changes to them. It
// generates a consensus key if needsNewKey is set, or if the stored one may be erased or replaced. It never
// names the replacement key of an earlier call, which a copy of the signer directory can contain.
func ProveKeys(settings *config.Node, owner protocol.Address, needsNewKey bool) (proof protocol.KeyProof, err error) {
	loaded, err := genesis.Load(settings.Genesis)
	if err != nil {
		return proof, err
	}
	signer, err := keys.LoadSigner(vfs.Default, settings.SignerDirectory)
	if err != nil {
		return proof, err
	}
	consensusKey := signer.StoredConsensusKey()
	if consensusKey == nil || needsNewKey || signer.HasReplacementKey() || !isUnused(settings, loaded, consensusKey.PublicKey()) {
		if consensusKey, err = signer.CreateReplacementKey(); err != nil {
			return proof, err
		}
	}
	return protocol.NewKeyProof(loaded.ComputeNetworkID(), owner, signer.NodeKey(), consensusKey), nil
}

// isUnused reports whether the signer directory is as `init` left it, and no committee has had its consensusKey. Any other key may
// belong to a validator that retired while it was stopped, and is then erased at the next start. A restored backup lacks the vote log.
func isUnused(settings *config.Node, loaded *protocol.Genesis, consensusKey protocol.PublicKey) bool {
	_, lockErr := os.Stat(filepath.Join(settings.SignerDirectory, store.LockFileName))
	_, logErr := os.Stat(filepath.Join(settings.SignerDirectory, consensus.LogFileName))
	isInGenesis := func(shard protocol.GenesisShard) bool {
		return slices.ContainsFunc(shard.Validators, func(validator protocol.GenesisValidator) bool {
			return validator.ConsensusKey == consensusKey
		})
	}
	return lockErr != nil && logErr == nil && !slices.ContainsFunc(loaded.Shards, isInGenesis)
}
