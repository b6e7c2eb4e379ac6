package crosscheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/protocol"
)

// The order names block 1 and the tip is block 3. A later order may have kept that tip, and the node need not know it.
func TestViewAboveAnOrderHaltsOnlyANodeOfAnotherBranch(t *testing.T) {
	for _, isTipKept := range []bool{true, false} {
		returning, ahead := newFixture(t, 1), newFixture(t, 1)
		if !isTipKept {
			ahead.Node = chaintest.NewNode(t, ahead.branch, chain.Config{})
			ahead.openChecker(t)
		}
		document := &ahead.GetCommitted().Committee.Document
		ahead.Reference.CloseEpoch()
		ahead.AdvanceToTip()
		order := returning.buildOrderAt(1)
		record := newOrderRecord(order)
		unused := *order // A later order that never took effect must not hide that one.
		unused.Counter = order.Counter.SelectNext(time.Time{})
		returning.checker.orders = append(returning.checker.orders, record, newOrderRecord(&unused))
		returning.checker.requestRestartProof()

		require.NoError(t, ahead.receiveMessage(gatewayID, returning.sentMessages[gatewayID]))
		response := ahead.sentMessages[gatewayID]
		vote := response.header.Certificate.Vote
		vote.View = record.view + 1000
		response.header.Certificate = ahead.Reference.Network.SignVote(vote, document)
		require.NoError(t, returning.receiveMessage(gatewayID, response))
		require.Equal(t, !isTipKept, returning.checker.IsHalted())
	}
}

func TestRevokedOrderDoesNotDelayAStalledShardAfterARestart(t *testing.T) {
	f := newFixture(t, 2)
	order := f.buildOrderAt(1)
	order.Shard, order.StalledShards = 1, []protocol.ShardID{0}
	f.checker.orders = append(f.checker.orders, newOrderRecord(order))
	for _, isRevoked := range []bool{false, true} {
		f.checker.orders[0].revocations[1].isProved = isRevoked
		f.checker.saveOrders()
		f.RunJobs()
		f.openChecker(t)
		require.Equal(t, isRevoked, len(f.checker.ListRestartedShards(f.GetCommitted())) == 0)
	}
}

// This validator's signature in the header would otherwise prove that it has forgotten an epoch.
func TestWitnessOfAnAbandonedEpochIsIgnored(t *testing.T) {
	for _, isOrderSigned := range []bool{false, true} {
		f := newFixture(t, 1)
		order := f.buildOrderAt(3)
		f.Reference.CloseEpoch()
		chaintest.AppendTransfers(f.Reference, 0, 1)
		abandoned := f.Reference.CertifyHeight(f.Reference.State.Head().Header.Height)
		f.checker.orders = append(f.checker.orders, newOrderRecord(order))
		isObserved := false
		f.checker.config.ObserveLaterCertificate = func(*protocol.Certificate) { isObserved = true }
		f.checker.config.IsAbandonedVote = func(*protocol.Vote) bool { return isOrderSigned }
		f.checker.QueryWitnesses()
		require.NoError(t, f.receiveMessage(gatewayID, &message{header: abandoned}))
		require.Equal(t, !isOrderSigned, isObserved)
	}
}

// A lost node of the order's shard could otherwise prove a reverted credit.
func TestOutboxProofOfAnAbandonedEpochIsIgnored(t *testing.T) {
	f := newFixture(t, 2)
	order := f.buildOrderAt(1)
	order.Shard = 1
	record := newOrderRecord(order)
	f.checker.orders = append(f.checker.orders, record)
	proof := new(OutboxProof)
	proof.Source.Header = protocol.Header{Shard: 1, Epoch: 1}
	f.checker.outboxQueries[1].proof = proof
	for view, isAccepted := range map[uint64]bool{1: false, record.view: true} {
		proof.Source.Certificate.Vote = protocol.Vote{Shard: 1, Epoch: 1, View: view}
		record.confirmedRegistries = nil
		require.Nil(t, f.checker.GetOutboxProof(1), "it may follow a forgotten order")
		record.confirmedRegistries = registryHashes{proof.Source.Header.RegistryHash}
		require.Equal(t, isAccepted, f.checker.GetOutboxProof(1) != nil)
	}
}
