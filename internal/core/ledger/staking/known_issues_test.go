//go:build external

package staking_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
)

func TestKnownIssueAdmissionDefeatsRemoval(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	removal := f.approveResolution(protocol.ResolutionContent{Nonce: 2, Removals: []protocol.PublicKey{f.getNodeKey(0)}})
	f.changeNodeKey(0, 7)
	f.submitOperation(f.owner, f.approveAdmission(0)) // A fix may reject it.
	f.applyOperation(removal)
	assert.NotContains(knownissue.ExpectFailure(t), f.closeEpoch(1, 2, 3, 4), 0)
}

func TestKnownIssueKeyChangesDefeatRemoval(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	removal := f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0)}})
	f.changeNodeKey(0, 10)
	for offset := range protocol.MaxFormerNodeKeys {
		f.changeNodeKey(10+offset, 11+offset)
	}
	assert.Equal(knownissue.ExpectFailure(t), protocol.ReasonNone.String(), f.submitOperation(f.owner, removal).String())
}

// Two of seven members may be faulty, and hold a third once a member has left without its successor.
func TestKnownIssueExitWithoutReadySuccessor(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10, 10, 10)
	f.addCandidate(7, 10)
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0)}}))
	assert.Len(knownissue.ExpectFailure(t), f.closeEpoch(0, 1, 2, 3, 4, 5, 6), 7)
}

func TestKnownIssueBankReferenceIssuesTwice(t *testing.T) {
	f := newFixture(t)
	issue := protocol.AccountAction{Kind: protocol.ActionIssue, Account: f.owner.Address, Amount: 1000, Reference: "SEPA-7802"}
	submitIssue := func() (supplyIncrease uint64) {
		f.AppendTransactions(f.SignOperation(f.owner, f.approveResolution(protocol.ResolutionContent{Action: &issue})))
		return f.State.SumHoldings() - f.Network.Genesis.Shards[0].Supply
	}
	require.Equal(t, issue.Amount, submitIssue())
	assert.Equal(knownissue.ExpectFailure(t), issue.Amount, submitIssue())
}
