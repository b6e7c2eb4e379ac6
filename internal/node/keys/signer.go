package keys

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Files of a signer directory.
const (
	NodeKeyFile      = "node.key"
	ConsensusKeyFile = "consensus.key"
)

const (
	// KeyStepEpochs is the number of epochs between two steps of a consensus key.
	KeyStepEpochs = 32
	// maxKeySteps bounds how far the ledger's key can be ahead of the key file: 22 years of daily epochs.
	maxKeySteps = 256
)

var tagKeyStep = codec.Tag{Domain: "KS", Version: 1}

// DeriveNextKey returns the key that follows key. The derivation is one-way.
func DeriveNextKey(key *protocol.PrivateKey) *protocol.PrivateKey {
	var encoder codec.Codec
	seed := key.Seed()
	encoder.Tag(tagKeyStep)
	encoder.Fixed(seed[:])
	return protocol.NewPrivateKey(sha256.Sum256(encoder.Buffer()))
}

// keyChain is a stored consensus key and as many of its successors as were derived so far.
type keyChain struct {
	keys  []*protocol.PrivateKey
	epoch uint64 // The last epoch in which keys[0] can have been announced.
}

// findKey returns the first key that matches, among those that can be current up to epoch, or nil.
func (c *keyChain) findKey(epoch uint64, matches func(protocol.PublicKey) bool) *protocol.PrivateKey {
	if len(c.keys) == 0 {
		return nil
	}
	// The step of c.epoch's own period counts too: a process may have announced it before the file was restored.
	stepCount := min(maxKeySteps, 1+max(epoch, c.epoch)/KeyStepEpochs-c.epoch/KeyStepEpochs)
	for index := range int(stepCount) + 1 {
		if index == len(c.keys) {
			c.keys = append(c.keys, DeriveNextKey(c.keys[index-1]))
		}
		if matches(c.keys[index].PublicKey()) {
			return c.keys[index]
		}
	}
	return nil
}

// Signer holds the keys of one signer directory. It is not safe for concurrent use.
type Signer struct {
	fileSystem   vfs.FS
	directory    string
	nodeKey      *protocol.PrivateKey
	current      keyChain         // Empty on a gateway, and after EraseConsensusKeys.
	replacements []replacementKey // Oldest first.
	// unlinkedFiles still hold erased keys. Only these descriptors reach their blocks.
	unlinkedFiles []vfs.File
}

// CreateSigner creates a signer directory of mode 0700. consensusKey is nil for a gateway. It
// overwrites no key.
func CreateSigner(fileSystem vfs.FS, directory string, nodeKey, consensusKey *protocol.PrivateKey) error {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := CreateFile(fileSystem, fileSystem.PathJoin(directory, NodeKeyFile), nodeKey); err != nil {
		return err
	}
	if consensusKey != nil {
		if err := CreateFile(fileSystem, fileSystem.PathJoin(directory, ConsensusKeyFile), consensusKey); err != nil {
			return err
		}
	}
	return store.SyncDirectory(fileSystem, fileSystem.PathDir(directory))
}

// LoadSigner reads a signer directory. Only the node key must exist.
func LoadSigner(fileSystem vfs.FS, directory string) (*Signer, error) {
	nodeKey, err := ReadFile(fileSystem, fileSystem.PathJoin(directory, NodeKeyFile))
	if err != nil {
		return nil, err
	}
	signer := &Signer{fileSystem: fileSystem, directory: directory, nodeKey: nodeKey}
	if err := errors.Join(signer.loadChain(&signer.current, ConsensusKeyFile), signer.LoadReplacementKeys()); err != nil {
		return nil, err
	}
	return signer, nil
}

func (s *Signer) joinPath(name string) string { return s.fileSystem.PathJoin(s.directory, name) }

