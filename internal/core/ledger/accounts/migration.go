package accounts

import (
	"crypto/sha256"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagFirstSecret = codec.Tag{Domain: "LF", Version: 1}

// migration holds the state after the last block of version 1 in the form of both versions. It outlives a rollback
// of the first block of version 2, so that a view that timed out during the migration leaves none for the next view.
type migration struct {
	Secret protocol.Hash
	// inactiveTree is the tree of the version that Table.tree is not of.
	inactiveTree *merkle.PagedTree
}

// PrepareMigration computes the blinds and the tree of version 2, unless the table has them.
func (t *Table) PrepareMigration() {
	if t.IsBlinded || t.Migration != nil {
		return
	}
	secret, indexes, leaves := computeFirstSecret(t.Size, t.AppendHashInput), recordstore.ListIndexes(0, t.Size),
		make([]protocol.Hash, t.Size)
	for _, index := range indexes {
		t.GetRecord(index).NeedsBlind = true
	}
	blinded := t.Store
	blinded.IsBlinded = true
	blinded.HashLeaves(leaves, indexes, &secret)
	t.Migration = &migration{Secret: secret, inactiveTree: merkle.NewPagedTree(leaves)}
}

// computeFirstSecret hashes the contents of the accounts of size records. Their hashes would not do: proofs of version 1 disclose them.
func computeFirstSecret(size int, appendHashInput func(output []byte, index uint32) []byte) protocol.Hash {
	hasher := sha256.New()
	var c codec.Codec
	c.Tag(tagFirstSecret)
	for index := uint32(recordstore.ListHeadIndex + 1); int(index) < size; index++ {
		if c.Reset(appendHashInput(c.Buffer(), index)); len(c.Buffer()) >= 1<<14 {
			hasher.Write(c.Buffer())
			c.Reset(c.Buffer()[:0])
		}
	}
	hasher.Write(c.Buffer())
	return protocol.Hash(hasher.Sum(nil))
}

// SwitchTree exchanges the trees of the two versions. The records must be those that PrepareMigration saw.
func (t *Table) SwitchTree() {
	t.Tree, t.Migration.inactiveTree = t.Migration.inactiveTree, t.Tree
	t.IsBlinded = !t.IsBlinded
}
