package mempool

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func isAnyBatch(protocol.Hash) bool { return true }

func encodeBatch(transactions ...*protocol.Transaction) (payload []byte, id protocol.Hash) {
	batch := &Batch{Transactions: transactions}
	return codec.Encode(batch), batch.ComputeID()
}

func TestEmptyBatchIsRefusedAndItsGatewayIgnored(t *testing.T) {
	f := newFixture()
	empty, _ := encodeBatch()
	require.ErrorIs(t, f.Add(startTime, peer.ID{1}, empty), ErrInvalidBatch)
	require.Nil(t, f.getPayload(f.addBatch(t, 1, 1, validTransfer)))
	require.NotNil(t, f.getPayload(f.addBatch(t, 2, 1, validTransfer)))
}

func TestInvalidSignatureCostsItsGatewayOneCheckAndNoProposal(t *testing.T) {
	f := newFixture()
	forged := slices.Repeat([]*protocol.Transaction{corruptSignature(validTransfer)}, verifierJobTransactions)
	honestIDs := f.addBatches(t, 2, 1, 1)
	for salt := range uint64(8) {
		f.addBatch(t, 1, salt, forged...)
	}
	f.StartVerifiers(startTime)
	f.executor.RunAll(startTime)
	require.Equal(t, honestIDs, f.selectBatches(MaxProposalCost))
	require.Nil(t, f.getPayload(f.addBatches(t, 1, 1, 1)[0]), "the gateway is ignored")
	require.Equal(t, 1, f.CountTransactions())

	payload, id := encodeBatch(validTransfer)
	require.NoError(t, f.Add(startTime.Add(time.Second), peer.ID{1}, payload))
	require.NotNil(t, f.getPayload(id), "the penalty has ended")
}

func TestProposalWithAnInvalidSignatureIsRejected(t *testing.T) {
	f := newFixture()
	payload, id := encodeBatch(validTransfer, corruptSignature(validTransfer))
	require.NoError(t, f.AddFetched(startTime, peer.ID{9}, payload, isAnyBatch))
	f.verifyAll()
	_, err := f.Resolve(startTime, []protocol.Hash{id})
	require.ErrorIs(t, err, ErrInvalidBatch)
}

func TestSignatureChecksServeGatewaysInTurn(t *testing.T) {
	f := newFixture()
	f.addBatches(t, 1, 8, verifierJobTransactions)
	quietID := f.addBatches(t, 2, 1, 1)[0]
	for range 2 {
		f.StartVerifiers(startTime)
		f.executor.RunAll(startTime)
	}
	require.Equal(t, stateValid, f.entries[quietID].state)
}

func TestBatchesOfAProposalAreVerifiedFirst(t *testing.T) {
	f := newFixture()
	lastIDs := f.addBatches(t, 1, 4, verifierJobTransactions)[3:]
	_, err := f.Resolve(startTime, lastIDs)
	require.ErrorIs(t, err, ErrUnverified)
	f.executor.RunAll(startTime)
	_, err = f.Resolve(startTime, lastIDs)
	require.NoError(t, err)
}

func TestSelectGivesGatewaysEqualCostWhateverTheirBatchSize(t *testing.T) {
	f := newFixture()
	f.addBatches(t, 1, 8, 512)
	smallIDs := f.addBatches(t, 2, 64, 32)
	f.verifyAll()
	selected := f.selectBatches(MaxBatchCost)
	require.Len(t, selected, 2+32)
	require.Subset(t, selected, smallIDs[:32])
	require.Subset(t, f.Select(startTime, map[protocol.Hash]bool{smallIDs[0]: true}, MaxBatchCost), smallIDs[1:33])
}

func TestSelectStartsWithTheGatewayThatHasWaitedLongest(t *testing.T) {
	f := newFixture()
	firstIDs, secondIDs := f.addBatches(t, 1, 2, MaxBatchCost), f.addBatches(t, 2, 1, MaxBatchCost)
	f.verifyAll()
	require.Equal(t, firstIDs[:1], f.selectBatches(MaxBatchCost))
	f.Consume(startTime.Add(time.Millisecond), firstIDs[:1])
	require.Equal(t, secondIDs, f.selectBatches(MaxBatchCost))
}

