package crosscheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// buildOrderAt returns an approved order for the block at height, after each of changes.
func (f *fixture) buildOrderAt(height uint64, changes ...func(*ceremony.Order)) *ceremony.Order {
	block := f.Reference.CertifyHeight(height)
	order := &ceremony.Order{Content: ceremony.Content{
		Network: block.Header.Network, Counter: ceremony.MinCounter,
		BlockView: block.Certificate.Vote.View, BlockHash: block.Certificate.Vote.HeaderHash,
	}}
	for _, change := range changes {
		change(order)
	}
	for _, key := range f.GetCommitted().Registry.Union.Keys {
		order.Approve(f.Reference.Network.FindKey(key))
	}
	return order
}

// executeOrder commits a block with the notice of order.
func (f *fixture) executeOrder(order *ceremony.Order) {
	notices := []protocol.Notice{{RestartOrder: codec.Encode(order)}}
	f.Reference.AppendBlockAt(f.Reference.State.Head().Header.Time+1, protocol.Body{Notices: notices})
	f.AdvanceToTip()
}

func (f *fixture) buildEvidenceAt(height uint64) *Evidence {
	return &Evidence{
		First:  protocol.HeaderProof{Certified: *f.Reference.CertifyHeight(height)},
		Second: protocol.HeaderProof{Certified: *f.branch.CertifyHeight(height)},
	}
}

func TestOrderHidesAnEarlierForkOnlyUntilTheShardHasBypassedIt(t *testing.T) {
	f := newFixture(t, 1)
	report := &message{evidence: f.buildEvidenceAt(2), order: f.buildOrderAt(3)}
	for _, height := range []uint64{3, 3, 4} {
		f.AdvanceTo(height)
		require.NoError(t, f.receiveMessage(gatewayID, report))
		require.False(t, f.checker.IsHalted())
	}
	f.executeOrder(report.order)
	require.NoError(t, f.receiveMessage(gatewayID, report))
	require.True(t, f.checker.IsHalted())
}

func TestHaltedNodeSendsItsEvidenceWithTheOrder(t *testing.T) {
	halted, receiver := newFixture(t, 1), newFixture(t, 1)
	require.NoError(t, halted.receiveMessage(gatewayID, &message{evidence: halted.buildEvidenceAt(2)}))
	require.NoError(t, halted.receiveMessage(gatewayID, &message{order: halted.buildOrderAt(3)}))
	halted.checker.publishEvidence()
	report := halted.sentMessages[gatewayID]
	require.NotNil(t, report.evidence)
	report.order.Approvals = nil // As after a change of the union's keys.
	require.NoError(t, receiver.receiveMessage(gatewayID, report))
	assert.False(t, receiver.checker.IsHalted())
}

func TestSnapshotOfAnotherBranchRevealsTheFork(t *testing.T) {
	f, holder := newFixture(t, 1), newFixture(t, 1)
	f.checker.previousTip = f.branch.CertifyHeight(2)
	f.checker.handleCommit(f.Now, nil, f.Tip())
	require.NoError(t, holder.receiveMessage(gatewayID, f.sentMessages[gatewayID]))
	assert.True(t, holder.checker.IsHalted())
}

func TestNodeThatHasDeletedTheConflictingBlockProvesTheFork(t *testing.T) {
	limits := chain.Limits{CheckpointBlocks: 4, SegmentBytes: 1}
	holder := newFixtureWithChain(t, 1, chain.Config{Limits: limits, Retention: time.Nanosecond})
	for height := uint64(4); holder.GetFirstHeight() <= 2; height++ {
		require.Less(t, height, uint64(50))
		chaintest.AppendTransfers(holder.Reference, 0, 1)
		holder.AdvanceTo(height)
		require.NoError(t, holder.Sync())
	}
	require.NoError(t, holder.receiveMessage(gatewayID, &message{isRequest: true, header: holder.Reference.CertifyHeight(2)}))
	require.False(t, holder.checker.IsHalted())
	require.NoError(t, holder.receiveMessage(gatewayID, &message{isRequest: true, header: holder.branch.CertifyHeight(2)}))
	require.True(t, holder.checker.IsHalted())

	receiver, evidence := newFixture(t, 1), holder.checker.evidence
	forged := *evidence
	forged.Second.Certified, forged.deletedAncestor = *holder.Reference.CertifyHeight(2), &hashProof{proof: evidence.deletedAncestor.proof}
	require.ErrorIs(t, receiver.receiveMessage(gatewayID, &message{evidence: &forged}), protocol.ErrInvalidProof)
	require.NoError(t, receiver.receiveMessage(gatewayID, &message{evidence: evidence}))
	receiver.checker.Tick(receiver.Now)
	receiver.RunJobs()
	receiver.openChecker(t)
	assert.Equal(t, evidence, receiver.checker.evidence)
}

func TestHaltedNodeResumesOnlyIfItsEpochHasClosedOnItsOwnBranch(t *testing.T) {
	for _, isOwnBranch := range []bool{false, true} {
		halted, ahead := newFixture(t, 1), newFixture(t, 1)
		if !isOwnBranch {
			ahead.Node = chaintest.NewNode(t, ahead.branch, chain.Config{})
			ahead.openChecker(t)
		}
		ahead.Reference.CloseEpoch()
		ahead.AdvanceToTip()
		report := &message{evidence: halted.buildEvidenceAt(2)}
		require.NoError(t, halted.receiveMessage(gatewayID, report))
		halted.checker.Tick(halted.Now)
		halted.RunJobs()
		require.True(t, halted.checker.IsHalted())
		require.NoError(t, ahead.receiveMessage(gatewayID, halted.sentMessages[gatewayID]))
		require.NoError(t, halted.receiveMessage(gatewayID, ahead.sentMessages[gatewayID]))
		require.NoError(t, halted.receiveMessage(gatewayID, report))
		assert.Equal(t, !isOwnBranch, halted.checker.IsHalted())
		halted.openChecker(t)
		assert.Equal(t, !isOwnBranch, halted.checker.IsHalted(), "after a restart")
	}
}