func (s *Signer) loadChain(chain *keyChain, name string) error {
	key, epoch, err := readKeyFile(s.fileSystem, s.joinPath(name))
	if err == nil {
		*chain = keyChain{keys: []*protocol.PrivateKey{key}, epoch: epoch}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// NodeKey returns the key that authenticates peer links.
func (s *Signer) NodeKey() *protocol.PrivateKey { return s.nodeKey }

// StoredConsensusKey returns the key in the consensus key file, or nil if there is none.
func (s *Signer) StoredConsensusKey() *protocol.PrivateKey {
	if len(s.current.keys) == 0 {
		return nil
	}
	return s.current.keys[0]
}

func (s *Signer) listChains() []*keyChain {
	chains := []*keyChain{&s.current}
	for index := range s.replacements {
		chains = append(chains, &s.replacements[index].keyChain)
	}
	return chains
}

func (s *Signer) findKey(epoch uint64, matches func(protocol.PublicKey) bool) *protocol.PrivateKey {
	for _, chain := range s.listChains() {
		if key := chain.findKey(epoch, matches); key != nil {
			return key
		}
	}
	return nil
}

// GetConsensusKey returns the key with which this validator is a member of document, or nil.
func (s *Signer) GetConsensusKey(document *protocol.StakeDocument) *protocol.PrivateKey {
	return s.findKey(document.Epoch, func(key protocol.PublicKey) bool { return document.FindMember(key) >= 0 })
}

// FindConsensusKey returns the private half of registeredKey, which the ledger names in epoch, or nil.
func (s *Signer) FindConsensusKey(registeredKey protocol.PublicKey, epoch uint64) *protocol.PrivateKey {
	return s.findKey(epoch, func(key protocol.PublicKey) bool { return key == registeredKey })
}

// ListLaterKeys returns the keys that are current in epoch if the validator has made its steps in time, or has missed one.
func (s *Signer) ListLaterKeys(epoch uint64) (laterKeys []protocol.PublicKey) {
	const keysPerChain = 3 // findKey looks one step ahead.
	for _, chain := range s.listChains() {
		var derived []protocol.PublicKey
		chain.findKey(epoch, func(key protocol.PublicKey) bool {
			derived = append(derived, key)
			return false
		})
		laterKeys = append(laterKeys, derived[max(0, len(derived)-keysPerChain):]...)
	}
	return laterKeys
}

// GetNextConsensusKey returns the key to announce in epoch for the following one: the successor of
// currentKey if the stored key was announced before the last multiple of KeyStepEpochs, and
// otherwise currentKey. So a validator that missed a step makes it in a later epoch.
func (s *Signer) GetNextConsensusKey(currentKey *protocol.PrivateKey, epoch uint64) *protocol.PrivateKey {
	if currentKey == s.StoredConsensusKey() && epoch/KeyStepEpochs > s.current.epoch/KeyStepEpochs {
		return DeriveNextKey(currentKey)
	}
	return currentKey
}

// EraseKeysBefore stores the private half of registeredKey, which finalized state names in epoch, and
// erases the keys that preceded it. It performs no I/O if there are none.
func (s *Signer) EraseKeysBefore(registeredKey protocol.PublicKey, epoch uint64) error {
	key := s.FindConsensusKey(registeredKey, epoch)
	if key == nil {
		return fmt.Errorf("signer directory %s does not hold the consensus key %s of epoch %d", s.directory, registeredKey, epoch)
	}
	if key != s.StoredConsensusKey() {
		// The key was announced in the previous epoch at the latest; a step is due if epoch is a multiple of KeyStepEpochs.
		announcedEpoch := max(epoch, 1) - 1
		path := s.joinPath(ConsensusKeyFile)
		err := s.eraseFile(path, func() error { return writeKeyFile(s.fileSystem, path, key, announcedEpoch) })
		if errors.Is(err, fs.ErrNotExist) {
			err = writeKeyFile(s.fileSystem, path, key, announcedEpoch)
		}
		if err != nil {
			return err
		}
		s.current = keyChain{keys: []*protocol.PrivateKey{key}, epoch: announcedEpoch}
	}
	return s.eraseReplacementsThrough(registeredKey, epoch)
}

// EraseConsensusKeys erases the consensus key of a validator that has left. Replacement keys stay,
// because the operator can register one to join again. After an error the call can be repeated.
func (s *Signer) EraseConsensusKeys() error {
	if err := s.removeKeyFile(s.joinPath(ConsensusKeyFile)); err != nil {
		return err
	}
	s.current = keyChain{}
	return nil
}