// A rotation may have a single honest proposal, so a gateway that is left out of it waits for another rotation.
func TestFullBatchesOfOtherGatewaysKeepNoSmallBatchOutOfAProposal(t *testing.T) {
	for _, costLimit := range []int{MaxBatchCost, MaxProposalCost / 2, MaxProposalCost} {
		f := newFixture()
		for gateway := range byte(MaxProposalCost / MaxBatchCost) {
			f.addBatches(t, gateway, 1, MaxBatchCost)
		}
		smallIDs := f.addBatches(t, 99, 10, 1)
		f.verifyAll()
		selected := f.selectBatches(costLimit)
		require.Subset(t, selected, smallIDs)
		resolved, err := f.Resolve(startTime, selected)
		require.NoError(t, err)
		require.Less(t, resolved.Cost, costLimit+MaxBatchCost)
	}
}

func TestSmallestProposalNamesFewBytes(t *testing.T) {
	f := newFixture()
	large := protocol.TransactionContent{Payload: make([]byte, protocol.MaxPayloadBytes)}.Sign(senderKey)
	for salt := range uint64(16) {
		f.addBatch(t, 1, salt, slices.Repeat([]*protocol.Transaction{large}, 100)...)
	}
	f.verifyAll()
	byteCount := 0
	for _, id := range f.selectBatches(MaxBatchCost) {
		byteCount += len(f.getPayload(id))
	}
	require.Greater(t, byteCount, MaxBatchBytes/2)
	require.LessOrEqual(t, byteCount, MaxBatchBytes)
}

func TestVoterCanFetchEveryProposalOfALeader(t *testing.T) {
	leader, voter := newFixture(), newFixture()
	for gateway := range byte(3) {
		leader.addBatches(t, gateway, MaxGatewayBatches, MaxProposalCost/protocol.MaxBlockBatches)
	}
	leader.verifyAll()
	for _, expectedCount := range []int{protocol.MaxBlockBatches, MaxGatewayBatches} {
		ids := leader.selectBatches(MaxProposalCost)
		require.Len(t, ids, expectedCount)
		for _, id := range ids {
			require.NoError(t, voter.AddFetched(startTime, peer.ID{9}, leader.getPayload(id), isAnyBatch))
		}
		voter.verifyAll()
		_, err := voter.Resolve(startTime, ids)
		require.NoError(t, err)
		leader.Consume(startTime, ids) // The voter keeps them, as if that view had been nullified.
	}
}

func TestFetchedBatchIsProposedOnlyOnceAGatewayHasSentIt(t *testing.T) {
	f := newFixture()
	payload, id := encodeBatch(validTransfer)
	require.NoError(t, f.AddFetched(startTime, peer.ID{9}, payload, isAnyBatch))
	f.verifyAll()
	require.Empty(t, f.selectBatches(MaxBatchCost))
	require.Zero(t, f.GetWaitingSince(startTime))
	for gateway := range byte(2) {
		require.NoError(t, f.Add(startTime, peer.ID{gateway}, payload))
	}
	require.Equal(t, []protocol.Hash{id}, f.selectBatches(MaxBatchCost))
}

func TestOnlyAFairShareEndsTheWaitOfAGateway(t *testing.T) {
	f, later := newFixture(), startTime.Add(time.Second)
	ids := f.addBatches(t, 1, 4*MaxBatchCost/64, 64)
	f.Consume(later, ids[:1])
	require.Equal(t, startTime, f.GetWaitingSince(later), "a trickle")
	f.Consume(later, ids[1:1+MaxBatchCost/64])
	require.Equal(t, later, f.GetWaitingSince(later), "a backlog")
	f.Consume(later, ids)
	require.Zero(t, f.GetWaitingSince(later))
}

