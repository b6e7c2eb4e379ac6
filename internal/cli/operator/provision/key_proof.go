package provision

import (
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/node/keys"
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
	// A validator that has run before may still have to erase its stored key, because it retired while it was stopped.
	_, lockErr := os.Stat(filepath.Join(settings.SignerDirectory, config.LockFileName))
	if consensusKey == nil || needsNewKey || lockErr == nil || signer.HasReplacementKey() {
		if consensusKey, err = signer.CreateReplacementKey(); err != nil {
			return proof, err
		}
	}
	return protocol.NewKeyProof(loaded.ComputeNetworkID(), owner, signer.NodeKey(), consensusKey), nil
}
