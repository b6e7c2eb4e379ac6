package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// evidenceSuffix extends a checkpoint's path to that of the first checkpoint with Evidence.
const evidenceSuffix = ".evidence"

// FileStore is a lightclient.Store with one file per network and shard. Processes may share it: a checkpoint
// with Evidence goes to a second file, which takes precedence and which a later save does not replace.
type FileStore struct {
	directory string
}

// NewFileStore returns a store in directory, which is created when the first checkpoint is saved.
func NewFileStore(directory string) *FileStore { return &FileStore{directory} }

func (s *FileStore) buildPath(network protocol.NetworkID, shard protocol.ShardID) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-shard-%d.checkpoint", network, shard))
}

// LoadCheckpoint implements lightclient.Store.
func (s *FileStore) LoadCheckpoint(network protocol.NetworkID, shard protocol.ShardID) (*lightclient.Checkpoint, error) {
	checkpoint, path := &lightclient.Checkpoint{}, s.buildPath(network, shard)
	isFound, err := readRecord(path+evidenceSuffix, checkpoint)
	if !isFound && err == nil {
		isFound, err = readRecord(path, checkpoint)
	}
	if !isFound {
		return nil, err
	}
	return checkpoint, nil
}

// SaveCheckpoint implements lightclient.Store.
func (s *FileStore) SaveCheckpoint(checkpoint *lightclient.Checkpoint) error {
	path := s.buildPath(checkpoint.Network, checkpoint.Document.Shard)
	if checkpoint.Evidence != nil {
		path += evidenceSuffix
		// If two processes pass this check at once, the file holds the evidence of one of them.
		if _, err := os.Stat(path); err == nil {
			return nil
		}
	}
	err := os.MkdirAll(s.directory, 0o700)
	if err == nil {
		err = writeRecord(path, checkpoint)
	}
	if err != nil {
		return fmt.Errorf("the state directory %s is not writable: %w", s.directory, err)
	}
	return nil
}

// heightSuffix extends a checkpoint's path to that of a directory of empty files, whose highest name is the saved height. Processes
// only add names and delete lower ones, so they need no lock.
const heightSuffix = ".height"

func listHeights(directory string) (heights []uint64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if height, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			heights = append(heights, height)
		}
	}
	return heights
}

// LoadHeight implements lightclient.HeightStore.
func (s *FileStore) LoadHeight(network protocol.NetworkID, shard protocol.ShardID) uint64 {
	return slices.Max(append(listHeights(s.buildPath(network, shard)+heightSuffix), 0))
}

// SaveHeight implements lightclient.HeightStore.
func (s *FileStore) SaveHeight(network protocol.NetworkID, shard protocol.ShardID, height uint64) {
	directory := s.buildPath(network, shard) + heightSuffix
	buildName := func(height uint64) string { return filepath.Join(directory, strconv.FormatUint(height, 10)) }
	if os.MkdirAll(directory, 0o700) != nil || os.WriteFile(buildName(height), nil, 0o600) != nil {
		return
	}
	for _, saved := range listHeights(directory) {
		if saved < height {
			_ = os.Remove(buildName(saved))
		}
	}
}

func (s *FileStore) buildSigningPath(network protocol.NetworkID, address protocol.Address) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-%s.signing", network, address))
}

// LoadSigningState implements SigningStore.
func (s *FileStore) LoadSigningState(network protocol.NetworkID, address protocol.Address) *SigningState {
	state := &SigningState{}
	if isFound, _ := readRecord(s.buildSigningPath(network, address), state); !isFound {
		return nil
	}
	return state
}

// SaveSigningState implements SigningStore.
func (s *FileStore) SaveSigningState(network protocol.NetworkID, address protocol.Address, state SigningState) {
	if os.MkdirAll(s.directory, 0o700) == nil {
		_ = writeRecord(s.buildSigningPath(network, address), &state)
	}
}

func (s *FileStore) buildGatewayListPath(network protocol.NetworkID) string {
	return filepath.Join(s.directory, network.String()+".gateways")
}

// LoadGatewayList implements GatewayListStore.
func (s *FileStore) LoadGatewayList(network protocol.NetworkID) *protocol.GatewayList {
	list := &protocol.GatewayList{}
	if isFound, _ := readRecord(s.buildGatewayListPath(network), list); !isFound {
		return nil
	}
	return list
}

// SaveGatewayList implements GatewayListStore.
func (s *FileStore) SaveGatewayList(network protocol.NetworkID, list *protocol.GatewayList) {
	if os.MkdirAll(s.directory, 0o700) == nil {
		_ = writeRecord(s.buildGatewayListPath(network), list)
	}
}

func (s *FileStore) buildOperationPath(id protocol.Hash) string {
	return filepath.Join(s.directory, "operations", id.String())
}

// saveOperationHash reports no error, because a missing hash only leaves the result of a repeated operation unknown.
func (s *FileStore) saveOperationHash(id, contentHash protocol.Hash) {
	if path := s.buildOperationPath(id); os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = writeRecord(path, &contentHash)
	}
}

func (s *FileStore) loadOperationHash(id protocol.Hash) (contentHash protocol.Hash, isFound bool) {
	isFound, _ = readRecord(s.buildOperationPath(id), &contentHash)
	return contentHash, isFound
}

// readRecord decodes a file that writeRecord wrote. A missing file is not an error.
func readRecord(path string, value codec.Value) (isFound bool, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	content, isValid := codec.CutChecksum(data)
	if !isValid {
		return false, fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	if err := codec.Decode(content, value); err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	return true, nil
}

// writeRecord atomically and durably replaces the file at path with the encoding of value and its SHA-256.
func writeRecord(path string, value codec.Value) error {
	return atomicfile.WriteBytes(path, codec.AppendChecksum(codec.Encode(value)), 0o600)
}
