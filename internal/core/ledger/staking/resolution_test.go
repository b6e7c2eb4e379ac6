package staking_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestResolutionNeedsTheThresholdAndExecutesOnce(t *testing.T) {
	f := newFixture(t)
	content := protocol.ResolutionContent{Nonce: 5, Removals: []protocol.PublicKey{f.getNodeKey(0)}}
	for _, alter := range []func(*protocol.Resolution){
		func(r *protocol.Resolution) { r.Approvals = r.Approvals[:1] },
		func(r *protocol.Resolution) { r.Approvals[1] = r.Approvals[0] },
		func(r *protocol.Resolution) { r.Approvals = r.Approvals[:1]; r.Approve(f.owner.Key) },
		func(r *protocol.Resolution) { r.Removals = []protocol.PublicKey{f.getNodeKey(1)} },
		func(r *protocol.Resolution) { r.Nonce++ },
	} {
		resolution := f.ApproveResolution(content)
		alter(resolution)
		f.requireReason(protocol.ReasonNotApproved, protocol.NewResolutionOperation(resolution))
	}
	operation := f.approveResolution(content)
	f.applyOperation(operation)
	require.Equal(t, protocol.ReasonResolutionNonce, f.submitOperation(f.GetAccount(1), operation))
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Nonce: 2}))
	f.requireReason(protocol.ReasonResolutionExpired,
		f.approveResolution(protocol.ResolutionContent{ValidUntil: f.State.Head().Header.Time}))

	for _, alter := range []func(*protocol.Resolution){
		func(r *protocol.Resolution) { r.Shard++ },
		func(r *protocol.Resolution) { r.Network[0]++ },
		func(r *protocol.Resolution) { r.Parameters = &protocol.Parameters{} },
		func(r *protocol.Resolution) { r.Union = &protocol.Union{} },
	} {
		resolution := f.ApproveResolution(protocol.ResolutionContent{})
		alter(resolution)
		result := f.AppendTransactions(f.SignOperation(f.owner, protocol.NewResolutionOperation(resolution)))
		require.ErrorIs(t, result.Skipped[0].Err, protocol.ErrInvalidPayload)
	}
}

func TestResolutionExecutesCompletelyOrNotAtAll(t *testing.T) {
	f := newFixture(t)
	f.requireReason(protocol.ReasonUnknownValidator,
		f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0), f.getNodeKey(9)}}))
	f.requireReason(protocol.ReasonKeyInUse, f.approveResolution(protocol.ResolutionContent{Admissions: []protocol.Admission{
		{Owner: f.owner.Address, NodeKey: f.getNodeKey(4)}, {Owner: f.GetAccount(1).Address, NodeKey: f.getNodeKey(0)},
	}}))
}

func TestParametersAndUnionChangeAtTheBoundary(t *testing.T) {
	f := newFixture(t)
	unionKey := f.Network.DeriveKey("new union")
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{
		Parameters: &protocol.Parameters{Fee: 9, EpochDurationMicros: time.Minute.Microseconds()},
		Union:      &protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{unionKey.PublicKey()}},
	}))
	f.applyOperation(f.approveAdmission(4))
	closing := f.AppendBlockAt(f.getDocument().EndsAt, protocol.Body{
		Transactions: []*protocol.Transaction{f.SignTransfer(f.owner, f.owner.Address, 1)},
	})
	require.Zero(t, closing.Receipts[0].Fee)
	require.Equal(t, f.Network.Genesis.Time.Add(time.Minute), f.getDocument().EndsAt)
	require.Equal(t, f.getDocument().EndsAt.Add(-6*time.Second), closing.Version.Registry.ComputeReadyTime(f.getDocument()))

	resolution := f.ApproveResolution(protocol.ResolutionContent{})
	f.requireReason(protocol.ReasonNotApproved, protocol.NewResolutionOperation(resolution))
	resolution.Approvals = nil
	resolution.Approve(unionKey)
	f.applyOperation(protocol.NewResolutionOperation(resolution))
	require.Equal(t, uint64(18), f.GetBalance(f.Network.Genesis.Shards[0].UnionAccount))
}

