// Package chaintest runs a chain.Chain on an in-memory disk, fed with blocks from a ledgertest.Chain.
package chaintest

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Directory is the Config.Directory of every Node.
const Directory = "/chain"

// Node is an open chain whose background jobs run only in RunJobs.
type Node struct {
	*chain.Chain
	Config    chain.Config
	Disk      *storetest.Disk
	Executor  *peertest.Executor
	Reference *ledgertest.Chain // The blocks that the node is expected to hold.
	Now       time.Time
	t         require.TestingT
}

// NewNode opens an empty chain of reference's shard. Only the optional fields of config are used.
func NewNode(t require.TestingT, reference *ledgertest.Chain, config chain.Config) *Node {
	config.Directory = Directory
	config.Genesis = reference.Network.Genesis
	config.Shard = reference.Shard
	config.LoadAllocations = func() (protocol.AllocationReader, error) { return reference.Network.Allocations[reference.Shard], nil }
	node := &Node{Config: config, Reference: reference, Now: config.Genesis.Time.Time(), t: t}
	if config.Retention > 0 { // Block time then decides what expires.
		node.Now = node.Now.AddDate(10, 0, 0)
	}
	return node.OpenDisk(storetest.NewDisk())
}

// OpenDisk returns a node with the same configuration on disk.
func (n *Node) OpenDisk(disk *storetest.Disk) *Node {
	opened := *n
	opened.Disk, opened.Executor = disk, new(peertest.Executor)
	opened.Config.FS, opened.Config.Executor = disk, opened.Executor
	var err error
	opened.Chain, err = chain.Open(opened.Config)
	require.NoError(n.t, err)
	return &opened
}

// LosePower returns the node after a restart that drops all unsynced writes.
func (n *Node) LosePower() *Node { return n.OpenDisk(n.Disk.Crash(0, 0)) }

// RunJobs runs all due background jobs.
func (n *Node) RunJobs() {
	n.Maintain(n.Now)
	n.Executor.RunAll(n.Now)
}

// GetHeight returns the finalized height.
func (n *Node) GetHeight() uint64 { return n.GetCommitted().Header.Height }

// FinalizeThrough imports the reference's blocks up to height, and finalizes them with one certificate.
func (n *Node) FinalizeThrough(height uint64) {
	for _, result := range n.Reference.Results[n.GetHeight()+1 : height+1] {
		require.NoError(n.t, n.Import(result.Block))
	}
	require.NoError(n.t, n.Finalize(n.Now, &n.Reference.CertifyHeight(height).Certificate))
}

// AdvanceTo finalizes the reference's blocks up to height one by one, and runs the jobs after each.
func (n *Node) AdvanceTo(height uint64) {
	for n.GetHeight() < height {
		n.FinalizeThrough(n.GetHeight() + 1)
		n.RunJobs()
	}
}

// AdvanceToTip is AdvanceTo for the reference's newest block.
func (n *Node) AdvanceToTip() { n.AdvanceTo(uint64(len(n.Reference.Results) - 1)) }

// RequireHistory checks the tip, all epoch changes, the proofs of all header hashes, and all blocks
// from GetFirstHeight on, against the reference.
func (n *Node) RequireHistory() {
	committed := n.GetCommitted()
	require.Equal(n.t, n.Reference.Results[committed.Header.Height].Version.Hash, committed.Hash)
	for height, result := range n.Reference.Results[:committed.Header.Height] {
		proof, err := n.ProveHistory(uint64(height), committed.Header.Height)
		require.NoError(n.t, err)
		require.NoError(n.t, committed.Header.History.VerifyLeaf(uint64(height), result.Version.Hash, proof))
	}
	for height := n.GetFirstHeight(); height <= committed.Header.Height; height++ {
		block, err := n.ReadBlock(height)
		require.NoError(n.t, err)
		require.Equal(n.t, codec.Encode(n.Reference.Results[height].Block), codec.Encode(block))
	}
	n.RequireEpochs()
}

// RequireEpochs checks every closed epoch's record and the proof of its document against the reference.
func (n *Node) RequireEpochs() {
	committed := n.GetCommitted()
	for epoch := range committed.Committee.Document.Epoch {
		change, err := n.ReadEpochChange(epoch)
		require.NoError(n.t, err)
		require.Equal(n.t, codec.Encode(n.Reference.BuildEpochChange(epoch)), codec.Encode(change))
		proof, err := n.ProveDocuments([]uint64{epoch + 1}, committed.Header.Documents.Size)
		require.NoError(n.t, err)
		require.NoError(n.t, committed.Header.Documents.VerifyLeaf(epoch+1, protocol.HashValue(&change.Next.Document), proof))
	}
}

// AppendTransfers appends a block to reference that pays count transfers to an account of destination.
// Their signatures are invalid, which makes them cheap: no ledger.State verifies one.
func AppendTransfers(reference *ledgertest.Chain, destination protocol.ShardID, count int) {
	sender := reference.GetAccount(7)
	account, _ := reference.State.GetAccount(sender.Address)
	content := protocol.TransactionContent{
		Network: reference.Network.ID, Sender: sender.Address, Key: sender.Key.PublicKey(), Amount: 1, Payload: []byte("reference"),
		Recipient: reference.Network.GetAccount(destination, 1).Address, ValidUntil: reference.State.Head().Header.Time.Add(time.Hour),
	}
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		content.Nonce = account.EntryCount + uint64(index) + 1
		transactions[index] = content.AttachSignature(protocol.Signature{})
	}
	reference.AppendTransactions(transactions...)
}
