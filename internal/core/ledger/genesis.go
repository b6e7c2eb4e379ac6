package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
)

// NewState returns the state of shard at height 0, which is of version 1 in every network. It uses at most coreCount cores, and checks
// allocations against genesis; errors wrap protocol.ErrInvalidGenesis or protocol.ErrUnknownShard.
func NewState(genesis *protocol.Genesis, shard protocol.ShardID, allocations protocol.Allocations, coreCount int) (*State, error) {
	if err := validateShard(genesis, shard); err != nil {
		return nil, err
	}
	registry := staking.NewRegistry(genesis, shard)
	var accounts *accountTable
	var validationErr, allocationErr error
	parallel.Run(coreCount,
		func() {
			validationErr = validateAllocations(&genesis.Shards[shard], shard, allocations, registry.SumLocked())
		},
		func() { accounts, allocationErr = allocateAccounts(shard, allocations, coreCount) },
	)
	if err := cmp.Or(validationErr, allocationErr); err != nil {
		return nil, fmt.Errorf("%w: shard %d: %w", protocol.ErrInvalidGenesis, shard, err)
	}
	shardCount := len(genesis.Shards)
	version := &Version{
		Header: protocol.Header{
			Network: genesis.ComputeNetworkID(), Shard: shard, Time: genesis.Time,
			BodyHash: (&protocol.Body{IsVersion1: true}).ComputeHash(), Accounts: accounts.computeTree(),
		},
		Registry: registry,
		Channels: make([]protocol.Channel, shardCount), PeerDocuments: make([]*protocol.StakeDocument, shardCount),
		Outboxes: make([]protocol.Frontier, shardCount), Inboxes: make([]protocol.Frontier, shardCount),
	}
	for peer := range protocol.ShardID(shardCount) {
		if committee := genesis.BuildCommittee(peer); peer == shard {
			version.setCommittee(committee)
		} else {
			version.PeerDocuments[peer] = &committee.Document
			version.Channels[peer].PeerDocumentHash = protocol.HashValue(&committee.Document)
		}
	}
	version.completeHeader(nil)
	return &State{genesis: genesis, accounts: accounts, recentKeys: newRecentKeys(genesis, nil), committed: version}, nil
}

func validateShard(genesis *protocol.Genesis, shard protocol.ShardID) error {
	if err := shard.Validate(len(genesis.Shards)); err != nil {
		return err
	}
	return genesis.Validate()
}

func validateAllocations(expected *protocol.GenesisShard, shard protocol.ShardID, allocations protocol.Allocations, bonded uint64) error {
	if hash := hashAllocations(allocations); hash != expected.AllocationsHash {
		return fmt.Errorf("allocations have the hash %s, expected %s", hash, expected.AllocationsHash)
	}
	supply := bonded
	for _, allocation := range allocations {
		if allocation.Address.Shard != shard || allocation.Balance > protocol.MaxAmount-supply {
			return fmt.Errorf("allocation of %d to %s is on another shard or overflows the supply", allocation.Balance, allocation.Address)
		}
		supply += allocation.Balance
	}
	if supply != expected.Supply {
		return fmt.Errorf("allocations and stakes add up to %d, expected the supply %d", supply, expected.Supply)
	}
	return nil
}

// hashAllocations is protocol.HashValue without a buffer for the whole encoding.
func hashAllocations(allocations protocol.Allocations) protocol.Hash {
	hasher, empty := sha256.New(), codec.Encode(new(protocol.Allocations))
	hasher.Write(binary.AppendUvarint(empty[:len(empty)-1], uint64(len(allocations))))
	var buffer []byte
	for batch := range slices.Chunk(allocations, 512) {
		for index := range batch {
			buffer = binary.BigEndian.AppendUint64(batch[index].Address.AppendEncoding(buffer), batch[index].Balance)
		}
		hasher.Write(buffer)
		buffer = buffer[:0]
	}
	return protocol.Hash(hasher.Sum(nil))
}

// accountAllocator builds the records of the genesis and the trees of both versions. The record of allocations[n] has the index n+1.
type accountAllocator struct {
	recordStore
	allocations   protocol.Allocations
	addressHashes []protocol.Hash // As from listLinkStarts.
	// nextIndexes holds each record's successor in the order of addressHashes. That of the last is the list head, whose hash is zero.
	nextIndexes       []uint32
	secret            protocol.Hash
	tree, blindedTree *merkle.Builder
}

// allocateAccounts returns a table with a prepared migration. It writes each record once, and hashes it for both versions while
// it is in the processor's cache. The next block is usually of version 2, so the pages of version 1 wait for restoreTreePage.
func allocateAccounts(shard protocol.ShardID, allocations protocol.Allocations, coreCount int) (_ *accountTable, err error) {
	size := 1 + len(allocations)
	a := &accountAllocator{
		recordStore: recordStore{
			shard: shard, size: size, pages: make([]*page, countPages(size)), extensions: make([]*extensionPage, countPages(size)),
		},
		allocations: allocations, tree: merkle.NewBuilder(size), blindedTree: merkle.NewBuilder(size),
	}
	var sorted []orderEntry
	parallel.Run(coreCount,
		func() { sorted, err = a.linkAddresses(coreCount) },
		func() { a.secret = computeFirstSecret(size, a.newHashInputEncoder()) },
	)
	if err != nil {
		return nil, err
	}
	parallel.RunRanges(coreCount, size, 32*merkle.GroupLength, a.writeRange)
	t := &accountTable{
		recordStore: a.recordStore, order: newAddressOrder(sorted, size), tree: a.tree.Finish(),
		migration: &migration{secret: a.secret, inactiveTree: a.blindedTree.Finish()},
	}
	t.index = newAccountIndex(&t.recordStore, coreCount)
	t.dirtySet.growSet(size)
	return t, nil
}

