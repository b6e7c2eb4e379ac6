package keys

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/nalora/nalora/protocol"
)

// replacementFilePattern captures the sequence number of a file. That of replacement.key, which version 3 wrote, is 0.
var replacementFilePattern = regexp.MustCompile(`^replacement(?:-(\d{1,9})-[0-9a-f]+)?\.key$`)

// replacementKey is a consensus key that waits for a key change to take effect.
type replacementKey struct {
	keyChain
	fileName string
	sequence int
}

// LoadReplacementKeys reads the replacement key files that are not loaded yet. A running validator calls
// it when the ledger names a key that FindConsensusKey does not find.
func (s *Signer) LoadReplacementKeys() error {
	fileNames, err := s.fileSystem.List(s.directory)
	for _, fileName := range fileNames {
		match := replacementFilePattern.FindStringSubmatch(fileName)
		if match == nil || slices.ContainsFunc(s.replacements, func(loaded replacementKey) bool { return loaded.fileName == fileName }) {
			continue
		}
		added := replacementKey{fileName: fileName}
		added.sequence, _ = strconv.Atoi(match[1])
		if err = errors.Join(err, s.loadChain(&added.keyChain, fileName)); len(added.keys) > 0 {
			s.replacements = append(s.replacements, added)
		}
	}
	slices.SortFunc(s.replacements, func(first, second replacementKey) int { return cmp.Compare(first.sequence, second.sequence) })
	return err
}

// HasReplacementKey reports whether a key change was requested and has not taken effect.
func (s *Signer) HasReplacementKey() bool { return len(s.replacements) > 0 }

// CreateReplacementKey generates and stores a key. Earlier replacement keys stay, because the ledger may already name one.
func (s *Signer) CreateReplacementKey() (*protocol.PrivateKey, error) {
	key, sequence := protocol.GeneratePrivateKey(), 1
	if s.HasReplacementKey() {
		sequence += s.replacements[len(s.replacements)-1].sequence
	}
	if err := CreateFile(s.fileSystem, s.joinPath(fmt.Sprintf("replacement-%d-%.16s.key", sequence, key.PublicKey())), key); err != nil {
		return nil, err
	}
	return key, s.LoadReplacementKeys()
}

// eraseReplacementsThrough erases the replacement key from which registeredKey derives, if there is one, and all older ones. Those can
// have been in force while this validator was stopped.
func (s *Signer) eraseReplacementsThrough(registeredKey protocol.PublicKey, epoch uint64) error {
	erasedCount := 0
	for index := range s.replacements {
		if s.replacements[index].findKey(epoch, func(key protocol.PublicKey) bool { return key == registeredKey }) != nil {
			erasedCount = index + 1
		}
	}
	for range erasedCount {
		if err := s.removeKeyFile(s.joinPath(s.replacements[0].fileName)); err != nil {
			return err
		}
		s.replacements = slices.Delete(s.replacements, 0, 1)
	}
	return nil
}