func TestProtocolVersionWaitsForAQuorumInABlockOfVersion4(t *testing.T) {
	f := newFixture(t, 10, 10, 9, 1)
	f.Version = protocol.Version4
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{ProtocolVersion: protocol.Version + 1}))
	closeWithUpgraded := func(indexes ...int) uint64 {
		for _, index := range indexes {
			content := f.SignReady(f.getNodeKey(index)).Ready.ReadyContent
			key := f.Network.GetConsensusKey(0, index)
			content.MaxProtocolVersion++
			f.applyNotice(new(content.Sign(key, key)))
		}
		return f.CloseEpoch(f.SignAllReady()...).Version.Committee.Document.ProtocolVersion
	}
	initialVersion := f.getDocument().ProtocolVersion
	require.Equal(t, initialVersion, closeWithUpgraded(0, 1))
	require.Equal(t, uint64(protocol.Version+1), closeWithUpgraded(0, 1, 3))
	_, err := f.State.Execute(f.State.Head().Header.Time+1, &protocol.Body{})
	require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)
}

func TestTariffIsProvedAndChangesAtTheBoundary(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10)
	requireTariff := func(expected protocol.Tariff) {
		proof, isAvailable := f.State.Head().ProveTariff(f.CertifyTip())
		require.True(t, isAvailable)
		require.Equal(t, expected, proof.Tariff)
		require.NoError(t, proof.VerifyInclusion(len(f.Network.Genesis.Shards)))
		proof.Tariff.Fee++
		require.ErrorIs(t, proof.VerifyInclusion(len(f.Network.Genesis.Shards)), protocol.ErrInvalidProof)
	}
	parameters, currency := f.Network.Genesis.Parameters, protocol.Currency{Code: "EUR", Decimals: 2}
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Currency: currency}))
	requireTariff(protocol.Tariff{Fee: parameters.Fee})
	f.CloseEpoch()
	requireTariff(protocol.Tariff{Fee: parameters.Fee, Currency: currency})

	parameters.Fee += 5
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Parameters: &parameters}))
	f.CloseEpoch()
	requireTariff(protocol.Tariff{Fee: parameters.Fee, Currency: currency})
}

// changeNodeKey moves a validator from the node key of oldIndex to that of newIndex, and closes the epoch.
func (f *fixture) changeNodeKey(oldIndex, newIndex int) {
	f.applyOperation(protocol.NewChangeValidatorKeysOperation(f.getNodeKey(oldIndex), f.proveKeys(newIndex, newIndex)))
	f.CloseEpoch()
}

func TestRemovalAppliesAfterTheValidatorHasChangedItsNodeKey(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	removal := f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0)}})
	f.changeNodeKey(0, 7)
	f.changeNodeKey(7, 8)
	f.requireReason(protocol.ReasonKeyInUse, protocol.NewChangeValidatorKeysOperation(f.getNodeKey(1), f.proveKeys(0, 9)))
	registry, decoded := f.State.Head().Registry, new(protocol.Registry)
	require.NoError(t, codec.Decode(codec.Encode(registry), decoded))
	require.Equal(t, []protocol.PublicKey{f.getNodeKey(0), f.getNodeKey(7)}, decoded.Validators[0].FormerNodeKeys)

	f.applyOperation(removal)
	require.Equal(t, map[int]uint64{1: 10, 2: 10, 3: 10, 4: 10}, f.closeEpoch(1, 2, 3, 4))
}

func TestAdmissionOfAFormerNodeKeyIsRejected(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	removal := f.approveResolution(protocol.ResolutionContent{Nonce: 2, Removals: []protocol.PublicKey{f.getNodeKey(0)}})
	f.changeNodeKey(0, 7)
	f.requireReason(protocol.ReasonKeyInUse, f.approveAdmission(0))
	f.applyOperation(removal)
	require.NotContains(t, f.closeEpoch(1, 2, 3, 4), 0)
}

func TestRemovalAppliesToAFormerNodeKeyThatVersion3Admitted(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	f.Version = protocol.Version2
	f.changeNodeKey(0, 7)
	f.applyOperation(f.approveAdmission(0))
	f.Version = 0
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0)}}))
	require.NotContains(t, f.closeEpoch(1, 2, 3, 4), 0)
	require.Nil(t, f.getValidator(0))
}

