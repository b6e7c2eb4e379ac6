package accounts

import (
	"crypto/sha256"
	"hash"
	"math"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

var tagFirstSecret = codec.Tag{Domain: "LF", Version: 1}

// migration holds what a block in a higher layout needs of the current records. It outlives a rollback of that block, so that a view
// that timed out during the migration leaves none for the next view.
type migration struct {
	tree *commitment.Tree // Can be nil.
	// firstSecret, unless it is nil, has yielded the blinds that the records had when the table was last in LayoutPlain.
	firstSecret *protocol.Hash
}

// GetFirstSecret returns the shard's secret before a block that has just left LayoutPlain.
func (t *Table) GetFirstSecret() protocol.Hash { return *t.migration.firstSecret }

// PrepareMigration hashes every account in layout on at most coreCount cores, unless the next block in layout would not need that.
func (t *Table) PrepareMigration(layout protocol.StateLayout, coreCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.prepareMigration(layout, coreCount)
}

func (t *Table) prepareMigration(layout protocol.StateLayout, coreCount int) {
	previous := t.migration.tree
	if layout <= t.tree.Layout || (previous != nil && previous.Layout == layout) {
		return
	}
	t.verifyResidentPages(t.listUnverifiedPages(len(t.Pages))) // Their nodes are of the current layout.
	if !t.HasBlinds() && t.migration.firstSecret == nil {
		t.deriveFirstBlinds()
	}
	pageCount := recordstore.CountPages(t.Size)
	roots, nodes := make([]commitment.Roots, pageCount), make([]*merkle.Page, pageCount)
	for pageIndex := range uint32(pageCount) { // The new tree takes the memory of the others, which rarely need it again.
		if nodes[pageIndex] = t.tree.SwapNodes(pageIndex, nil); nodes[pageIndex] == nil && previous != nil {
			nodes[pageIndex] = previous.SwapNodes(pageIndex, nil)
		}
	}
	t.visitSpans(coreCount, func(span *recordstore.Store) {
		begin := span.FirstLeaf / pageLength
		end := begin + len(span.Pages)
		commitment.Hasher{Store: span, Layout: layout}.HashPages(roots[begin:end], 0, nodes[begin:end])
	})
	t.migration.tree = commitment.NewTree(commitment.Hasher{Store: &t.Store, Layout: layout}, roots, nodes)
}

// deriveFirstBlinds makes all pages resident, and keeps their records in memory until a checkpoint holds the blinds.
func (t *Table) deriveFirstBlinds() {
	indexes, maxResidentCount := recordstore.ListIndexes(0, t.Size), t.pager.maxResidentCount
	t.pager.maxResidentCount = math.MaxInt
	t.loadRecords(indexes)
	t.pager.maxResidentCount = maxResidentCount
	for _, changes := range t.changeSets {
		changes.insertIndexes(indexes, nil)
	}
	secret := newSecretHasher()
	for _, index := range indexes[listHeadIndex+1:] {
		secret.addAccount(func(output []byte) []byte { return t.AppendHashInput(output, index) })
	}
	t.migration.firstSecret = secret.computeSecret()
	for batch := range slices.Chunk(indexes, digest.BatchSize) {
		for _, index := range batch {
			t.GetRecord(index).Flags |= recordstore.NeedsBlind
		}
		commitment.DeriveBlinds(&t.Store, t.migration.firstSecret, batch)
	}
}

// secretHasher hashes the contents of all accounts. Their hashes would not do: proofs in LayoutPlain disclose them.
type secretHasher struct {
	hasher hash.Hash
	buffer []byte
}

func newSecretHasher() *secretHasher {
	return &secretHasher{sha256.New(), tagFirstSecret.AppendEncoding(nil)}
}

func (h *secretHasher) addAccount(appendHashInput func(output []byte) []byte) {
	if h.buffer = appendHashInput(h.buffer); len(h.buffer) >= 1<<14 {
		h.hasher.Write(h.buffer)
		h.buffer = h.buffer[:0]
	}
}

func (h *secretHasher) computeSecret() *protocol.Hash {
	h.hasher.Write(h.buffer)
	return new(protocol.Hash(h.hasher.Sum(nil)))
}

// beginLayout makes the tree one of layout for the next block. It returns the previous tree, or nil if that stays.
func (t *Table) beginLayout(layout protocol.StateLayout, coreCount int) (previous *commitment.Tree) {
	if layout == t.tree.Layout {
		t.discardMigration()
		return nil
	}
	t.prepareMigration(layout, coreCount)
	previous, t.tree, t.migration.tree = t.tree, t.migration.tree, nil
	return previous
}

// revertLayout follows the rollback of a block for which beginLayout has returned previous.
func (t *Table) revertLayout(previous *commitment.Tree) {
	if previous == nil {
		t.discardMigration()
	} else {
		t.tree, t.migration.tree = previous, t.tree
	}
}

// discardMigration accompanies a change of the records within one layout.
func (t *Table) discardMigration() {
	if t.migration.tree = nil; !t.HasBlinds() {
		t.migration.firstSecret = nil
	}
}
