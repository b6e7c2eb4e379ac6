package chain_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
)

const transfersPerBlock = 2000

// diskNode is a chain on the real file system that builds its own blocks, so that the heap holds
// nothing but the chain.
type diskNode struct {
	*chaintest.Node
	t     testing.TB
	nonce uint64
}

func newDiskNode(t testing.TB, network *ledgertest.Network) *diskNode {
	node := &diskNode{Node: chaintest.NewNode(t, network.NewChain(t, 0), chain.Config{}), t: t}
	node.Executor = new(peertest.Executor)
	node.Config.FS = vfs.Default
	node.Config.Directory = t.TempDir()
	node.Config.Executor = node.Executor
	node.reopen()
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	return node
}

func (n *diskNode) reopen() {
	require.NoError(n.t, n.Close())
	var err error
	n.Chain, err = chain.Open(n.Config)
	require.NoError(n.t, err)
}

// sendTransfers finalizes blocks of unsigned transfers to shard 1, which acknowledges none.
func (n *diskNode) sendTransfers(count int) {
	network, sender := n.Reference.Network, n.Reference.GetAccount(1)
	content := protocol.TransactionContent{
		Network: network.ID, Sender: sender.Address, Key: sender.Key.PublicKey(), Recipient: network.GetAccount(1, 1).Address,
		Amount: 1, ValidUntil: network.Genesis.Time.Add(time.Hour),
	}
	for range count / transfersPerBlock {
		var body protocol.Body
		for range transfersPerBlock {
			n.nonce++
			content.Nonce = n.nonce
			body.Transactions = append(body.Transactions, content.AttachSignature(protocol.Signature{}))
		}
		parent := n.GetCommitted()
		result, err := n.Execute(parent.Hash, parent.Header.Time+1, &body)
		require.NoError(n.t, err)
		require.NoError(n.t, n.Finalize(n.Now, certifyResult(n.Node, result)))
		n.RunJobs()
		for n.IsWritingCheckpoint() {
			n.Now = n.Now.Add(time.Second)
			n.RunJobs()
		}
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestBacklogOfOneHourKeepsMemoryFlatAndDrains(t *testing.T) {
	const entryCount = 1_800_000
	network := ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40})
	node := newDiskNode(t, network)
	node.sendTransfers(entryCount / 9)
	before := measureHeapBytes()
	node.sendTransfers(entryCount - entryCount/9)
	growth := measureHeapBytes() - before
	t.Logf("the heap grew by %d bytes from %d", growth, before)
	require.Less(t, growth, int64(8<<20), "the entries alone are over 150 MB")

	node.reopen()
	destination := network.NewState(t, 1)
	for cursor := uint64(0); cursor < entryCount; cursor = destination.Head().Channels[0].Inbox.Size {
		slice, err := node.BuildSlice(1, 0, cursor, protocol.MaxBlockCredits)
		require.NoError(t, err)
		result, err := destination.Execute(destination.Head().Header.Time+1, &protocol.Body{Slices: []protocol.Slice{*slice}})
		require.NoError(t, err)
		require.Empty(t, result.SkippedSlices)
		destination.Commit()
	}
	require.EqualValues(t, entryCount, destination.Head().Channels[0].ReceivedAmount)
}

func BenchmarkBuildSliceFromBacklog(b *testing.B) {
	node := newDiskNode(b, ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40}))
	node.sendTransfers(1_800_000)
	for firstIndex := uint64(0); b.Loop(); firstIndex = (firstIndex + 2000) % 100_000 {
		_, err := node.BuildSlice(1, 0, firstIndex, 2000)
		require.NoError(b, err)
	}
}

// BenchmarkOpen reopens a chain of 187,500 accounts just before its next checkpoint is due.
func BenchmarkOpen(b *testing.B) {
	node := newDiskNode(b, ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40, AccountCount: 187_500}))
	node.sendTransfers(1_420_000)
	for b.Loop() {
		node.reopen()
	}
}

// BenchmarkScrub reads a chain of 400,000 transfers at full speed.
func BenchmarkScrub(b *testing.B) {
	node := newDiskNode(b, ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40}))
	node.sendTransfers(400_000)
	require.NoError(b, node.Sync())
	b.SetBytes(int64(node.EstimateBytesFrom(1)))
	for b.Loop() {
		damaged, err := node.Scrub(b.Context())
		require.NoError(b, err)
		require.Empty(b, damaged)
	}
}
