// Package genesis builds a network's genesis and reads and writes its files: the public genesis file,
// and one private allocations file per shard.
package genesis

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// FileName is the conventional name of the genesis file.
const FileName = "genesis.json"

const fileVersion = 1

const addressBytes, allocationBytes = 22, 30

type genesisFile struct {
	Version int `json:"version"`
	protocol.Genesis
}

// GetAllocationsFileName returns the conventional name of the allocations file of shard.
func GetAllocationsFileName(shard protocol.ShardID) string {
	return fmt.Sprintf("allocations-%d.bin", shard)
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

// LoadAllocations reads an allocations file. ledger.NewState checks the result against the genesis.
func LoadAllocations(path string) (protocol.Allocations, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf(`read the allocations file (key "allocations"): %w`, err)
	}
	allocations := decodeValidAllocations(data)
	if allocations == nil {
		if err := codec.Decode(data, &allocations); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return allocations, nil
}

// CountAllocations returns the number of allocations in a file by its size, or 0 if LoadAllocations cannot read it.
func CountAllocations(path string) uint64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return uint64(info.Size()) / allocationBytes // The header is shorter than one allocation.
}

// decodeValidAllocations is codec.Decode with one allocation of memory, which the size of data justifies.
// It returns nil if data is invalid.
func decodeValidAllocations(data []byte) protocol.Allocations {
	count, empty := len(data)/allocationBytes, codec.Encode(new(protocol.Allocations))
	data, hasPrefix := bytes.CutPrefix(data, binary.AppendUvarint(empty[:len(empty)-1], uint64(count)))
	if !hasPrefix || count == 0 || len(data) != count*allocationBytes {
		return nil
	}
	allocations := make(protocol.Allocations, count)
	for index := range allocations {
		target, encoded := &allocations[index], data[index*allocationBytes:]
		target.Address.Shard = protocol.ShardID(binary.BigEndian.Uint16(encoded))
		target.Address.KeyHash, target.Balance = [20]byte(encoded[2:]), binary.BigEndian.Uint64(encoded[addressBytes:])
	}
	return allocations
}

// WriteAllocations atomically writes an allocations file that only its owner can read.
func WriteAllocations(path string, allocations protocol.Allocations) error {
	return atomicfile.WriteBytes(path, codec.Encode(&allocations), 0o600)
}
