package commitment

import (
	"crypto/sha256"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// Tree is the state tree over the records of Store. It always holds the roots of all pages. It holds the nodes below Roots.Accounts
// for most resident pages, and computes the others when it needs them. It always computes the nodes below Roots.Links.
type Tree struct {
	Hasher
	accounts *merkle.PagedTree
	links    *merkle.PagedTree // Its leaves are the roots of the full pages. Nil except in LayoutSplit.
	linkRoot protocol.Hash     // Of the padded link subtree. Zero if it is out of date.
}

// ReplacedRoots holds the values that the roots of pages had before some updates, oldest first.
type ReplacedRoots struct{ Accounts, Links []merkle.PageRoot }

// NewTree takes the results of Hasher.HashPages for all pages, and ownership of pages. Any element of that can be nil.
func NewTree(hasher Hasher, roots []Roots, pages []*merkle.Page) *Tree {
	accounts, links := splitRoots(roots)
	t := &Tree{Hasher: hasher, accounts: merkle.NewTreeOfPages(hasher.Store.Size, accounts, pages)}
	if t.Layout == protocol.LayoutSplit {
		t.links = merkle.NewPagedTree(links[:hasher.Store.Size/pageLength])
	}
	return t
}

// CountRecords returns the size of the store at the last update.
func (t *Tree) CountRecords() int { return int(t.accounts.Size()) }

// GetPageRoots returns the roots of the page at pageIndex, or zero if it is not full.
func (t *Tree) GetPageRoots(pageIndex uint32) (roots Roots) {
	if int(pageIndex) >= t.CountRecords()/pageLength {
		return roots
	}
	if roots.Accounts = t.GetAccountRoot(pageIndex); t.links != nil {
		roots.Links = t.links.ReadNode(0, uint64(pageIndex))
	}
	return roots
}

// GetAccountRoot returns Roots.Accounts of the full page at pageIndex.
func (t *Tree) GetAccountRoot(pageIndex uint32) protocol.Hash {
	return t.accounts.ReadNode(merkle.PageLevel, uint64(pageIndex))
}

// PrefetchAccountRoot prefetches the result of GetAccountRoot, if the page is full.
func (t *Tree) PrefetchAccountRoot(pageIndex uint32) {
	if int(pageIndex) < t.CountRecords()/pageLength {
		t.accounts.PrefetchNode(merkle.PageLevel, pageIndex)
	}
}

// PrefetchRoots prefetches the result of GetPageRoots.
func (t *Tree) PrefetchRoots(pageIndex uint32) {
	if int(pageIndex) < t.CountRecords()/pageLength {
		if t.accounts.PrefetchNode(merkle.PageLevel, pageIndex); t.links != nil {
			t.links.PrefetchNode(0, pageIndex)
		}
	}
}

// SwapNodes replaces the nodes of the page at pageIndex, and returns the previous ones. Either can be nil.
func (t *Tree) SwapNodes(pageIndex uint32, nodes *merkle.Page) (previous *merkle.Page) {
	previous = t.accounts.GetPage(pageIndex)
	t.accounts.SetPage(pageIndex, nodes)
	return previous
}

// restoreNodes computes the nodes of a resident page if they are absent.
func (t *Tree) restoreNodes(pageIndex uint32) {
	if t.accounts.GetPage(pageIndex) == nil {
		t.accounts.SetPage(pageIndex, t.hashPage(accountSubtree, pageIndex))
	}
}

func (t *Tree) hashPage(kind subtreeKind, pageIndex uint32) *merkle.Page {
	var leaves [pageLength]protocol.Hash
	nodes := new(merkle.Page)
	t.hashRange(kind, leaves[:], int(pageIndex)*pageLength)
	nodes[1] = merkle.HashPages(leaves[:], []*merkle.Page{nodes})[0]
	return nodes
}

// Update follows a change of the store's size and of the records at indexes, on at most coreCount cores. linkedPages lists the pages
// in which a link has changed or has been added. Both lists must ascend, and Update overwrites them. Unless secret is nil, each
// record that needs a blind first gets one from it. It clears recordstore.IsDirty. replaced can be nil.
func (t *Tree) Update(indexes, linkedPages []uint32, secret *protocol.Hash, coreCount int, replaced *ReplacedRoots) {
	if t.links != nil && (len(linkedPages) > 0 || t.Store.Size != t.CountRecords()) {
		t.updateLinks(linkedPages, coreCount, replaced)
	}
	var replacedAccounts *[]merkle.PageRoot
	if replaced != nil {
		replacedAccounts = &replaced.Accounts
	}
	t.accounts.Update(t.Store.Size, indexes, coreCount, func(nodes []protocol.Hash, indexes []uint32) {
		for _, index := range indexes {
			t.restoreNodes(index / pageLength)
		}
		t.hashModified(nodes, indexes, secret)
	}, replacedAccounts)
}

func (t *Tree) updateLinks(pageIndexes []uint32, coreCount int, replaced *ReplacedRoots) {
	fullCount := t.Store.Size / pageLength
	end, _ := slices.BinarySearch(pageIndexes, uint32(fullCount))
	for _, pageIndex := range pageIndexes[:end] {
		if replaced != nil && uint64(pageIndex) < t.links.Size() {
			replaced.Links = append(replaced.Links, merkle.PageRoot{Root: t.links.ReadNode(0, uint64(pageIndex)), Index: pageIndex})
		}
	}
	t.links.Update(fullCount, pageIndexes[:end], coreCount, t.hashLinkPages, nil)
	t.linkRoot = protocol.Hash{}
}

// hashLinkPages sets roots to Roots.Links for the full pages at pageIndexes.
func (t *Tree) hashLinkPages(roots []protocol.Hash, pageIndexes []uint32) {
	leaves := groupPool.Get().(*groupLeaves)
	defer groupPool.Put(leaves)
	for group := range slices.Chunk(pageIndexes, GroupPageCount) {
		for _, pageIndex := range group {
			for offset := range uint32(pageLength) {
				prefetch.Value(&t.Store.GetRecord(pageIndex*pageLength + offset).LinkHash)
			}
		}
		for position, pageIndex := range group {
			t.hashRange(linkSubtree, leaves[position*pageLength:][:pageLength], int(pageIndex)*pageLength)
		}
		roots = roots[copy(roots, merkle.HashPages(leaves[:len(group)*pageLength], nil)):]
	}
}

// newLinkReader returns the nodes of the padded link subtree. Those below the root of a page need that page resident.
func (t *Tree) newLinkReader() (readNode protocol.NodeReader) {
	var page *merkle.Page
	var cachedIndex uint64
	size := t.accounts.Size()
	return func(level uint8, index uint64) protocol.Hash {
		switch pageIndex := index << level / pageLength; {
		case index<<level >= size:
			return paddingRoots[level]
		case level >= merkle.PageLevel && (index+1)<<level <= size:
			return t.links.ReadNode(level-merkle.PageLevel, index)
		case level > merkle.PageLevel:
			return protocol.HashChildren(readNode(level-1, 2*index), readNode(level-1, 2*index+1))
		case page == nil || pageIndex != cachedIndex:
			page, cachedIndex = t.hashPage(linkSubtree, uint32(pageIndex)), pageIndex
		}
		return page[pageLength>>level+index%(pageLength>>level)]
	}
}

// restoreRightEdge computes what is missing of the nodes that depend on the last page.
func (t *Tree) restoreRightEdge() {
	size := t.accounts.Size()
	if size%pageLength != 0 {
		t.restoreNodes(uint32(size / pageLength))
	}
	if t.links != nil && t.linkRoot.IsZero() {
		t.linkRoot = t.newLinkReader()(getLinkLevel(size), 0)
	}
}

// ComputeTree returns Header.Accounts. A last page that is not full must be resident.
func (t *Tree) ComputeTree() protocol.Tree {
	t.restoreRightEdge()
	return combineTrees(t.Layout, t.accounts.ComputeTree(), t.linkRoot)
}

// ProveAccount returns the proof of the account at index, whose address has addressHash. In LayoutPlain the caller must set its link.
func (t *Tree) ProveAccount(index uint32, addressHash *protocol.Hash) protocol.AccountProof {
	proof := protocol.AccountProof{Account: new(t.Store.CopyAccount(index))}
	fillBlindedLink(&proof.Link, addressHash, &t.Store.GetRecord(index).Blind)
	proof.Index, proof.Proof = t.proveLeaf(accountSubtree, index)
	return proof
}

// ProveLink returns the proof that no account lies within link, which must be that of the record at index.
func (t *Tree) ProveLink(index uint32, link protocol.AccountLink) protocol.AccountProof {
	proof := protocol.AccountProof{Link: link}
	if t.Layout == protocol.LayoutPlain && !t.Store.IsListHead(index) {
		proof.AccountHash = sha256.Sum256(t.Store.AppendHashInput(nil, index))
	}
	proof.Index, proof.Proof = t.proveLeaf(linkSubtree, index)
	return proof
}

func (t *Tree) proveLeaf(kind subtreeKind, index uint32) (leafIndex uint64, proof protocol.Proof) {
	t.restoreRightEdge()
	size, indexes := t.accounts.Size(), []uint64{uint64(index)}
	if t.links != nil && kind == linkSubtree {
		proof = protocol.ProveLeaves(1<<getLinkLevel(size), indexes, t.newLinkReader())
		return indexes[0], append(proof, t.accounts.ComputeTree().Root)
	}
	t.restoreNodes(index / pageLength)
	switch t.Layout {
	case protocol.LayoutPlain:
		return indexes[0], protocol.ProveLeaves(size, indexes, t.accounts.ReadNode)
	case protocol.LayoutSplit:
		return 1<<getLinkLevel(size) + indexes[0], slices.Insert(protocol.ProveLeaves(size, indexes, t.accounts.ReadNode), 0, t.linkRoot)
	}
	var pair [2]protocol.Hash
	t.hashAccountLeaves(pair[:1], []uint32{index})
	t.hashLinkLeaves(pair[1:], []uint32{index})
	if indexes[0] *= 2; kind == linkSubtree {
		indexes[0]++
	}
	return indexes[0], protocol.ProveLeaves(2*size, indexes, func(level uint8, nodeIndex uint64) protocol.Hash {
		if level == 0 {
			return pair[nodeIndex%2]
		}
		return t.accounts.ReadNode(level-1, nodeIndex)
	})
}
