package accounts

import (
	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// ComputeTree returns Header.Accounts.
func (t *Table) ComputeTree() protocol.Tree {
	tree := t.Tree.ComputeTree()
	if t.IsBlinded {
		tree.Size *= 2
	}
	return tree
}

// ProveAccount returns the proof of the account at address, or of its absence.
func (t *Table) ProveAccount(address *protocol.Address) protocol.AccountProof {
	addressHash := protocol.HashValue(address)
	neighbors := t.Order.ListNeighbors(&addressHash)
	t.loadRecords(neighbors)
	link, index := addressorder.SelectLink(&addressHash, neighbors, t.ListLinkStarts(neighbors))
	proof := protocol.AccountProof{Index: uint64(index), Link: link}
	if link.AddressHash == addressHash {
		proof.Account = new(t.CopyAccount(index))
	}
	var hashes [2]protocol.Hash
	if !t.IsBlinded {
		if t.RestoreTreePage(index / recordstore.RecordsPerPage); proof.Account == nil {
			t.HashAccounts(hashes[:1], []uint32{index})
			proof.AccountHash = hashes[0]
		}
		proof.Proof = protocol.ProveLeaves(t.Tree.Size(), []uint64{proof.Index}, t.Tree.ReadNode)
		return proof
	}
	if proof.Index *= 2; proof.Account == nil {
		proof.Index++
	} else {
		proof.Link = protocol.AccountLink{}
		t.GetRecord(index).Blind.FillLink(&proof.Link, &addressHash)
	}
	t.HashLeafPairs(hashes[:], []uint32{index})
	proof.Proof = protocol.ProveLeaves(2*t.Tree.Size(), []uint64{proof.Index}, func(level uint8, nodeIndex uint64) protocol.Hash {
		if level == 0 {
			return hashes[nodeIndex%2]
		}
		return t.Tree.ReadNode(level-1, nodeIndex)
	})
	return proof
}
