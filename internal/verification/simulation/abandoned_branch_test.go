package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

// abandonSecondBranch resolves the fork of s for the gateway's branch, and returns the validators' inbox on the other one.
func (s *shard) abandonSecondBranch(t *testing.T) protocol.Tree {
	t.Helper()
	inbox := s.prepareForkProcedure(t)
	s.startCeremony()
	return inbox
}

// startCeremony restarts the validators with an approved order.
func (s *shard) startCeremony(stalledShards ...protocol.ShardID) {
	order := s.validators[0].proposeRestart()
	order.StalledShards = stalledShards
	for _, stalled := range stalledShards {
		order.LostNodes = append(order.LostNodes, s.shards[stalled].validators[0].proposeRestart().LostNodes...)
	}
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
}

// prepareForkProcedure is abandonSecondBranch up to the ceremony.
func (s *shard) prepareForkProcedure(t *testing.T) protocol.Tree {
	t.Helper()
	s.injectIsolation(time.Second) // Every validator then has the last block that the other shard has seen.
	s.RunFor(time.Second)
	require.NoError(t, s.validators[0].process.replica.Chain().Sync())
	abandoned, err := chain.OpenReadOnly(chain.Config{
		FS: cloneDisk(s.validators[0].disk.memory, false), Directory: dataDirectory, Genesis: s.genesis, Shard: s.id,
		LoadAllocations: func() (protocol.AllocationReader, error) { return s.allocations, nil },
	})
	require.NoError(t, err)
	for _, h := range s.validators {
		h.abandonedBranch = abandoned
		h.restartProcess(time.Second)
		h.loseDisk(diskEmpty)
	}
	s.RunFor(6 * time.Second)
	return abandoned.GetCommitted().Channels[1].Inbox
}

// startPaidFork returns a forked shard. The other shard has paid into its validators' branch, and has deleted those entries.
func startPaidFork(t *testing.T) *shard {
	t.Helper()
	const forkDuration, outboxPageEntries = 6 * time.Second, 256
	s := startQuietWorld(t, 17, 24*time.Hour)
	other := s.shards[1]
	s.injectIsolation(time.Second)
	s.cutOffHost(s.gateways[0], 3*time.Second) // The other shard credits the common outbox.
	s.RunFor(3 * time.Second)
	s.injectIsolation(5 * time.Second)
	s.rollBackAfter(2 * time.Second)
	s.startEmptyGateway()
	s.cutOffHost(s.gateways[0], forkDuration+2*time.Second)
	other.submitBurst()
	other.submitBurst()
	s.RunFor(forkDuration)
	require.Greater(t, other.validators[0].getChannel(0).Acknowledged/outboxPageEntries,
		s.gateways[0].getChannel(1).Inbox.Size/outboxPageEntries)
	return s
}

func TestKeptBranchCreditsWhatAnotherShardHasPaidIntoTheAbandonedOne(t *testing.T) {
	t.Parallel()
	s := startPaidFork(t)
	inbox := s.abandonSecondBranch(t)
	s.requireProgress(t, s.validators...)
	require.Greater(t, s.gateways[0].getChannel(1).Inbox.Size, inbox.Size)
	requireCreditedOutbox(t, s, s.shards[1], 1)
	requireCreditedOutbox(t, s.shards[1], s, inbox.Size)
}

// restoreDisks restarts hosts from their backups, and declares that.
func restoreDisks(hosts ...*host) {
	for _, h := range hosts {
		h.restartProcess(time.Second)
		h.loseDisk(diskRestored)
	}
}

func TestCeremonyOfThePayingShardDuringTheForkProcedureLosesNoTransfer(t *testing.T) {
	for _, isPayerFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("isPayerFirst=", isPayerFirst), func(t *testing.T) {
			t.Parallel()
			s := startPaidFork(t)
			payer := s.shards[1]
			payerHosts, keptSize := slices.Concat(payer.validators, payer.gateways), payer.validators[0].getChannel(0).Outbox.Size
			backUpHosts(payerHosts...)
			s.cutOffHost(s.gateways[0], 4*time.Second)
			payer.submitBurst()
			s.RunFor(2 * time.Second)
			inbox := s.prepareForkProcedure(t)
			require.Greater(t, inbox.Size, keptSize+minBurstSize, "the abandoned branch has credited transfers that the ceremony reverts")
			restoreDisks(payerHosts...)
			s.RunFor(4 * time.Second)
			first, second := s, payer
			if isPayerFirst {
				first, second = payer, s
			}
			first.startCeremony(second.id)
			s.RunFor(4 * time.Second)
			second.startCeremony()
			s.requireProgress(t, s.validators...)
			requireCreditedOutbox(t, payer, s, keptSize)
			require.Less(t, s.validators[0].getChannel(1).Inbox.Size, inbox.Size)
		})
	}
}

func TestBranchWhoseTransfersAreCreditedCannotBeAbandoned(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 17, 24*time.Hour)
	gateway := s.gateways[0]
	s.injectIsolation(13 * time.Second)
	s.RunFor(time.Second)
	s.rollBackAfter(10 * time.Second)
	keptDisk, keptSize := cloneDisk(gateway.disk.memory, false), gateway.getChannel(1).Outbox.Size
	gateway.restartProcess(time.Second)
	gateway.loseDisk(diskEmpty)
	s.RunFor(5 * time.Second)
	require.Less(t, s.shards[1].validators[0].getChannel(0).Inbox.Size, keptSize, "only the roots tell the branches apart")
	gateway.restartProcess(2 * time.Second)
	gateway.disk.memory = keptDisk
	s.abandonSecondBranch(t)
	s.RunFor(5 * time.Second)
	require.Contains(t, s.validators[0].describeConditions(), "has accepted a transfer or an epoch change that this branch lacks")
}