// restoreTreePage computes a page of the tree of version 1 that the genesis has left out.
func (t *accountTable) restoreTreePage(pageIndex uint32) {
	if !t.isBlinded && int(pageIndex) < int(t.tree.Size())/recordsPerPage && !t.tree.HasPage(pageIndex) {
		var leaves [recordsPerPage]protocol.Hash
		t.hashRange(leaves[:], int(pageIndex)*recordsPerPage)
		nodes, _ := merkle.NewPage(leaves[:])
		t.tree.SetPage(pageIndex, nodes)
	}
}

// newHashInputEncoder returns recordStore.appendHashInput for records that need not exist yet.
func (a *accountAllocator) newHashInputEncoder() func(output []byte, index uint32) []byte {
	var account protocol.Account
	return func(output []byte, index uint32) []byte {
		account.Address, account.Balance = a.allocations[index-1].Address, a.allocations[index-1].Balance
		return account.AppendHashInput(output, &emptyExtension.unusedNonces.hash)
	}
}

// linkAddresses sets addressHashes and nextIndexes, and returns the result of sortAddresses.
func (a *accountAllocator) linkAddresses(coreCount int) ([]orderEntry, error) {
	a.addressHashes, a.nextIndexes = make([]protocol.Hash, a.size), make([]uint32, a.size)
	parallel.RunRanges(coreCount, len(a.allocations), 1<<14, func(begin, end int) {
		protocol.HashMessages(a.addressHashes[1+begin:1+end], func(output []byte, position int) []byte {
			return a.allocations[begin+position].Address.AppendEncoding(output)
		})
	})
	sorted := sortAddresses(a.addressHashes, coreCount)
	for position := 1; position < len(sorted); position++ {
		previous, next := sorted[position-1], sorted[position]
		if previous.getPrefix() == next.getPrefix() && a.addressHashes[previous.index] == a.addressHashes[next.index] {
			return nil, fmt.Errorf("address %s has more than one allocation", a.allocations[next.index-1].Address)
		}
		a.nextIndexes[previous.index] = next.index
	}
	return sorted, nil
}

// writeRange builds the records and leaves from begin, which is a multiple of merkle.GroupLength, up to end.
func (a *accountAllocator) writeRange(begin, end int) {
	var leaves, blindedLeaves [merkle.GroupLength]protocol.Hash
	for group := range slices.Chunk(listIndexes(begin, end-begin), merkle.GroupLength) {
		for batch := range slices.Chunk(group, hashBatchSize) {
			offset := int(batch[0] - group[0])
			a.writeRecords(batch)
			a.hashRecords(leaves[offset:][:len(batch)], blindedLeaves[offset:][:len(batch)], batch)
		}
		if int(group[0])+len(group) < a.size {
			a.tree.AddRoots(leaves[:], int(group[0]))
		} else {
			a.tree.AddLeaves(leaves[:len(group)], int(group[0]))
		}
		a.blindedTree.AddLeaves(blindedLeaves[:len(group)], int(group[0]))
	}
}

// writeRecords allocates at most hashBatchSize consecutive records, of which the first starts a page.
func (a *accountAllocator) writeRecords(indexes []uint32) {
	var links [hashBatchSize]protocol.AccountLink
	for position, index := range indexes { // A loop of its own lets the cache misses overlap.
		links[position].AddressHash, links[position].NextHash = a.addressHashes[index], a.addressHashes[a.nextIndexes[index]]
	}
	var linkHashes [hashBatchSize]protocol.Hash
	protocol.HashMessages(linkHashes[:len(indexes)], func(output []byte, position int) []byte {
		return links[position].AppendEncoding(output)
	})
	for position, index := range indexes {
		if index%recordsPerPage == 0 {
			a.pages[index/recordsPerPage] = new(page)
		}
		target := a.getRecord(index)
		if target.linkHash, target.needsBlind = linkHashes[position], true; index != listHeadIndex {
			target.keyHash, target.balance = a.allocations[index-1].Address.KeyHash, a.allocations[index-1].Balance
		}
	}
	a.deriveBlinds(&a.secret, indexes)
}

// hashRecords is hashLeaves in both versions for the records of one call of writeRecords.
func (a *accountAllocator) hashRecords(leaves, blindedLeaves []protocol.Hash, indexes []uint32) {
	var accountHashes, addressHashes [hashBatchSize]protocol.Hash
	var children [2 * hashBatchSize]protocol.Hash
	a.hashAccounts(accountHashes[:len(indexes)], indexes)
	for position, index := range indexes {
		children[2*position], children[2*position+1] = a.getRecord(index).linkHash, accountHashes[position]
	}
	digest.SumPairs(leaves, children[:])
	if copy(addressHashes[:], a.addressHashes[indexes[0]:]); indexes[0] == listHeadIndex {
		a.hashAddresses(addressHashes[:1], indexes[:1])
	}
	a.combineLeafPairs(children[:], indexes, &accountHashes, &addressHashes)
	digest.SumPairs(blindedLeaves, children[:])
}
