package provision

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// CreateValidatorSigner creates a signer directory with a complete vote log. consensusKey must never
// have signed a vote. It fails if the directory already has keys.
func CreateValidatorSigner(fileSystem vfs.FS, directory string, nodeKey, consensusKey *protocol.PrivateKey) error {
	if err := keys.CreateSigner(fileSystem, directory, nodeKey, consensusKey); err != nil {
		return err
	}
	voteLog, _, err := store.OpenLog(fileSystem, fileSystem.PathJoin(directory, consensus.LogFileName))
	if err != nil {
		return err
	}
	return errors.Join(voteLog.Append(consensus.EncodeGenesisRecord()), voteLog.Close())
}
