package provision

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

// ProveKeys returns the proof with which owner registers a validator's keys or changes to them. It
// names the replacement consensus key if there is one. It generates that key if needsNewKey is set, or if
// the validator has erased its key after leaving. So a repeated call names the same key.
func ProveKeys(settings *config.Node, owner protocol.Address, needsNewKey bool) (proof protocol.KeyProof, err error) {
	loaded, err := genesis.Load(settings.Genesis)
	if err != nil {
		return proof, err
	}
	signer, err := keys.LoadSigner(vfs.Default, settings.SignerDirectory)
	if err != nil {
		return proof, err
	}
	replacementPath := filepath.Join(settings.SignerDirectory, keys.ReplacementKeyFile)
	consensusKey, err := keys.ReadFile(vfs.Default, replacementPath)
	if errors.Is(err, fs.ErrNotExist) {
		consensusKey, err = signer.StoredConsensusKey(), nil
		if consensusKey == nil || needsNewKey {
			consensusKey = protocol.GeneratePrivateKey()
			err = keys.CreateFile(vfs.Default, replacementPath, consensusKey)
		}
	}
	if err != nil {
		return proof, err
	}
	return protocol.NewKeyProof(loaded.ComputeNetworkID(), owner, signer.NodeKey(), consensusKey), nil
}
