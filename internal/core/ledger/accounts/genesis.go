package accounts

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// accountAllocator builds the records of the genesis and the trees of both versions. The record of allocations[n] has the index n+1.
type accountAllocator struct {
	recordstore.Store
	allocations   protocol.Allocations
	addressHashes []protocol.Hash // As from ListLinkStarts.
	// nextIndexes holds each record's successor in the order of addressHashes. That of the last is the list head, whose hash is zero.
	nextIndexes       []uint32
	secret            protocol.Hash
	tree, blindedTree *merkle.Builder
}

// AllocateAccounts returns a table with a prepared migration. It writes each record once, and hashes it for both versions while
// it is in the processor's cache. The next block is usually of version 2, so the pages of version 1 wait for RestoreTreePage.
func AllocateAccounts(shard protocol.ShardID, allocations protocol.Allocations, coreCount int) (_ *Table, err error) {
	size := 1 + len(allocations)
	a := &accountAllocator{
		Store: recordstore.Store{
			Shard: shard, Size: size, Pages: make([]*recordstore.Page, recordstore.CountPages(size)),
			Extensions: make([]*recordstore.ExtensionPage, recordstore.CountPages(size)),
		},
		allocations: allocations, tree: merkle.NewBuilder(size), blindedTree: merkle.NewBuilder(size),
	}
	var sorted []addressorder.Entry
	parallel.Run(coreCount,
		func() { sorted, err = a.linkAddresses(coreCount) },
		func() { a.secret = computeFirstSecret(size, a.newHashInputEncoder()) },
	)
	if err != nil {
		return nil, err
	}
	parallel.RunRanges(coreCount, size, 32*merkle.GroupLength, a.writeRange)
	t := &Table{
		Store: a.Store, Order: addressorder.NewOrder(sorted, size), Tree: a.tree.Finish(),
		Migration: &migration{Secret: a.secret, inactiveTree: a.blindedTree.Finish()},
	}
	t.Index = NewAccountIndex(&t.Store, coreCount)
	t.DirtySet.GrowSet(size)
	return t, nil
}

// RestoreTreePage computes a page of the tree of version 1 that the genesis has left out.
func (t *Table) RestoreTreePage(pageIndex uint32) {
	if !t.IsBlinded && int(pageIndex) < int(t.Tree.Size())/recordstore.RecordsPerPage && !t.Tree.HasPage(pageIndex) {
		var leaves [recordstore.RecordsPerPage]protocol.Hash
		t.HashRange(leaves[:], int(pageIndex)*recordstore.RecordsPerPage)
		nodes, _ := merkle.NewPage(leaves[:])
		t.Tree.SetPage(pageIndex, nodes)
	}
}

// newHashInputEncoder returns Store.AppendHashInput for records that need not exist yet.
func (a *accountAllocator) newHashInputEncoder() func(output []byte, index uint32) []byte {
	var account protocol.Account
	return func(output []byte, index uint32) []byte {
		account.Address, account.Balance = a.allocations[index-1].Address, a.allocations[index-1].Balance
		return account.AppendHashInput(output, &recordstore.EmptyExtension.UnusedNonces.Hash)
	}
}

// linkAddresses sets addressHashes and nextIndexes, and returns the result of SortAddresses.
func (a *accountAllocator) linkAddresses(coreCount int) ([]addressorder.Entry, error) {
	a.addressHashes, a.nextIndexes = make([]protocol.Hash, a.Size), make([]uint32, a.Size)
	parallel.RunRanges(coreCount, len(a.allocations), 1<<14, func(begin, end int) {
		protocol.HashMessages(a.addressHashes[1+begin:1+end], func(output []byte, position int) []byte {
			return a.allocations[begin+position].Address.AppendEncoding(output)
		})
	})
	sorted := addressorder.SortAddresses(a.addressHashes, coreCount)
	for position := 1; position < len(sorted); position++ {
		previous, next := sorted[position-1], sorted[position]
		if previous.GetPrefix() == next.GetPrefix() && a.addressHashes[previous.Index] == a.addressHashes[next.Index] {
			return nil, fmt.Errorf("address %s has more than one allocation", a.allocations[next.Index-1].Address)
		}
		a.nextIndexes[previous.Index] = next.Index
	}
	return sorted, nil
}

// writeRange builds the records and leaves from begin, which is a multiple of merkle.GroupLength, up to end.
func (a *accountAllocator) writeRange(begin, end int) {
	var leaves, blindedLeaves [merkle.GroupLength]protocol.Hash
	for group := range slices.Chunk(recordstore.ListIndexes(begin, end-begin), merkle.GroupLength) {
		for batch := range slices.Chunk(group, digest.BatchSize) {
			offset := int(batch[0] - group[0])
			a.writeRecords(batch)
			a.hashRecords(leaves[offset:][:len(batch)], blindedLeaves[offset:][:len(batch)], batch)
		}
		if int(group[0])+len(group) < a.Size {
			a.tree.AddRoots(leaves[:], int(group[0]))
		} else {
			a.tree.AddLeaves(leaves[:len(group)], int(group[0]))
		}
		a.blindedTree.AddLeaves(blindedLeaves[:len(group)], int(group[0]))
	}
}

// writeRecords allocates at most digest.BatchSize consecutive records, of which the first starts a page.
func (a *accountAllocator) writeRecords(indexes []uint32) {
	var links [digest.BatchSize]protocol.AccountLink
	for position, index := range indexes { // A loop of its own lets the cache misses overlap.
		links[position].AddressHash, links[position].NextHash = a.addressHashes[index], a.addressHashes[a.nextIndexes[index]]
	}
	var linkHashes [digest.BatchSize]protocol.Hash
	protocol.HashMessages(linkHashes[:len(indexes)], func(output []byte, position int) []byte {
		return links[position].AppendEncoding(output)
	})
	for position, index := range indexes {
		if index%recordstore.RecordsPerPage == 0 {
			a.Pages[index/recordstore.RecordsPerPage] = new(recordstore.Page)
		}
		target := a.GetRecord(index)
		if target.LinkHash, target.NeedsBlind = linkHashes[position], true; index != recordstore.ListHeadIndex {
			target.KeyHash, target.Balance = a.allocations[index-1].Address.KeyHash, a.allocations[index-1].Balance
		}
	}
	a.DeriveBlinds(&a.secret, indexes)
}

// hashRecords is HashLeaves in both versions for the records of one call of writeRecords.
func (a *accountAllocator) hashRecords(leaves, blindedLeaves []protocol.Hash, indexes []uint32) {
	var accountHashes, addressHashes [digest.BatchSize]protocol.Hash
	var children [2 * digest.BatchSize]protocol.Hash
	a.HashAccounts(accountHashes[:len(indexes)], indexes)
	for position, index := range indexes {
		children[2*position], children[2*position+1] = a.GetRecord(index).LinkHash, accountHashes[position]
	}
	digest.SumPairs(leaves, children[:])
	if copy(addressHashes[:], a.addressHashes[indexes[0]:]); indexes[0] == recordstore.ListHeadIndex {
		a.HashAddresses(addressHashes[:1], indexes[:1])
	}
	a.CombineLeafPairs(children[:], indexes, &accountHashes, &addressHashes)
	digest.SumPairs(blindedLeaves, children[:])
}