func TestPoolHasABacklogOnceMostGatewaysWait(t *testing.T) {
	f, later := newFixture(), startTime.Add(listLifetime/2)
	f.Consume(startTime, slices.Concat(f.addBatches(t, 2, 1, 1), f.addBatches(t, 3, 1, 1)))
	f.addBatches(t, 1, 1, 1)
	require.Zero(t, f.GetBacklogTime(later, nil))
	payload, id := encodeBatch(validTransfer)
	require.NoError(t, f.Add(later, peer.ID{2}, payload))
	require.Equal(t, later, f.GetBacklogTime(later, nil))
	require.Zero(t, f.GetBacklogTime(later, map[protocol.Hash]bool{id: true}), "a pending block holds the batch")
}

func TestGatewayIsIgnoredIfMostMembersFetchABatchThatExecutesNothing(t *testing.T) {
	f := newFixture()
	ids := slices.Concat(f.addBatches(t, 1, 1, 1), f.addBatches(t, 2, 1, 1), f.addBatches(t, 3, 1, 1))
	f.verifyAll()
	f.RecordOwnBlock(&protocol.Body{BatchIDs: ids, Transactions: []*protocol.Transaction{validTransfer}})
	for requester := range byte(3) {
		f.ServeBatch(startTime, peer.ID{requester}, ids[0]) // It was executed.
		f.ServeBatch(startTime, peer.ID{0}, ids[1])         // One member repeats its request.
		f.ServeBatch(startTime, peer.ID{requester}, ids[2])
	}
	require.Equal(t, ids[:2], f.selectBatches(MaxBatchCost))
	require.NotNil(t, f.getPayload(ids[2]), "the proposal can still be fetched")
	f.Consume(startTime, ids[:2])
	require.Zero(t, f.GetWaitingSince(startTime))
}

// The gateway sends the leader alone a full batch whenever it may, and 24 members fetch it. Over half of its transactions may pay.
func TestGatewayCausesOneUnpaidUploadAMinute(t *testing.T) {
	const memberCount, duration = 24, 10 * time.Minute
	large := make([]*protocol.Transaction, MaxBatchBytes/(protocol.MaxPayloadBytes+1024))
	for index := range large {
		payload := slices.Repeat([]byte{byte(index)}, protocol.MaxPayloadBytes)
		large[index] = protocol.TransactionContent{Kind: protocol.KindSetAccountKeys, Payload: payload}.Sign(senderKey)
	}
	for _, paidCount := range []int{0, len(large) + 1} {
		f, uploadedBytes := newFixture(), 0
		paid := slices.Repeat([]*protocol.Transaction{validTransfer}, paidCount)
		batch := &Batch{Transactions: slices.Concat(paid, large)}
		for now := startTime; now.Sub(startTime) < duration && uploadedBytes < 1<<30; now = now.Add(time.Second) {
			if f.offenders.IsIgnored(now, peer.ID{1}) {
				continue
			}
			batch.Salt++
			require.NoError(t, f.Add(now, peer.ID{1}, codec.Encode(batch)))
			ids := []protocol.Hash{batch.ComputeID()}
			_, _ = f.Resolve(now, ids) // It starts the signature checks.
			f.executor.RunAll(now)
			f.RecordOwnBlock(&protocol.Body{BatchIDs: ids, Transactions: paid})
			for member := range byte(memberCount) {
				uploadedBytes += len(f.ServeBatch(now, peer.ID{100 + member}, ids[0]))
			}
			f.Consume(now, ids)
		}
		const shorterPenaltyCount = 7
		t.Logf("%d paid transactions per batch: %d MiB", paidCount, uploadedBytes>>20)
		require.LessOrEqual(t, uploadedBytes, (int(duration/time.Minute)+shorterPenaltyCount)*memberCount*MaxBatchBytes)
	}
}

func TestTinyBatchesCostMoreThanTheirTransactions(t *testing.T) {
	f := newFixture()
	f.addBatches(t, 1, MaxGatewayBatches, 1)
	f.verifyAll()
	require.Len(t, f.selectBatches(MaxBatchCost), MaxBatchCost/minBatchCost)
}

