//go:build !js

package client

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/sdk/walletfile"
	"github.com/nalora/nalora/protocol"
)

// WalletKey is an address with a key for it: the current one, the recovery key, or a delegate's.
type WalletKey struct {
	Address protocol.Address
	Key     *protocol.PrivateKey
}

// CreateWalletFile durably writes wallet to a new file of mode 0600, encrypted with passphrase. It never replaces a file.
func CreateWalletFile(path string, wallet WalletKey, passphrase string) error {
	if passphrase == "" {
		return errors.New("passphrase is empty; use CreateUnencryptedWalletFile to store the key in plaintext")
	}
	return walletfile.Create(path, walletfile.New(wallet.Address, wallet.Key), passphrase)
}

// CreateUnencryptedWalletFile is CreateWalletFile with the key in plaintext.
func CreateUnencryptedWalletFile(path string, wallet WalletKey) error {
	return walletfile.Create(path, walletfile.New(wallet.Address, wallet.Key), "")
}

// LoadWalletFile reads an unencrypted wallet file. It refuses one that other users can access.
// Its errors quote nothing from the file.
func LoadWalletFile(path string) (WalletKey, error) {
	return LoadEncryptedWalletFile(path, func() (string, error) { return "", errors.New("use LoadEncryptedWalletFile") })
}

// LoadEncryptedWalletFile is LoadWalletFile for a file that may be encrypted. It calls getPassphrase only if it is.
func LoadEncryptedWalletFile(path string, getPassphrase func() (string, error)) (WalletKey, error) {
	wallet, err := walletfile.Load(path, getPassphrase)
	if err == nil && wallet.Key == nil {
		return WalletKey{}, fmt.Errorf("wallet file %s has no seed, because an SSH agent holds its key; sign with package sshagent", path)
	}
	return WalletKey{Address: wallet.Address, Key: wallet.Key}, err
}
