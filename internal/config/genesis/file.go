// Package genesis builds a network's genesis and reads and writes its files: the public genesis file,
// and one private allocations file per shard.
package genesis

import (
	"fmt"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/protocol"
)

// FileName is the conventional name of the genesis file.
const FileName = "genesis.json"

const fileVersion = 1

type genesisFile struct {
	Version int `json:"version"`
	protocol.Genesis
}

// Load reads and validates a genesis file.
func Load(path string) (*protocol.Genesis, error) {
	var file genesisFile
	if err := configfile.DecodeJSONFile(path, fileVersion, &file); err != nil {
		return nil, fmt.Errorf("read the genesis file: %w", err)
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.Genesis, nil
}

// Write atomically writes a genesis file.
func Write(path string, genesis *protocol.Genesis) error {
	return configfile.EncodeJSONFile(path, genesisFile{Version: fileVersion, Genesis: *genesis})
}