func TestNodeKeyChangesEndBeforeAFormerKeyIsForgotten(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	removal := f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0)}})
	f.changeNodeKey(0, 10)
	const lastIndex = 9 + protocol.MaxFormerNodeKeys
	for index := 10; index < lastIndex; index++ {
		f.changeNodeKey(index, index+1)
	}
	f.requireReason(protocol.ReasonNodeKeyLimit, protocol.NewChangeValidatorKeysOperation(f.getNodeKey(lastIndex), f.proveKeys(7, 7)))
	f.applyOperation(protocol.NewChangeValidatorKeysOperation(f.getNodeKey(lastIndex), f.proveKeys(lastIndex, 7)))
	f.applyOperation(removal)
	require.NotContains(t, f.closeEpoch(1, 2, 3, 4), 0)
}

func TestFeeThatItsSubmitterCannotPayIsRejected(t *testing.T) {
	f := newFixture(t)
	parameters := f.State.Head().Registry.Parameters
	parameters.Fee = f.GetBalance(f.owner.Address) + 1
	f.requireReason(protocol.ReasonUnpayableFee, f.approveResolution(protocol.ResolutionContent{Parameters: &parameters}))
	parameters.Fee /= 2
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Parameters: &parameters}))
}

func TestBankReferenceIsBookedOnce(t *testing.T) {
	checkBankReferences(t, protocol.Version4)
	checkBankReferences(t, protocol.Version)
}

func checkBankReferences(t *testing.T, version protocol.FormatVersion) {
	f := newFixture(t)
	f.Version = version
	submitAction := func(kind protocol.ActionKind, accountIndex int, reference string) string {
		action := protocol.AccountAction{Kind: kind, Account: f.GetAccount(accountIndex).Address, Amount: 1000, Reference: reference}
		result := f.AppendTransactions(f.SignOperation(f.owner, f.approveResolution(protocol.ResolutionContent{Action: &action})))
		return result.Receipts[0].Reason.String()
	}
	// A transfer to the record's address does not use the reference.
	recordAddress := (&protocol.AccountAction{Kind: protocol.ActionIssue, Reference: "SEPA-7802"}).ComputeRecordAddress()
	require.Empty(t, f.AppendTransactions(f.SignTransfer(f.owner, recordAddress, 1)).Skipped)

	require.Equal(t, "none", submitAction(protocol.ActionIssue, 0, "SEPA-7802"))
	require.Equal(t, "reference_used", submitAction(protocol.ActionIssue, 0, "SEPA-7802"))
	require.Equal(t, "reference_used", submitAction(protocol.ActionIssue, 1, "SEPA-7802"))
	require.Equal(t, "none", submitAction(protocol.ActionIssue, 0, "SEPA-7803"))
	require.Equal(t, "none", submitAction(protocol.ActionRedeem, 0, "SEPA-7802"))
	require.Equal(t, "reference_used", submitAction(protocol.ActionRedeem, 0, "SEPA-7802"))
	require.Equal(t, f.Network.Genesis.Shards[0].Supply+1000, f.State.SumHoldings())

	if version == protocol.Version4 { // No block of version 3 can follow a later one.
		f.Version = protocol.Version2
		require.Equal(t, "none", submitAction(protocol.ActionIssue, 0, "SEPA-7802"), "blocks of version 3 must replay")
	}
}

func TestBlocksOfVersion3ForgetTheOldestNodeKey(t *testing.T) {
	f := newFixture(t)
	f.Version = protocol.Version2
	f.changeNodeKey(0, 10)
	for index := 10; index < 10+protocol.MaxFormerNodeKeys; index++ {
		f.changeNodeKey(index, index+1)
	}
	formerKeys := f.State.Head().Registry.Validators[0].FormerNodeKeys
	require.Len(t, formerKeys, protocol.MaxFormerNodeKeys)
	require.Equal(t, f.getNodeKey(10), formerKeys[0])
}

func TestVersion1BlockRejectsRemovalByFormerNodeKey(t *testing.T) {
	f := newFixture(t)
	f.Version = protocol.Version1
	f.changeNodeKey(0, 7)
	require.Empty(t, f.getValidator(7).FormerNodeKeys)
	f.requireReason(protocol.ReasonUnknownValidator,
		f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0)}}))
}
