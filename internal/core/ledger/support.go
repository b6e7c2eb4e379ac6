package ledger

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// CheckSupport fails with ErrUnsupportedVersion unless a release with supportedVersion can execute the epoch of document.
func CheckSupport(document *protocol.StakeDocument, supportedVersion uint64) error {
	if document.ProtocolVersion <= supportedVersion {
		return nil
	}
	return fmt.Errorf("%w: shard %d runs version %d in epoch %d, and this release supports only up to version %d; "+
		"install a newer release and start it on the same directories",
		ErrUnsupportedVersion, document.Shard, document.ProtocolVersion, document.Epoch, supportedVersion)
}
