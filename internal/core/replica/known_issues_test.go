//go:build external

package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueEmptiedFormerMemberCannotStop(t *testing.T) {
	const joinedLaterIndex = 9
	genesisOnly, fileSystem := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1}).NewChain(t, 0), vfs.NewMem()
	r := newReplicaAtTip(t, genesisOnly, joinedLaterIndex, fileSystem)
	var err error
	r.voteLog, _, err = store.OpenLog(fileSystem, "signer/votes.log")
	require.NoError(t, err)
	require.NoError(t, r.voteLog.Rewrite([][]byte{[]byte("a vote")}))
	now := r.chain.GetCommitted().Header.Time.Time().Add(2 * maxTipAge)
	assert.True(knownissue.ExpectFailure(t), r.isRetired(now), "a validator that has voted, and that the current committee lacks")
}

// The directory lacks its first blocks and has no archive, as under a retention. The paying shard has deleted their entries too.
func TestKnownIssueForkProcedureNeedsDeletedBlocks(t *testing.T) {
	kept, node := buildAbandonedBranch(t)
	require.NoError(t, node.Sync())
	node.Config.Archive = nil
	r := &Replica{chain: kept.Chain, config: Config{AbandonedBranch: node.LosePower().Chain}}
	_, err := r.readAbandonedChannels(kept.GetCommitted())
	assert.NoError(knownissue.ExpectFailure(t), err)
}
