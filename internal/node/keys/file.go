package keys

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	fileVersion  = 1
	maxFileBytes = 4096
)

// keyFile is the JSON content of a key file.
type keyFile struct {
	Version   int                `json:"version"`
	PublicKey protocol.PublicKey `json:"public_key"` // Detects a damaged Seed.
	Seed      string             `json:"seed"`
	Epoch     uint64             `json:"epoch,omitempty"` // Of a consensus key: the epoch in which it was announced.
}

// ReadFile returns the private key in the file at path. It refuses a file that other users can access.
func ReadFile(fileSystem vfs.FS, path string) (*protocol.PrivateKey, error) {
	key, _, err := readKeyFile(fileSystem, path)
	return key, err
}

// CreateFile durably writes key to a new file of mode 0600. The error wraps fs.ErrExist if path exists.
func CreateFile(fileSystem vfs.FS, path string, key *protocol.PrivateKey) error {
	if _, err := fileSystem.Stat(path); err == nil {
		return fmt.Errorf("create key file %s: %w", path, fs.ErrExist)
	}
	return writeKeyFile(fileSystem, path, key, 0)
}

func readKeyFile(fileSystem vfs.FS, path string) (key *protocol.PrivateKey, epoch uint64, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, 0, fmt.Errorf("read key file: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if store.IsOperatingSystemFile(file) {
		if err := atomicfile.CheckPrivate(path, 0o600); err != nil {
			return nil, 0, fmt.Errorf("key file %w", err)
		}
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err != nil {
		return nil, 0, err
	}
	if key, epoch, err = decodeKeyFile(data); err != nil {
		return nil, 0, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, epoch, nil
}

// decodeKeyFile wraps no parser error, because those quote their input.
func decodeKeyFile(data []byte) (key *protocol.PrivateKey, epoch uint64, err error) {
	var content keyFile
	if json.Unmarshal(data, &content) != nil {
		return nil, 0, errors.New("expected JSON with the fields version, public_key and seed")
	}
	if content.Version != fileVersion {
		return nil, 0, fmt.Errorf("unsupported version %d, expected %d", content.Version, fileVersion)
	}
	seed, err := hex.DecodeString(content.Seed)
	if err != nil || len(seed) != 32 {
		return nil, 0, errors.New("seed is not 64 hexadecimal digits")
	}
	key = protocol.NewPrivateKey([32]byte(seed))
	if key.PublicKey() != content.PublicKey {
		return nil, 0, errors.New("seed does not match public_key")
	}
	return key, content.Epoch, nil
}

// writeKeyFile atomically and durably creates or replaces the file at path.
func writeKeyFile(fileSystem vfs.FS, path string, key *protocol.PrivateKey, epoch uint64) error {
	seed := key.Seed()
	data, err := json.Marshal(keyFile{Version: fileVersion, PublicKey: key.PublicKey(), Seed: hex.EncodeToString(seed[:]), Epoch: epoch})
	if err != nil {
		return err
	}
	if err := store.ReplaceFile(fileSystem, path, append(data, '\n')); err != nil {
		return fmt.Errorf("write key file: %w", err)
	}
	return nil
}
