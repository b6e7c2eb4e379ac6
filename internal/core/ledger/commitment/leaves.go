package commitment

import (
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

const (
	pageLength = recordstore.RecordsPerPage
	// GroupPageCount is the number of pages that are hashed together, so that their roots fill all lanes of digest.SumPairs.
	GroupPageCount = 16
)

// Roots commits to an aligned range of records. Links is zero except in LayoutSplit. In LayoutPaired, the lowest level below
// Accounts has one node for each record, which is the parent of its two leaves.
type Roots struct{ Accounts, Links protocol.Hash }

// Hasher hashes the records of Store in Layout.
type Hasher struct {
	Store  *recordstore.Store
	Layout protocol.StateLayout
}

// hashAccountLeaves sets leaves to those with the accounts at indexes, which must ascend.
func (h Hasher) hashAccountLeaves(leaves []protocol.Hash, indexes []uint32) {
	batch := takeLeafBatch()
	defer batch.release()
	for part := range slices.Chunk(indexes, leafBatchSize) {
		batch.setRecords(h.Store, part)
		batch.hashLeaves(leaves, h.Layout, nil)
		leaves = leaves[len(part):]
	}
}

// hashLinkLeaves is hashAccountLeaves for at most digest.BatchSize of the leaves that prove absence.
func (h Hasher) hashLinkLeaves(leaves []protocol.Hash, indexes []uint32) {
	var children [2 * digest.BatchSize]protocol.Hash
	for position, index := range indexes {
		children[2*position] = h.Store.GetRecord(index).LinkHash
	}
	digest.SumPairs(leaves, children[:])
}

// raiseLeaves replaces at most digest.BatchSize results of hashAccountLeaves by the lowest level below Roots.Accounts.
func (h Hasher) raiseLeaves(nodes []protocol.Hash, indexes []uint32) {
	if h.Layout != protocol.LayoutPaired {
		return
	}
	var children [2 * digest.BatchSize]protocol.Hash
	linkLeaves := children[digest.BatchSize:][:len(indexes)]
	h.hashLinkLeaves(linkLeaves, indexes)
	for position := range indexes {
		children[2*position], children[2*position+1] = nodes[position], linkLeaves[position]
	}
	digest.SumPairs(nodes[:len(indexes)], children[:])
}

// hashModified sets nodes to the lowest level below Roots.Accounts for records that are not in the processor's cache. Unless secret is
// nil, each record that needs a blind first gets one from it.
func (h Hasher) hashModified(nodes []protocol.Hash, indexes []uint32, secret *protocol.Hash) {
	batch := takeLeafBatch()
	defer batch.release()
	h.Store.PrefetchRecords(indexes[:min(leafBatchSize, len(indexes))])
	for part := range slices.Chunk(indexes, leafBatchSize) {
		indexes = indexes[len(part):]
		batch.setRecords(h.Store, part)
		var flags recordstore.Flags
		for _, record := range batch.records {
			record.Flags &^= recordstore.IsDirty
			flags |= record.Flags
		}
		if flags&recordstore.HasExtension != 0 {
			h.Store.PrefetchExtensions(part)
		}
		if secret != nil {
			batch.deriveBlinds(secret)
		}
		batch.hashLeaves(nodes, h.Layout, indexes[:min(leafBatchSize, len(indexes))])
		h.raiseLeaves(nodes, part)
		nodes = nodes[len(part):]
	}
}

// subtreeKind selects a field of Roots.
type subtreeKind bool

const (
	accountSubtree subtreeKind = false
	linkSubtree    subtreeKind = true
)

// hashRange sets nodes to the lowest level of kind for the records from firstIndex on. It ignores those beyond the store's size.
func (h Hasher) hashRange(kind subtreeKind, nodes []protocol.Hash, firstIndex int) {
	var indexes [digest.BatchSize]uint32
	for batch := range slices.Chunk(nodes[:min(len(nodes), h.Store.Size-firstIndex)], digest.BatchSize) {
		for position := range batch {
			indexes[position] = uint32(firstIndex + position)
		}
		if firstIndex += len(batch); kind == linkSubtree {
			h.hashLinkLeaves(batch, indexes[:len(batch)])
		} else {
			h.hashAccountLeaves(batch, indexes[:len(batch)])
			h.raiseLeaves(batch, indexes[:len(batch)])
		}
	}
}

// groupLeaves holds the lowest level of the pages that are hashed together.
type groupLeaves [GroupPageCount * pageLength]protocol.Hash

var groupPool = sync.Pool{New: func() any { return new(groupLeaves) }}

// HashPages sets roots to those of the pages from firstPage on. Those of a page that is not full are zero. Unless pages is nil, it
// has the same length, and each of its elements that is not nil receives the nodes below Roots.Accounts.
func (h Hasher) HashPages(roots []Roots, firstPage int, pages []*merkle.Page) {
	buffer := groupPool.Get().(*groupLeaves)
	defer groupPool.Put(buffer)
	for group := range slices.Chunk(roots, GroupPageCount) {
		leaves, groupPages := buffer[:len(group)*pageLength], pages[:min(len(pages), len(group))]
		h.hashRange(accountSubtree, leaves, firstPage*pageLength)
		for position, root := range merkle.HashPages(leaves, groupPages) {
			group[position] = Roots{Accounts: root}
		}
		if h.Layout == protocol.LayoutSplit {
			h.hashRange(linkSubtree, leaves, firstPage*pageLength)
			for position, root := range merkle.HashPages(leaves, nil) {
				group[position].Links = root
			}
		}
		if firstPage, pages = firstPage+len(group), pages[len(groupPages):]; firstPage*pageLength > h.Store.Size {
			group[len(group)-1] = Roots{}
		}
	}
}

// HashSubtree returns the roots of the 1<<level records from firstIndex on, and those of the full pages among them. pages is the
// argument of HashPages for those.
func (h Hasher) HashSubtree(firstIndex int, level uint8, pages []*merkle.Page) (roots Roots, pageRoots []Roots) {
	if level >= merkle.PageLevel {
		pageRoots = make([]Roots, 1<<level/pageLength)
		h.HashPages(pageRoots, firstIndex/pageLength, pages)
		return CombineRoots(pageRoots), pageRoots
	}
	nodes := make([]protocol.Hash, 1<<level)
	h.hashRange(accountSubtree, nodes, firstIndex)
	if roots.Accounts = merkle.ComputeTreeInPlace(nodes).Root; h.Layout == protocol.LayoutSplit {
		h.hashRange(linkSubtree, nodes, firstIndex)
		roots.Links = merkle.ComputeTreeInPlace(nodes).Root
	}
	return roots, nil
}

// CombineRoots returns the roots above subtrees, whose number is a power of two.
func CombineRoots(subtrees []Roots) (roots Roots) {
	accounts, links := splitRoots(subtrees)
	if roots.Accounts = merkle.ComputeTreeInPlace(accounts).Root; !links[0].IsZero() {
		roots.Links = merkle.ComputeTreeInPlace(links).Root
	}
	return roots
}

func splitRoots(roots []Roots) (accounts, links []protocol.Hash) {
	accounts, links = paged.MakeSlice[protocol.Hash](len(roots)), make([]protocol.Hash, len(roots))
	for index := range roots {
		accounts[index], links[index] = roots[index].Accounts, roots[index].Links
	}
	return accounts, links
}
