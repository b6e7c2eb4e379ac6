package accounts

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

const (
	pageLength    = recordstore.RecordsPerPage
	listHeadIndex = recordstore.ListHeadIndex
)

// Table is the accounts of a shard after a stack of speculative blocks, with their indexes and their state tree. It is not safe for
// concurrent use, but its views are. Records and extensions may be written only as the results of its Modify methods.
type Table struct {
	recordstore.Store
	index *accountIndex
	// guesses caches the arguments of SetGuess by the first bits of the address, which spares FindAccount its search.
	guesses   [1024]uint32
	order     addressorder.Order
	tree      *commitment.Tree
	migration migration
	pager     pager

	block       blockState
	speculative []*undoLog // Oldest first.
	spareLogs   []*undoLog
	changeSets  []*ChangeSet // Those that are not released.

	// mutex is held while records change, and by a View while it copies one span of them.
	mutex sync.Mutex
	views []*View // Those that are not released.
}

// NewTable hashes and indexes store, all of whose pages must be resident, on at most coreCount cores.
func NewTable(store recordstore.Store, layout protocol.StateLayout, coreCount int) *Table {
	t := &Table{Store: store}
	for _, extensions := range store.Extensions {
		t.pager.addResidentWeight(extensions.SumWeights())
	}
	hasher, pageCount := commitment.Hasher{Store: &t.Store, Layout: layout}, recordstore.CountPages(t.Size)
	roots, nodes, prefixes := make([]commitment.Roots, pageCount), merkle.AllocatePages(pageCount), make([]uint64, t.Size)
	parallel.RunRanges(coreCount, pageCount, PagesPerSpan, func(begin, end int) {
		hasher.HashPages(roots[begin:end], begin, nodes[begin:end])
		t.ComputePrefixes(prefixes[begin*pageLength:min(t.Size, end*pageLength)], begin*pageLength)
	})
	parallel.Run(coreCount,
		func() { t.order = addressorder.NewOrder(addressorder.SortPrefixes(prefixes, coreCount), t.Size) },
		func() { t.tree = commitment.NewTree(hasher, roots, nodes) },
		func() { t.index = newAccountIndex(&t.Store, coreCount) },
	)
	return t
}

// GetLayout returns the layout of the state tree.
func (t *Table) GetLayout() protocol.StateLayout { return t.tree.Layout }

// ComputeTree returns Header.Accounts.
func (t *Table) ComputeTree() protocol.Tree { return t.tree.ComputeTree() }

func (t *Table) getGuess(address *protocol.Address) *uint32 {
	return &t.guesses[int(binary.LittleEndian.Uint16(address.KeyHash[:]))%len(t.guesses)]
}

// SetGuess takes a valid result of GuessIndexes for address.
func (t *Table) SetGuess(address *protocol.Address, index uint32) { *t.getGuess(address) = index }

// FindAccount returns the record index of the account at address. It can read the checkpoint.
func (t *Table) FindAccount(address *protocol.Address) (index uint32, isFound bool) {
	if guess := *t.getGuess(address); guess != listHeadIndex && int(guess) < t.Size && t.GetRecord(guess).HasKeyHash(&address.KeyHash) &&
		!t.isUnverified(guess) {
		return guess, address.Shard == t.Shard
	}
	index = t.findResident(address)
	if index == listHeadIndex && t.pager.hasUnusablePages() && address.Shard == t.Shard {
		if _, isKnown := t.block.missingKeyHashes[address.KeyHash]; !isKnown {
			t.loadAccounts([]protocol.Address{*address})
			index = t.findResident(address)
		}
	}
	return index, index != listHeadIndex && address.Shard == t.Shard
}

// findResident returns the index of the resident record with the key hash of address, or listHeadIndex. It verifies that record's page.
func (t *Table) findResident(address *protocol.Address) uint32 {
	index := t.index.findRecord(&t.Store, &address.KeyHash)
	if t.isUnverified(index) {
		t.verifyResidentPages([]uint32{index / pageLength})
	}
	return index
}

// ReadAccountKeys returns the account at address with only its keys and controls set.
func (t *Table) ReadAccountKeys(address protocol.Address) protocol.Account {
	account := protocol.Account{Address: address}
	if index, isFound := t.FindAccount(&address); isFound {
		extended := t.ReadExtension(index)
		account.Key, account.RecoveryKey, account.Controls = extended.Key, extended.RecoveryKey, extended.Controls.Clone()
	}
	return account
}

// ProveAccount returns the proof of the account at address, or of its absence.
func (t *Table) ProveAccount(address *protocol.Address) protocol.AccountProof {
	addressHash := protocol.HashValue(address)
	if index := t.findResident(address); index != listHeadIndex && address.Shard == t.Shard && t.HasBlinds() {
		return t.tree.ProveAccount(index, &addressHash)
	}
	neighbors := t.order.ListNeighbors(&addressHash)
	t.loadRecords(neighbors)
	link, index := addressorder.SelectLink(&addressHash, neighbors, t.ListLinkStarts(neighbors))
	if link.AddressHash != addressHash {
		return t.tree.ProveLink(index, link)
	}
	proof := t.tree.ProveAccount(index, &addressHash)
	if !t.HasBlinds() {
		proof.Link = link
	}
	return proof
}

// HasBlinds reports whether the state tree commits to a blind for each record.
func (t *Table) HasBlinds() bool { return t.tree.Layout != protocol.LayoutPlain }

// SumBalances returns the sum of all balances and holds, modulo 2^64, on at most coreCount cores. It leaves absent pages absent.
func (t *Table) SumBalances(coreCount int) uint64 {
	var amount atomic.Uint64
	t.visitSpans(coreCount, func(span *recordstore.Store) {
		var spanAmount uint64
		for index := range uint32(span.Size) {
			spanAmount += span.GetRecord(index).Balance
			if authorization := protocol.DecodeAuthorization(span.ReadExtension(index).Attachment); authorization != nil {
				spanAmount += authorization.GetHeldAmount()
			}
		}
		amount.Add(spanAmount)
	})
	return amount.Load()
}
