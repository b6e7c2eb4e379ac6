package audit_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestEveryCertificateIsVerified(t *testing.T) {
	source, _ := buildShards(t, 1)
	node := chaintest.NewNode(t, source, chain.Config{})
	first := source.Results[1]
	require.NoError(t, node.Import(first.Block))
	certified := source.Network.CertifyHeader(&first.Version.Header, &first.Version.Committee.Document, 0)
	require.NoError(t, node.Finalize(node.Now, &certified.Certificate))
	node.AdvanceTo(5)
	require.NoError(t, node.Sync())
	_, err := auditNodes(t, node)
	require.ErrorIs(t, err, protocol.ErrNoQuorum, "the certificate at height 1 has 1 signer of 4")
}

// buildPrunedNode returns a node whose retention has deleted height 1. Its transfer at height 4, in epoch 1, has amount.
func buildPrunedNode(t *testing.T, amount uint64) *chaintest.Node {
	source := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	source.AppendTransactions()
	source.AppendTransactions()
	source.CloseEpoch()
	sendTransfer(source, 0, amount)
	source.CloseEpoch()
	for range 4 {
		source.AppendTransactions()
	}
	node := chaintest.NewNode(t, source, chain.Config{
		Limits: chain.Limits{CheckpointBlocks: 4, SegmentBytes: 1}, Retention: 36 * time.Hour,
	})
	for height := uint64(1); height < uint64(len(source.Results)); height++ {
		node.AdvanceTo(height)
		require.NoError(t, node.Sync())
	}
	require.EqualValues(t, 2, node.GetFirstHeight())
	return node
}

func TestBlocksOfForkBelowCheckpointAreRejected(t *testing.T) {
	node, fork := buildPrunedNode(t, 10), buildPrunedNode(t, 99)
	paths := storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/blocks")
	for _, path := range paths[len(paths)-6 : len(paths)-4] { // Heights 4 and 5.
		require.NoError(t, vfs.CopyAcrossFS(fork.Disk, path, node.Disk, path))
	}
	block, err := node.ReadBlock(4)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(fork.Reference.Results[4].Block), codec.Encode(block))
	report, err := auditNodes(t, node)
	require.ErrorIs(t, err, chain.ErrConflict, "heights 4 and 5 are not ancestors of the tip, and the report is %+v", report)
}

func TestDamagedOrForgedHeaderHashTableIsRejected(t *testing.T) {
	source := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	for range 9 {
		source.AppendTransactions()
	}
	node := chaintest.NewNode(t, source, chain.Config{Limits: chain.Limits{CheckpointBlocks: 4}})
	node.AdvanceToTip()
	require.NoError(t, node.Sync())
	storetest.FlipBit(t, node.Disk, chaintest.Directory+"/current/history.table.v1", 40)
	_, err := auditNodes(t, node)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.ErrorContains(t, err, "row 1 of the table of header hashes")

	for row := range uint64(14) { // The nodes below the root of the checkpoint's 8 ancestors.
		forged := node.OpenDisk(node.Disk.Crash(100, 0))
		table := store.NewTable(forged.Disk, chaintest.Directory+"/current/history.table")
		table.Put(1, source.Results[1].Version.Hash)
		table.Put(row, store.Row{1})
		require.NoError(t, table.Sync())
		_, err = auditNodes(t, forged)
		require.ErrorIs(t, err, chain.ErrConflict, "row %d", row)
	}
}
