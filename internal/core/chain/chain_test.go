package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// smallLimits make a short chain span many segments, checkpoints and spilled outbox pages.
var smallLimits = chain.Limits{SegmentBytes: 16 << 10, CheckpointBlocks: 4, ResidentOutboxPages: 1, SnapshotResponseBytes: 1}

func newReference(t testing.TB) *ledgertest.Chain {
	return ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40}).NewChain(t, 0)
}

// buildReference returns epochCount closed epochs and one open one, each with three blocks of
// transferCount cross-shard transfers.
func buildReference(t testing.TB, epochCount, transferCount int) *ledgertest.Chain {
	return extendReference(newReference(t), epochCount, transferCount)
}

func extendReference(reference *ledgertest.Chain, epochCount, transferCount int) *ledgertest.Chain {
	for epoch := 0; ; epoch++ {
		for range 3 {
			chaintest.AppendTransfers(reference, 1, transferCount)
		}
		if epoch == epochCount {
			return reference
		}
		reference.CloseEpoch()
	}
}

// executeTransfer executes a block on parent that differs from its siblings by amount.
func executeTransfer(t *testing.T, node *chaintest.Node, parent *ledger.Version, amount uint64) *ledger.Result {
	t.Helper()
	reference, blockTime := node.Reference, parent.Header.Time.Add(time.Millisecond)
	transfer := reference.Network.SignTransfer(reference.GetAccount(1),
		reference.GetAccount(2).Address, amount, parent.Header.Height+1, blockTime)
	result, err := node.Execute(parent.Hash, blockTime, &protocol.Body{Transactions: []*protocol.Transaction{transfer}})
	require.NoError(t, err)
	require.Empty(t, result.Skipped)
	return result
}

func certifyResult(node *chaintest.Node, result *ledger.Result) *protocol.Certificate {
	return &node.Reference.Network.CertifyHeader(&result.Version.Header, &result.Version.Committee.Document).Certificate
}

func TestFinalizeSelectsOneForkAndKeepsItsDescendants(t *testing.T) {
	node := chaintest.NewNode(t, newReference(t), chain.Config{})
	var committed []protocol.Hash
	node.OnCommit(func(_ time.Time, results []*ledger.Result, tip *protocol.CertifiedHeader) {
		require.NoError(t, tip.CheckVote())
		for _, result := range results {
			committed = append(committed, result.Version.Hash)
		}
	})
	genesis := node.GetCommitted()
	first := executeTransfer(t, node, genesis, 1)
	second := executeTransfer(t, node, first.Version, 1)
	third := executeTransfer(t, node, second.Version, 1)
	fork := genesis
	for range 3 {
		fork = executeTransfer(t, node, fork, 2).Version
	}

	require.NoError(t, node.Finalize(node.Now, certifyResult(node, second)))
	require.Equal(t, []protocol.Hash{first.Version.Hash, second.Version.Hash}, committed)
	require.Equal(t, second.Version.Hash, node.State().Head().Hash)
	require.ErrorIs(t, node.MoveHead(fork.Hash), chain.ErrConflict)

	require.NoError(t, node.Finalize(node.Now, certifyResult(node, first)), "an older certificate")
	fourth := executeTransfer(t, node, third.Version, 1)
	require.NoError(t, node.Finalize(node.Now, certifyResult(node, third)))
	require.Equal(t, fourth.Version.Hash, node.State().Head().Hash)
	require.Len(t, committed, 3)
}

func TestUnfinalizedBlocksSurvivePowerLossAndCheckpoints(t *testing.T) {
	node := chaintest.NewNode(t, newReference(t), chain.Config{Limits: smallLimits})
	results := []*ledger.Result{executeTransfer(t, node, node.GetCommitted(), 1)}
	for range 50 { // More than stay in memory.
		results = append(results, executeTransfer(t, node, results[len(results)-1].Version, 1))
	}
	require.NoError(t, node.Finalize(node.Now, certifyResult(node, results[5])))
	node.RunJobs()

	node = node.LosePower()
	require.EqualValues(t, 6, node.GetHeight())
	for _, result := range results[6:] {
		require.Equal(t, codec.Encode(result.Block), codec.Encode(node.GetPendingBlock(result.Version.Hash)))
	}
	require.NoError(t, node.Finalize(node.Now, certifyResult(node, results[50])))
	require.NoError(t, node.Sync())
	require.Equal(t, results[50].Version.Hash, node.LosePower().GetCommitted().Hash)
}

