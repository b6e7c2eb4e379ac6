package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// referenceArchive has released every block of reference.
type referenceArchive struct {
	chain.Archive
	reference *ledgertest.Chain
}

func (a referenceArchive) GetReleasedHeight() uint64 { return uint64(len(a.reference.Results)) }

func (a referenceArchive) ReadBlock(_ blockstore.Reader, height uint64) (*protocol.Block, error) {
	return a.reference.Results[height].Block, nil
}

const abandonedBlockCount, blockTransferCount = 12, 3

// buildAbandonedBranch returns an empty kept branch, and another that has credited transfers and deleted its first blocks.
func buildAbandonedBranch(t *testing.T) (kept, node *chaintest.Node) {
	t.Helper()
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 2})
	payer, abandoned := network.NewChain(t, 1), network.NewChain(t, 0)
	kept = chaintest.NewNode(t, network.NewChain(t, 0), chain.Config{})
	node = chaintest.NewNode(t, abandoned, chain.Config{
		Limits: chain.Limits{CheckpointBlocks: 2}, Archive: referenceArchive{reference: abandoned},
	})
	for range abandonedBlockCount {
		chaintest.AppendTransfers(payer, 0, blockTransferCount)
		abandoned.ReceiveFrom(payer)
		node.AdvanceToTip()
		node.Now = node.Now.Add(time.Minute)
		node.RunJobs()
	}
	_, err := node.ReadBlock(1)
	require.ErrorIs(t, err, chain.ErrUnavailable)
	return kept, node
}

func TestAbandonedBranchIsIndexedFromItsArchivedBlocks(t *testing.T) {
	kept, node := buildAbandonedBranch(t)
	r := &Replica{chain: kept.Chain, config: Config{AbandonedBranch: node.Chain}}
	channels, err := r.readAbandonedChannels(kept.GetCommitted())
	require.NoError(t, err)
	require.EqualValues(t, abandonedBlockCount*blockTransferCount, channels[1].frontier.Size)
	require.Equal(t, node.GetCommitted().Channels[1].Inbox, channels[1].frontier.ComputeTree())
}
