package index

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol/codec"
)

// ReadRecoveryPoint returns what Open and GetMinValue would. It writes nothing, so the owner of directory may be running.
func ReadRecoveryPoint(fileSystem vfs.FS, directory string) (point []byte, minValue uint64, _ error) {
	log, records, err := store.OpenLog(fileSystem, fileSystem.PathJoin(directory, manifestName))
	if err != nil {
		return nil, 0, err
	}
	var stored manifest
	if len(records) > 0 {
		err = codec.Decode(records[0], &stored)
	}
	return stored.recoveryPoint, stored.minValue, errors.Join(err, log.Abandon())
}
