package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// requireSlice compares a slice for shard 1 with the one that the reference computes in memory.
func requireSlice(t require.TestingT, node *chaintest.Node, epoch, firstIndex uint64, maxEntries int) {
	slice, err := node.BuildSlice(1, epoch, firstIndex, maxEntries)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(new(node.Reference.BuildSlice(1, epoch, firstIndex, maxEntries))), codec.Encode(slice))
}

// drainOutbox credits everything that source has sent to destination, from source's own slices.
func drainOutbox(t testing.TB, source *chaintest.Node, destination *ledgertest.Chain, maxEntries int) {
	for {
		channel := destination.State.Head().Channels[0]
		if channel.Inbox == source.GetCommitted().Channels[1].Outbox {
			require.Equal(t, source.GetCommitted().Channels[1].SentAmount, channel.ReceivedAmount)
			return
		}
		slice, err := source.BuildSlice(1, channel.PeerEpoch, channel.Inbox.Size, maxEntries)
		require.NoError(t, err)
		require.Empty(t, destination.AppendBlock(protocol.Body{Slices: []protocol.Slice{*slice}}).SkippedSlices)
	}
}

func TestSlicesMatchReferenceAtAnyIndex(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 2, 300), chain.Config{Limits: smallLimits})
	node.AdvanceToTip()
	require.NoError(t, node.Sync())
	nodes := []*chaintest.Node{node, node.LosePower()}
	rapid.Check(t, func(t *rapid.T) {
		epoch := rapid.Uint64Range(0, 2).Draw(t, "epoch")
		requireSlice(t, rapid.SampledFrom(nodes).Draw(t, "node"), epoch,
			rapid.Uint64Range(0, 900*(epoch+1)).Draw(t, "firstIndex"), rapid.IntRange(0, 3000).Draw(t, "maxEntries"))
	})
}

func TestBuildSliceRefusesWhatIsNotStored(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 1, 10), chain.Config{})
	_, err := node.BuildSlice(1, 0, 0, 1)
	require.ErrorIs(t, err, chain.ErrUnavailable, "height 0")
	node.AdvanceTo(4)
	_, err = node.BuildSlice(1, 1, 30, 1)
	require.ErrorIs(t, err, chain.ErrUnavailable, "the epoch has no block yet")
	_, err = node.BuildSlice(1, 0, 31, 1)
	require.ErrorIs(t, err, chain.ErrUnavailable, "beyond the outbox")
	_, err = node.BuildSlice(2, 0, 0, 1)
	require.ErrorIs(t, err, protocol.ErrUnknownShard)
}

func TestOnlyAcknowledgedEntriesAreDropped(t *testing.T) {
	reference := buildReference(t, 1, 600)
	destination := reference.Network.NewChain(t, 1)
	node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
	node.AdvanceToTip()
	acknowledge := func() {
		reference.ReceiveFrom(destination)
		for range 2 * smallLimits.CheckpointBlocks { // The fallback checkpoint keeps its pages.
			reference.AppendTransactions()
		}
		node.AdvanceToTip()
		node = node.LosePower()
		node.AdvanceToTip()
	}

	destination.AppendBlock(protocol.Body{Slices: []protocol.Slice{reference.BuildSlice(1, 0, 0, 700)}})
	acknowledge()
	requireSlice(t, node, 0, 700, 10)
	_, err := node.BuildSlice(1, 0, 511, 10)
	require.ErrorIs(t, err, chain.ErrUnavailable)

	drainOutbox(t, node, destination, 333)
	acknowledge()
	requireSlice(t, node, 1, 3600, 10)
	require.Len(t, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/outbox"), 1, "only the newest segment remains")
}
