package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/chain/chaintest"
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
			runs := []chain.Run{{Last: protocol.HeaderProof{Certified: *certified}, Blocks: blocks}}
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
