package staking_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// fixture is one shard whose validators, named by index, all belong to owner.
type fixture struct {
	*ledgertest.Chain
	t     require.TestingT
	owner ledgertest.Account
}

func newFixture(t require.TestingT, stakes ...uint64) *fixture {
	chain := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1, Stakes: stakes, EpochDuration: 5 * time.Second}).NewChain(t, 0)
	return &fixture{chain, t, chain.GetAccount(0)}
}

func (f *fixture) getNodeKey(index int) protocol.PublicKey {
	return f.Network.GetNodeKey(0, index).PublicKey()
}

func (f *fixture) getValidator(index int) *protocol.Validator {
	return f.State.Head().Registry.FindValidator(f.getNodeKey(index))
}

func (f *fixture) getDocument() *protocol.StakeDocument { return &f.State.Head().Committee.Document }

func (f *fixture) proveKeys(nodeIndex, consensusIndex int) protocol.KeyProof {
	return protocol.NewKeyProof(f.Network.ID, f.owner.Address, f.Network.GetNodeKey(0, nodeIndex),
		f.Network.GetConsensusKey(0, consensusIndex))
}

// submitOperation commits operation and returns its rejection reason. A rejection must leave the registry unchanged.
func (f *fixture) submitOperation(sender ledgertest.Account, operation protocol.Operation) protocol.RejectionReason {
	previous := f.State.Head()
	result := f.AppendTransactions(f.SignOperation(sender, operation))
	require.Empty(f.t, result.Skipped)
	reason := result.Receipts[0].Reason
	if reason != protocol.ReasonNone {
		require.Equal(f.t, previous.Header.RegistryHash, protocol.HashValue(result.Version.Registry))
	}
	require.Equal(f.t, f.Network.Genesis.Shards[0].Supply, f.State.SumHoldings())
	return reason
}

func (f *fixture) requireReason(expected protocol.RejectionReason, operation protocol.Operation) {
	require.Equal(f.t, expected.String(), f.submitOperation(f.owner, operation).String())
}

func (f *fixture) applyOperation(operation protocol.Operation) {
	f.requireReason(protocol.ReasonNone, operation)
}

func (f *fixture) approveResolution(content protocol.ResolutionContent) protocol.Operation {
	return protocol.NewResolutionOperation(f.ApproveResolution(content))
}

func (f *fixture) approveAdmission(index int) protocol.Operation {
	return f.approveResolution(protocol.ResolutionContent{
		Admissions: []protocol.Admission{{Owner: f.owner.Address, NodeKey: f.getNodeKey(index)}},
	})
}

func (f *fixture) addCandidate(index int, stake uint64) {
	f.applyOperation(f.approveAdmission(index))
	f.applyOperation(protocol.NewRegisterOperation(f.proveKeys(index, index), stake))
}

// closeEpoch closes the epoch with the validators at readyIndexes ready, and returns the new stakes by validator index.
func (f *fixture) closeEpoch(readyIndexes ...int) map[int]uint64 {
	var notices []protocol.Notice
	for _, index := range readyIndexes {
		notices = append(notices, f.SignReady(f.getNodeKey(index)))
	}
	result := f.CloseEpoch(notices...)
	require.Empty(f.t, result.SkippedNotices)
	require.Equal(f.t, f.Network.Genesis.Shards[0].Supply, f.State.SumHoldings())
	stakes, committee := map[int]uint64{}, result.Version.Committee
	for memberIndex, nodeKey := range committee.Directory.NodeKeys {
		stakes[int(result.Version.Registry.FindValidator(nodeKey).ID)] = committee.Document.Members[memberIndex].Stake
	}
	return stakes
}

func (f *fixture) signVote(
	document *protocol.StakeDocument, kind protocol.VoteKind, block byte, memberIndexes ...int,
) protocol.Certificate {
	vote := protocol.Vote{Network: f.Network.ID, Epoch: document.Epoch, View: 7, Kind: kind, HeaderHash: protocol.Hash{block}}
	return f.Network.SignVote(vote, document, memberIndexes...)
}

func newEvidence(first, second protocol.Certificate) *protocol.Notice {
	return &protocol.Notice{Evidence: &protocol.Evidence{First: first, Second: second}}
}

func (f *fixture) signEquivocation(document *protocol.StakeDocument, memberIndexes ...int) *protocol.Notice {
	return newEvidence(f.signVote(document, protocol.VoteNotarize, 1, memberIndexes...),
		f.signVote(document, protocol.VoteNotarize, 2, memberIndexes...))
}

func (f *fixture) applyNotice(notice *protocol.Notice) {
	require.NoError(f.t, f.State.CheckNotice(notice))
	require.Len(f.t, f.AppendBlock(protocol.Body{Notices: []protocol.Notice{*notice, *notice}}).Block.Body.Notices, 1)
}