func TestVoteCostsOneFsyncAndLoopWritesNothing(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 1, 300), chain.Config{})
	node.AdvanceTo(1)
	require.NoError(t, node.Sync())
	syncCount := node.Disk.CountSyncs()
	node.Disk.FailAfter(0)
	node.FinalizeThrough(4)
	node.FinalizeThrough(7)
	require.False(t, node.Disk.HasFailed())
	node.Disk.RemoveLimit()
	require.NoError(t, node.Sync())
	require.Equal(t, syncCount+1, node.Disk.CountSyncs())
	node.LosePower().RequireHistory()
}

func TestImportRefusesInvalidBlocks(t *testing.T) {
	reference := buildReference(t, 0, 2)
	node := chaintest.NewNode(t, reference, chain.Config{})
	first := reference.Results[1]

	var missing *chain.MissingBlockError
	require.ErrorAs(t, node.Import(reference.Results[2].Block), &missing)
	require.Equal(t, first.Version.Hash, missing.Hash)
	require.ErrorAs(t, node.Finalize(node.Now, &reference.CertifyHeight(1).Certificate), &missing)
	require.ErrorIs(t, node.Import(&protocol.Block{Header: first.Block.Header}), protocol.ErrInvalidProof)

	altered := *first.Block
	altered.Header.Height = 2
	require.ErrorIs(t, node.Import(&altered), chain.ErrConflict)
	altered.Header.Height, altered.Header.Accounts.Root = 1, protocol.Hash{1}
	require.NoError(t, node.Import(&altered))
	require.ErrorIs(t, node.MoveHead(protocol.HashValue(&altered.Header)), ledger.ErrInvalidBlock)

	notarization := reference.CertifyHeight(1).Certificate
	notarization.Vote.Kind = protocol.VoteNotarize
	require.ErrorIs(t, node.Finalize(node.Now, &notarization), protocol.ErrInvalidCertificate)
	node.AdvanceToTip()
	node.LosePower().RequireHistory()
}

func TestReadsProveEveryHeightAndRefuseOthers(t *testing.T) {
	reference := buildReference(t, 2, 1)
	node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
	node.AdvanceToTip()
	for under := uint64(1); under <= node.GetHeight(); under++ {
		for height := range under + 1 {
			proof, err := node.ProveHeader(height, reference.CertifyHeight(under))
			require.NoError(t, err)
			header, err := proof.VerifyInclusion()
			require.NoError(t, err)
			require.Equal(t, reference.Results[height].Version.Header, *header)
		}
	}
	for _, height := range []uint64{0, node.GetHeight() + 1, 1<<64 - 1} {
		_, err := node.ReadBlock(height)
		require.ErrorIs(t, err, chain.ErrUnavailable)
		_, err = node.ReadRun(height, 1)
		require.ErrorIs(t, err, chain.ErrUnavailable)
	}
	_, err := node.ReadEpochChange(2)
	require.ErrorIs(t, err, chain.ErrUnavailable)
	_, err = node.ProveDocuments([]uint64{0}, 4)
	require.ErrorIs(t, err, chain.ErrUnavailable)
	_, err = node.ProveDocuments([]uint64{1, 1}, 3)
	require.ErrorContains(t, err, "out of order")
	require.NoError(t, node.Err())
}

func TestOpenRefusesForeignDataAndSecondProcess(t *testing.T) {
	for _, height := range []uint64{1, 7} { // Without and with a checkpoint.
		node := chaintest.NewNode(t, buildReference(t, 1, 1), chain.Config{Limits: smallLimits})
		node.AdvanceTo(height)
		_, err := chain.Open(node.Config)
		require.ErrorContains(t, err, "another process")
		require.NoError(t, node.Close())

		config := node.Config
		config.Shard = 1
		config.LoadAllocations = func() (protocol.AllocationReader, error) { return node.Reference.Network.Allocations[1], nil }
		_, err = chain.Open(config)
		require.ErrorIs(t, err, protocol.ErrWrongNetwork)
		require.Equal(t, height, node.OpenDisk(node.Disk).GetHeight())
	}
}