// Executing an order verifies up to 16 signatures, and a block skips those beyond protocol.MaxBlockStakingOperations.
func TestOrdersOfOneGatewayNeitherSlowABlockNorHaveAnothersSkipped(t *testing.T) {
	const ordersPerBatch = 16
	f, order := newFixture(), protocol.TransactionContent{Kind: protocol.KindOrder}.Sign(senderKey)
	oversized := &Batch{Transactions: slices.Repeat([]*protocol.Transaction{order}, ordersPerBatch+1)}
	require.ErrorIs(t, f.Add(startTime, peer.ID{3}, codec.Encode(oversized)), ErrInvalidBatch)
	var floodIDs []protocol.Hash
	for salt := range uint64(2 * protocol.MaxBlockStakingOperations / ordersPerBatch) {
		floodIDs = append(floodIDs, f.addBatch(t, 1, salt, oversized.Transactions[:ordersPerBatch]...))
	}
	freezeID := f.addBatch(t, 2, 0, protocol.TransactionContent{Kind: protocol.KindResolution}.Sign(senderKey))
	f.verifyAll()
	require.Equal(t, []protocol.Hash{floodIDs[0], freezeID}, f.selectBatches(MaxBatchCost))
	largest := f.selectBatches(MaxProposalCost)
	require.Contains(t, largest, freezeID)
	require.LessOrEqual(t, f.CountBatchTransactions(largest), protocol.MaxBlockStakingOperations)
	_, err := f.Resolve(startTime, append(floodIDs[:protocol.MaxBlockStakingOperations/ordersPerBatch], freezeID))
	require.ErrorContains(t, err, "the limit is", "a faulty leader cannot propose more")
}

func TestBlockLimitChargesCapturesByTheirLegs(t *testing.T) {
	signCapture := func(legCount int) *protocol.Transaction {
		capture := protocol.Capture{Legs: make([]protocol.CaptureLeg, legCount)}
		return capture.NewContent(protocol.NetworkID{}, 1, 0, 0).Sign(senderKey)
	}
	for legCount := range protocol.MaxCaptureLegs + 1 {
		f, capture, cost := newFixture(), signCapture(legCount), 3+legCount
		oversized := &Batch{Transactions: slices.Repeat([]*protocol.Transaction{capture}, MaxBatchCost/cost+1)}
		require.ErrorIs(t, f.Add(startTime, peer.ID{3}, codec.Encode(oversized)), ErrInvalidBatch)
		var ids []protocol.Hash
		for salt := range uint64(MaxProposalCost/MaxBatchCost + 1) {
			ids = append(ids, f.addBatch(t, byte(1+salt%2), salt, oversized.Transactions[1:]...))
		}
		f.verifyAll()
		require.Equal(t, []int{len(ids) * (MaxBatchCost / cost) * cost, f.SumCosts()}, []int{SumBatchCosts(ids), SumBatchCosts(ids)})
		require.Equal(t, 3*(MaxBatchCost/cost), f.CountBatchTransactions(f.selectBatches(3*MaxBatchCost)))
		_, err := f.Resolve(startTime, ids)
		require.ErrorContains(t, err, "the limit is", "a faulty leader cannot propose more")
	}
	for _, payload := range [][]byte{nil, bytes.Repeat([]byte{255}, 26), bytes.Repeat([]byte{255}, 27)} {
		malformed := protocol.TransactionContent{Kind: protocol.KindCapture, Payload: payload}.Sign(senderKey)
		require.Contains(t, []int{3, 3 + protocol.MaxCaptureLegs}, ComputeExecutionCost(malformed))
	}
}

// CountBatchTransactions returns the number of transactions in a result of Select.
func (p *Pool) CountBatchTransactions(ids []protocol.Hash) (count int) {
	for _, id := range ids {
		count += len(p.entries[id].transactions)
	}
	return count
}
