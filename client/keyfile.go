//go:build !js

package client

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

const (
	walletFileVersion  = 1
	maxWalletFileBytes = 4096
)

// WalletKey is an address with a key for it: the current one, the recovery key, or a delegate's.
type WalletKey struct {
	Address protocol.Address
	Key     *protocol.PrivateKey
}

type walletFile struct {
	Version   int                `json:"version"`
	Address   *protocol.Address  `json:"address"`
	PublicKey protocol.PublicKey `json:"public_key"` // Detects a damaged Seed.
	Seed      string             `json:"seed"`
}

// CreateWalletFile durably writes wallet to a new file of mode 0600. It never replaces a file.
func CreateWalletFile(path string, wallet WalletKey) error {
	seed := wallet.Key.Seed()
	data, err := json.Marshal(walletFile{
		Version:   walletFileVersion,
		Address:   &wallet.Address,
		PublicKey: wallet.Key.PublicKey(),
		Seed:      hex.EncodeToString(seed[:]),
	})
	if err != nil {
		return err
	}
	if err := atomicfile.Create(path, append(data, '\n'), 0o600); err != nil {
		return fmt.Errorf("create the wallet file: %w", err)
	}
	return nil
}

// LoadWalletFile reads a file that CreateWalletFile wrote. It refuses one that other users can access.
// Its errors quote nothing from the file.
func LoadWalletFile(path string) (WalletKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return WalletKey{}, fmt.Errorf("read the wallet file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return WalletKey{}, err
	}
	if !info.Mode().IsRegular() {
		return WalletKey{}, fmt.Errorf("wallet file %s has mode %s, expected a regular file", path, info.Mode())
	}
	if err := atomicfile.CheckPrivate(path, 0o600); err != nil {
		return WalletKey{}, fmt.Errorf("wallet file %w", err)
	}
	var content walletFile
	if json.NewDecoder(io.LimitReader(file, maxWalletFileBytes)).Decode(&content) != nil || content.Address == nil {
		return WalletKey{}, fmt.Errorf("wallet file %s: expected JSON with the fields version, address, public_key and seed", path)
	}
	if content.Version != walletFileVersion {
		return WalletKey{}, fmt.Errorf("wallet file %s: unsupported version %d, expected %d", path, content.Version, walletFileVersion)
	}
	if seed, err := hex.DecodeString(content.Seed); err == nil && len(seed) == 32 {
		if key := protocol.NewPrivateKey([32]byte(seed)); key.PublicKey() == content.PublicKey {
			return WalletKey{*content.Address, key}, nil
		}
	}
	return WalletKey{}, fmt.Errorf("wallet file %s is damaged: seed does not match public_key", path)
}
