package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (s *shard) setClockOffset(offset time.Duration) {
	for _, h := range s.validators {
		h.clockOffset = offset
	}
}

// offerSlice makes each validator receive slice from another member.
func (s *shard) offerSlice(slice *protocol.Slice) {
	payload := codec.Encode(&relay.Message{Offer: []protocol.Slice{*slice}})
	for index, h := range s.validators {
		sender := s.validators[(index+1)%len(s.validators)]
		h.process.handleInput(func(now time.Time) { _ = h.process.replica.Handle(now, sender.id, peer.TopicRelay, payload) })
	}
}

// The abandoned blocks of epoch 1 have times after the order's, and the same committee as the new ones.
func TestFutureSliceOfAnAbandonedEpochIsNotCredited(t *testing.T) {
	const epochDuration = 30 * time.Second
	for name, waitForBackup := range map[string]func(s *shard){
		"open epoch":    func(s *shard) { s.RunFor(20 * time.Second) },
		"closing block": (*shard).waitForClosingNotarization,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 13, epochDuration)
			destination, lost := s.shards[1], s.gateways[0]
			reconnectGateway := s.disconnectHosts(lost) // Both branches then close epoch 0 with the same outbox.
			s.RunFor(2 * time.Second)
			waitForBackup(s)
			endIsolation := s.dropMessages(func(from, to *host) bool { return from.shard != to.shard })
			backUpHosts(s.validators...)
			s.setClockOffset(20 * time.Second)
			s.RunFor(2 * time.Second)
			reconnectGateway()
			s.RunFor(2 * time.Second)
			s.disconnectHosts(lost)
			restoreDisks(s.validators...)
			s.setClockOffset(0)
			s.RunFor(500 * time.Millisecond)
			endIsolation()
			s.RunFor(3 * time.Second)
			require.Zero(t, s.validators[0].process.replica.GetStatus(s.validators[0].getTime()).Epoch)
			keptSize := s.validators[0].getChannel(destination.id).Outbox.Size
			abandoned, err := lost.process.replica.Chain().BuildSlice(destination.id, 1, keptSize, 16)
			require.NoError(t, err)
			require.NotEmpty(t, abandoned.Entries)
			s.startCeremony()
			require.Greater(t, abandoned.Source.Header.Time, protocol.NewTimestamp(s.validators[0].getTime()))
			s.network.addRule(6*time.Second, func(from, to *host) time.Duration { // The abandoned slice arrives before any of epoch 1.
				if from.shard == s && to.shard != s && from.process != nil && from.process.replica.Chain().Tip().Header.Epoch > 0 {
					return dropMessage
				}
				return 0
			})
			for range 40 {
				s.RunFor(250 * time.Millisecond)
				destination.offerSlice(abandoned)
			}
			require.EqualValues(t, 1, destination.validators[0].getChannel(s.id).PeerEpoch)
			requireCreditedOutbox(t, s, destination, abandoned.FirstIndex)
			s.requireProgress(t, destination.validators...)
		})
	}
}

// The third shard credits the returned blocks after the stalled shard has confirmed the order, and before it has recorded it.
func TestLostNodeThatReturnsDuringTheCeremonyCreatesNoMoney(t *testing.T) {
	t.Parallel()
	s := startQuietShards(t, 18, 24*time.Hour, 3)
	stalled, third := s.shards[1], s.shards[2]
	lost := stalled.validators[3]
	restored := append(append([]*host{s.gateways[0], stalled.gateways[0]}, s.validators...), stalled.validators[:3]...)
	endIsolation := s.dropMessages(func(from, to *host) bool { return (from.shard == third) != (to.shard == third) })
	s.injectIsolation(time.Second)
	s.RunFor(900 * time.Millisecond)
	backUpHosts(restored...)
	s.RunFor(4 * time.Second)
	reconnectNode := s.disconnectHosts(lost)
	restoreDisks(restored...)
	s.RunFor(500 * time.Millisecond)
	endIsolation()
	s.RunFor(5 * time.Second)
	require.Greater(t, lost.getChannel(s.id).Inbox.Size, s.validators[0].getChannel(stalled.id).Outbox.Size)
	keptSize, height := stalled.validators[0].getChannel(third.id).Outbox.Size, s.validators[0].getHeight()
	endPartition := s.dropMessages(func(from, to *host) bool {
		return (from.shard == s && to.shard == third) || (from.shard == third && to.shard == s)
	})
	s.startCeremony(stalled.id)
	s.RunFor(4 * time.Second)
	s.dropMessages(func(from, to *host) bool { return from.shard == stalled && to.shard == s })
	reconnectNode()
	s.RunFor(5 * time.Second)
	require.Greater(t, third.validators[0].getChannel(stalled.id).Inbox.Size, keptSize)
	endPartition()
	s.RunFor(5 * time.Second)
	assert.Equal(t, height, s.validators[0].getHeight(), "the third shard's credits may spend a transfer that the order reverts")
	assert.Contains(t, s.validators[0].describeConditions(), "shard 2 has accepted a block of the stalled shard 1")
}

// The newest header that the restored validators have credited is that of the order's block, and their snapshot skips the marker.
func TestSnapshotThatSkipsTheRestartMarkerDoesNotStopCredits(t *testing.T) {
	const epochDuration = 8 * time.Second
	for name, waitForOrderBlock := range map[string]func(s *shard){
		"open epoch": func(s *shard) {
			outbox := s.getFinalizedVersion().Channels[1].Outbox
			s.RunUntil(epochDuration, func() bool { return s.getFinalizedVersion().Channels[1].Outbox != outbox })
		},
		"closing block": func(s *shard) { s.RunUntil(epochDuration, func() bool { return s.getCommittee().Document.Epoch > 0 }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 13, epochDuration)
			destination := s.shards[1]
			restored := destination.validators[:2]
			waitForOrderBlock(s)
			s.RunFor(10 * time.Millisecond) // Every validator commits the block.
			for _, h := range s.validators {
				h.restartProcess(time.Millisecond)
				h.disk.needsRestoredFlag = true
			}
			s.RunFor(3 * time.Second)
			backUpHosts(restored...)
			s.startCeremony()
			s.RunFor(epochDuration)
			require.Greater(t, restored[0].getChannel(s.id).PeerEpoch, s.validators[0].restartOrder.Epoch)
			s.plan.maxCatchUpBytes = 1
			restoreDisks(restored...)
			s.RunFor(2 * time.Second)
			requireCreditedOutbox(t, s, destination, s.validators[0].getChannel(destination.id).Outbox.Size+1)
			require.Nil(t, s.violation)
		})
	}
}
