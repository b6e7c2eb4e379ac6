package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

// abandonSecondBranch resolves the fork of s for the gateway's branch, and returns the validators' inbox on the other one.
func (s *shard) abandonSecondBranch(t *testing.T) protocol.Tree {
	t.Helper()
	s.injectIsolation(time.Second) // Every validator then has the last block that the other shard has seen.
	s.RunFor(time.Second)
	require.NoError(t, s.validators[0].process.replica.Chain().Sync())
	abandoned, err := chain.OpenReadOnly(chain.Config{
		FS: cloneDisk(s.validators[0].disk.memory, false), Directory: dataDirectory, Genesis: s.genesis, Shard: s.id,
		LoadAllocations: func() (protocol.Allocations, error) { return s.allocations, nil },
	})
	require.NoError(t, err)
	for _, h := range s.validators {
		h.abandonedBranch = abandoned
		h.restartProcess(time.Second)
		h.loseDisk(diskEmpty)
	}
	s.RunFor(6 * time.Second)
	order := s.proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	return abandoned.GetCommitted().Channels[1].Inbox
}

func TestKeptBranchCreditsWhatAnotherShardHasPaidIntoTheAbandonedOne(t *testing.T) {
	t.Parallel()
	const forkDuration, outboxPageEntries = 40 * time.Second, 256
	s := startQuietWorld(t, 17, 24*time.Hour)
	s.injectIsolation(time.Second)
	s.cutOffHost(s.gateways[0], 3*time.Second) // The other shard credits the common outbox.
	s.RunFor(3 * time.Second)
	s.injectIsolation(5 * time.Second)
	s.rollBackAfter(2 * time.Second)
	s.cutOffHost(s.gateways[0], forkDuration+2*time.Second)
	s.RunFor(forkDuration)
	keptSize := s.gateways[0].getChannel(1).Inbox.Size
	require.Greater(t, s.shards[1].validators[0].getChannel(0).Acknowledged/outboxPageEntries, keptSize/outboxPageEntries,
		"the other shard has deleted entries that the kept branch lacks")
	inbox := s.abandonSecondBranch(t)
	s.requireProgress(t, s.validators...)
	require.Greater(t, s.gateways[0].getChannel(1).Inbox.Size, inbox.Size)
	requireCreditedOutbox(t, s, s.shards[1], 1)
	requireCreditedOutbox(t, s.shards[1], s, inbox.Size)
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
