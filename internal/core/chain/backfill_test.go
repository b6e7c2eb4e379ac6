package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The committee of epoch 0 certifies a child of block 1 with a height that the chain has not reached.
func TestBackfillRefusesFalseHeightFromRetiredQuorum(t *testing.T) {
	reference := buildReference(t, 3, 1)
	source := chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceToTip()
	forged := *reference.Results[2].Block
	forged.Header.Height = 1 << 30
	certified := reference.Network.CertifyHeader(&forged.Header, &reference.Results[0].Version.Committee.Document)
	for name, blocks := range map[string][][]byte{
		"after a finalized block": {codec.Encode(reference.Results[1].Block), codec.Encode(&forged)},
		"as an expired block":     {codec.Encode(&forged)},
	} {
		t.Run(name, func(t *testing.T) {
			node := chaintest.NewNode(t, reference, chain.Config{Retention: 36 * time.Hour})
			require.NoError(t, restoreFrom(t, node, source))
			require.NoError(t, backfillOnce(t, node, source), "header hashes")
			var backfillErr error
			runs := []blockstore.Run{{Last: protocol.HeaderProof{Certified: *certified}, Blocks: blocks}}
			node.BackfillBlocks(node.ListGaps()[0], runs, func(_ time.Time, err error) { backfillErr = err })
			node.RunJobs()
			require.NoError(t, node.Err())
			require.EqualValues(t, 1, node.GetFirstHeight())
			require.Error(t, backfillErr)
			backfillAll(t, node, source)
			node.RequireHistory()
		})
	}
}

// The first gap, heights 1 to 4, cannot be filled. The node has a checkpoint below the second gap, heights 13 to 16, and all its blocks.
func TestSecondGapIsReplayedWhileFirstGapIsOpen(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	for range 20 {
		chaintest.AppendTransfers(reference, 0, 1)
	}
	var replayedHeights []uint64
	source := chaintest.NewNode(t, reference, chain.Config{})
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits: chain.Limits{CheckpointBlocks: 4},
		OnBackfill: func(result *ledger.Result) error {
			replayedHeights = append(replayedHeights, result.Version.Header.Height)
			return nil
		},
	})
	source.AdvanceTo(4)
	require.NoError(t, restoreFrom(t, node, source))
	node.AdvanceTo(12)
	source.AdvanceTo(16)
	require.NoError(t, restoreFrom(t, node, source))

	requireSuccess := func(_ time.Time, err error) { require.NoError(t, err) }
	for len(node.ListGaps()) > 1 {
		if gap := node.ListGaps()[1]; gap.NextHash < gap.End {
			run, err := source.ReadHashRun(gap.NextHash, gap.End)
			require.NoError(t, err)
			node.BackfillHashes(gap, run, requireSuccess)
		} else {
			run, err := source.ReadRun(gap.NextBlock, 1)
			require.NoError(t, err)
			node.BackfillBlocks(gap, []blockstore.Run{*run}, requireSuccess)
		}
		node.RunJobs()
	}
	node.AdvanceToTip()
	_, err := node.ReadBlock(13)
	require.NoError(t, err)
	require.Subset(t, replayedHeights, []uint64{13, 14, 15, 16})
}
