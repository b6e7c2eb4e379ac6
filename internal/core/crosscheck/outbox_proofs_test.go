package crosscheck

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol"
)

func TestFaultyMemberCannotForgeOrDisplaceAnOutboxProof(t *testing.T) {
	f := newFixture(t, 2)
	source := chaintest.NewNode(t, f.Reference.Network.NewChain(t, 1), chain.Config{})
	chaintest.AppendTransfers(source.Reference, 0, 5)
	source.AdvanceToTip()
	buildProof := func(index uint64) *OutboxProof {
		slice, prefix, err := source.ProveOutboxPrefix(0, 0, index)
		require.NoError(t, err)
		return &OutboxProof{Slice: *slice, prefix: prefix}
	}
	f.checker.RequestOutboxProof(f.Now, f.GetCommitted(), 1)
	forged := buildProof(2)
	forged.Remainder[0][0]++
	require.ErrorIs(t, f.checker.recordOutboxProof(1, forged), protocol.ErrInvalidProof)
	require.Nil(t, f.checker.GetOutboxProof(1))
	unusable := buildProof(5)
	require.NoError(t, f.checker.recordOutboxProof(1, unusable))
	unusable.Source.Certificate.Vote.View++ // As for a closing block that was finalized twice.
	require.NoError(t, f.checker.recordOutboxProof(1, buildProof(2)))
	assert.EqualValues(t, 2, f.checker.GetOutboxProof(1).FirstIndex)
}
