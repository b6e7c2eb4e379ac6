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

// hashAccounts sets hashes[position] to the account hash of the record at indexes[position]. The indexes must ascend.
func (h Hasher) hashAccounts(hashes []protocol.Hash, indexes []uint32) {
	protocol.HashMessages(hashes, func(output []byte, position int) []byte { return h.Store.AppendHashInput(output, indexes[position]) })
	if h.Store.IsListHead(indexes[0]) {
		hashes[0] = protocol.Hash{}
	}
}

// hashAccountLeaves sets leaves to those with the accounts at indexes, of which there are at most digest.BatchSize.
func (h Hasher) hashAccountLeaves(leaves []protocol.Hash, indexes []uint32) {
	var linkHashes [digest.BatchSize]protocol.Hash
	if h.Layout == protocol.LayoutPlain {
		for position, index := range indexes {
			linkHashes[position] = h.Store.GetRecord(index).LinkHash
		}
	} else {
		var links [digest.BatchSize]protocol.AccountLink
		h.Store.HashAddresses(linkHashes[:], indexes)
		for position, index := range indexes {
			fillBlindedLink(&links[position], &linkHashes[position], &h.Store.GetRecord(index).Blind)
		}
		protocol.HashMessages(linkHashes[:len(indexes)], func(output []byte, position int) []byte {
			return links[position].AppendEncoding(output)
		})
	}
	h.hashAccounts(leaves, indexes)
	hashPairs(leaves, linkHashes[:], leaves)
}

// hashLinkLeaves is hashAccountLeaves for the leaves that prove absence.
func (h Hasher) hashLinkLeaves(leaves []protocol.Hash, indexes []uint32) {
	var children [2 * digest.BatchSize]protocol.Hash
	for position, index := range indexes {
		children[2*position] = h.Store.GetRecord(index).LinkHash
	}
	digest.SumPairs(leaves, children[:])
}

// hashPairs sets each of at most digest.BatchSize parents to the hash of the elements of left and right at its position.
func hashPairs(parents, left, right []protocol.Hash) {
	var children [2 * digest.BatchSize]protocol.Hash
	for position := range parents {
		children[2*position] = left[position]
		children[2*position+1] = right[position]
	}
	digest.SumPairs(parents, children[:])
}

// hashRecords is hashAccountLeaves for the lowest level below Roots.Accounts.
func (h Hasher) hashRecords(nodes []protocol.Hash, indexes []uint32) {
	if h.hashAccountLeaves(nodes, indexes); h.Layout == protocol.LayoutPaired {
		var linkLeaves [digest.BatchSize]protocol.Hash
		h.hashLinkLeaves(linkLeaves[:len(nodes)], indexes)
		hashPairs(nodes, nodes, linkLeaves[:])
	}
}

// hashModified is hashRecords for any number of records that are not in the processor's cache. Unless secret is nil, each record
// that needs a blind first gets one from it.
func (h Hasher) hashModified(nodes []protocol.Hash, indexes []uint32, secret *protocol.Hash) {
	h.Store.PrefetchRecords(indexes[:min(digest.BatchSize, len(indexes))])
	for batch := range slices.Chunk(indexes, digest.BatchSize) {
		indexes = indexes[len(batch):]
		h.Store.PrefetchRecords(indexes[:min(digest.BatchSize, len(indexes))])
		for _, index := range batch {
			h.Store.GetRecord(index).Flags &^= recordstore.IsDirty
		}
		if h.Store.PrefetchExtensions(batch); secret != nil {
			DeriveBlinds(h.Store, secret, batch)
		}
		h.hashRecords(nodes[:len(batch)], batch)
		nodes = nodes[len(batch):]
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
			h.hashRecords(batch, indexes[:len(batch)])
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
