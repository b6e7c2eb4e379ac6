// Package walletfile reads and writes wallet files. A file of version 1 has the key's seed, and can be encrypted as a whole with
// age. A file of version 2 has only the public key, because an SSH agent holds the private one.
package walletfile

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

const (
	seedVersion  = 1
	agentVersion = 2
	maxFileBytes = 4096
	// maxWorkFactor bounds the memory of scrypt at 1 GiB. age writes the factor 18, which needs 256 MiB.
	maxWorkFactor = 20
	ageHeader     = "age-encryption.org/"
)

// Wallet is an address with a key for it.
type Wallet struct {
	Address   protocol.Address
	PublicKey protocol.PublicKey
	Key       *protocol.PrivateKey // It is nil if an SSH agent holds it.
}

// New returns the wallet of a key in memory.
func New(address protocol.Address, key *protocol.PrivateKey) Wallet {
	return Wallet{Address: address, PublicKey: key.PublicKey(), Key: key}
}

type fileContent struct {
	Version   int                `json:"version"`
	Address   *protocol.Address  `json:"address"`
	PublicKey protocol.PublicKey `json:"public_key"` // Also detects a damaged Seed.
	Seed      string             `json:"seed,omitempty"`
}

// Create durably writes wallet to a new file of mode 0600, encrypted unless passphrase is empty. It never replaces a file.
func Create(path string, wallet Wallet, passphrase string) error {
	data, err := encodeWallet(wallet, passphrase)
	if err == nil {
		err = atomicfile.Create(path, data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("create the wallet file: %w", err)
	}
	return nil
}

// Replace is Create for an existing file, which it replaces atomically. If path is a symbolic link, it replaces the target.
func Replace(path string, wallet Wallet, passphrase string) error {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	data, err := encodeWallet(wallet, passphrase)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(target, data, 0o600)
}

func encodeWallet(wallet Wallet, passphrase string) ([]byte, error) {
	content := fileContent{Version: agentVersion, Address: &wallet.Address, PublicKey: wallet.PublicKey}
	if wallet.Key != nil {
		seed := wallet.Key.Seed()
		content.Version, content.Seed = seedVersion, hex.EncodeToString(seed[:])
	}
	data, err := json.Marshal(content)
	if data = append(data, '\n'); err != nil || passphrase == "" {
		return data, err
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var encrypted bytes.Buffer
	armored := armor.NewWriter(&encrypted)
	writer, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(data)
	err = errors.Join(err, writer.Close(), armored.Close())
	return encrypted.Bytes(), err
}

// Load reads a wallet file, and calls getPassphrase if it is encrypted. It refuses a file that other users can access.
// Its errors quote nothing from the file.
func Load(path string, getPassphrase func() (string, error)) (Wallet, error) {
	data, err := readPrivateFile(path)
	if err != nil {
		return Wallet{}, err
	}
	if data, err = decryptFile(data, getPassphrase); err != nil {
		return Wallet{}, fmt.Errorf("wallet file %s is encrypted: %w", path, err)
	}
	var content fileContent
	if json.NewDecoder(bytes.NewReader(data)).Decode(&content) != nil || content.Address == nil {
		return Wallet{}, fmt.Errorf("wallet file %s: expected JSON with the fields version, address, public_key and seed", path)
	}
	if content.Version == agentVersion && content.Seed == "" {
		return Wallet{Address: *content.Address, PublicKey: content.PublicKey}, nil
	}
	if content.Version != seedVersion {
		return Wallet{}, fmt.Errorf("wallet file %s: unsupported version %d, expected %d, or %d without a seed",
			path, content.Version, seedVersion, agentVersion)
	}
	if seed, err := hex.DecodeString(content.Seed); err == nil && len(seed) == 32 {
		if key := protocol.NewPrivateKey([32]byte(seed)); key.PublicKey() == content.PublicKey {
			return New(*content.Address, key), nil
		}
	}
	return Wallet{}, fmt.Errorf("wallet file %s is damaged: seed does not match public_key", path)
}

func readPrivateFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the wallet file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("wallet file %s has mode %s, expected a regular file", path, info.Mode())
	}
	if err := atomicfile.CheckPrivate(path, 0o600); err != nil {
		return nil, fmt.Errorf("wallet file %w", err)
	}
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}

// decryptFile returns data itself unless it is in the armored or the binary format of age.
func decryptFile(data []byte, getPassphrase func() (string, error)) ([]byte, error) {
	var source io.Reader = bytes.NewReader(data)
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte(armor.Header)) {
		source = armor.NewReader(source)
	} else if !bytes.HasPrefix(data, []byte(ageHeader)) {
		return data, nil
	}
	passphrase, err := getPassphrase()
	if err != nil {
		return nil, err
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	decrypted, err := age.Decrypt(source, identity)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, errors.New("the passphrase is wrong")
	}
	if err == nil {
		data, err = io.ReadAll(decrypted)
	}
	if err != nil {
		return nil, fmt.Errorf("it is damaged, or its scrypt work factor exceeds %d", maxWorkFactor)
	}
	return data, nil
}
