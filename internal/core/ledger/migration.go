package ledger

import (
	"crypto/sha256"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagFirstSecret = codec.Tag{Domain: "LF", Version: 1}

// migration holds the state after the last block of version 1 in the form of both versions. It outlives a rollback
// of the first block of version 2, so that a view that timed out during the migration leaves none for the next view.
type migration struct {
	secret protocol.Hash
	// inactiveTree is the tree of the version that accountTable.tree is not of.
	inactiveTree *merkle.PagedTree
}

// PrepareMigration does, ahead of time, the work that a block of version 2 needs on a Head of version 1: it hashes
// every account. It needs exclusive access, and changes no result.
func (s *State) PrepareMigration() {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.accounts.prepareMigration()
}

func (t *accountTable) prepareMigration() {
	if t.isBlinded || t.migration != nil {
		return
	}
	secret, indexes, leaves := computeFirstSecret(t.size, t.appendHashInput), listIndexes(0, t.size), make([]protocol.Hash, t.size)
	for _, index := range indexes {
		t.getRecord(index).needsBlind = true
	}
	blinded := t.recordStore
	blinded.isBlinded = true
	blinded.hashLeaves(leaves, indexes, &secret)
	t.migration = &migration{secret: secret, inactiveTree: merkle.NewPagedTree(leaves)}
}

// computeFirstSecret hashes the contents of the accounts of size records. Their hashes would not do: proofs of version 1 disclose them.
func computeFirstSecret(size int, appendHashInput func(output []byte, index uint32) []byte) protocol.Hash {
	hasher := sha256.New()
	var c codec.Codec
	c.Tag(tagFirstSecret)
	for index := uint32(listHeadIndex + 1); int(index) < size; index++ {
		if c.Reset(appendHashInput(c.Buffer(), index)); len(c.Buffer()) >= 1<<14 {
			hasher.Write(c.Buffer())
			c.Reset(c.Buffer()[:0])
		}
	}
	hasher.Write(c.Buffer())
	return protocol.Hash(hasher.Sum(nil))
}

// switchTree exchanges the trees of the two versions. The records must be those that prepareMigration saw.
func (t *accountTable) switchTree() {
	t.tree, t.migration.inactiveTree = t.migration.inactiveTree, t.tree
	t.isBlinded = !t.isBlinded
}
