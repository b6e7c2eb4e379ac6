package crosscheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

func TestBranchNeedsConfirmationUntilASliceSettlesTheOrder(t *testing.T) {
	f := newFixture(t, 2)
	order := f.buildOtherOrder(ceremony.MinCounter)
	record := f.checker.recordOrder(f.Now, order)
	f.executeOrder(order)
	source := f.Reference.Network.NewChain(t, 1)
	chaintest.AppendTransfers(source, 0, 2)
	vote := source.CertifyTip().Certificate.Vote
	vote.View = record.view
	certified := *source.CertifyTip()
	certified.Certificate = f.Reference.Network.SignVote(vote, &source.State.Head().Committee.Document)
	forgotten := certified
	forgotten.Header.RegistryHash[0]++

	members := f.checker.config.Directory.GetCommittee(1).Directory.NodeKeys
	response := &message{branchOrders: &orderHashes{record.hash}, registries: registryHashes{certified.Header.RegistryHash}}
	for _, id := range members[:len(members)/3+1] { // They are the fixture's own members too.
		require.True(t, f.checker.IsBranchUnconfirmed(&certified))
		for range 2 {
			f.checker.recordBranch(f.Now, id, 1, response)
		}
	}
	require.False(t, f.checker.IsBranchUnconfirmed(&certified))

	outboxSize := source.State.Head().Channels[0].Outbox.Size
	for _, slice := range []protocol.Slice{source.BuildSlice(0, 0, 0, 1), source.BuildSlice(0, 0, 1, int(outboxSize))} {
		require.True(t, f.checker.IsBranchUnconfirmed(&forgotten))
		slice.Source = certified
		require.Empty(t, f.Reference.AppendBlock(protocol.Body{Slices: []protocol.Slice{slice}}).SkippedSlices)
		f.AdvanceToTip()
	}
	require.False(t, f.checker.IsBranchUnconfirmed(&forgotten))
}

// Both blocks are certified in the order's view: the order's own, and that of a forgotten order, which has a reverted debit.
func TestConfirmedClosingBlockDoesNotConfirmAnotherWithItsRegistry(t *testing.T) {
	f := newFixture(t, 2)
	record := f.checker.recordOrder(f.Now, f.buildOtherOrder(ceremony.MinCounter))
	certifyClosing := func(debitCount int) *protocol.CertifiedHeader {
		source := f.Reference.Network.NewChain(t, 1)
		document := source.State.Head().Committee.Document
		chaintest.AppendTransfers(source, 0, debitCount)
		source.CloseEpoch()
		certified := *source.CertifyTip()
		vote := certified.Certificate.Vote
		vote.View = record.view
		certified.Certificate = f.Reference.Network.SignVote(vote, &document)
		return &certified
	}
	kept, forgotten := certifyClosing(1), certifyClosing(2)
	require.Equal(t, kept.Header.RegistryHash, forgotten.Header.RegistryHash)
	record.confirmedRegistries = registryHashes{computeBranchHash(&kept.Header)}
	require.False(t, f.checker.IsAbandoned(kept))
	require.True(t, f.checker.IsAbandoned(forgotten))
}
