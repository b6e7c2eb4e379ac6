package simulation

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/crosscheck"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

func (h *host) getChannel(peerShard protocol.ShardID) protocol.Channel {
	return h.process.replica.Chain().GetCommitted().Channels[peerShard]
}

// requireCreditedOutbox expects that the first validator of destination soon has credited exactly the outbox of source.
func requireCreditedOutbox(t *testing.T, source, destination *shard, minSize uint64) {
	t.Helper()
	for range 500 { // RunUntil would stop at the violation of a reverted block.
		source.RunFor(10 * time.Millisecond)
		outbox := source.validators[0].getChannel(destination.id).Outbox
		if outbox.Size >= minSize && outbox == destination.validators[0].getChannel(source.id).Inbox {
			return
		}
	}
	require.Fail(t, "the inbox differs from the outbox")
}

func TestSliceThatAnAbsentValidatorHasBufferedIsNotCreditedAfterTheCeremony(t *testing.T) {
	t.Parallel()
	startQuietWorld(t, 13, 24*time.Hour).abandonBufferedSlices(t)
}

// Both branches have the same keys in the next epoch, so its abandoned certificates verify.
func TestBufferedSliceOfAnAbandonedLaterEpochIsNotCredited(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 13, 32*time.Second)
	s.RunFor(26 * time.Second)
	s.cutOffHost(s.gateways[0], 3500*time.Millisecond) // The first abandoned transfer follows the boundary.
	s.RunFor(time.Second)
	s.abandonBufferedSlices(t)
}

func (s *shard) abandonBufferedSlices(t *testing.T) {
	other := s.shards[1]
	relayer, isPartitioned, isPaused, isSourceSilent := other.validators[3], true, false, false
	s.network.addRule(disasterPeriod, func(from, to *host) time.Duration {
		hasRelayer, isRemote := from == relayer || to == relayer, from.shard != to.shard
		if (isPartitioned && hasRelayer != isRemote) || (isPaused && hasRelayer) || (isSourceSilent && isRemote) {
			return dropMessage
		}
		return 0
	})
	s.RunFor(time.Second)
	s.rollBackAfter(4 * time.Second)
	for _, h := range s.validators {
		h.disk.needsRestoredFlag = true
	}
	s.cutOffHost(s.gateways[0], disasterPeriod) // No new transfer replaces the abandoned ones.
	isPartitioned, isPaused = false, true
	s.RunFor(4 * time.Second)
	keptOutbox, height := s.validators[0].getChannel(other.id).Outbox, s.validators[0].getHeight()
	require.Greater(t, s.gateways[0].getChannel(other.id).Outbox.Size, keptOutbox.Size)
	order := s.proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(5 * time.Second)
	require.Greater(t, s.validators[0].getHeight(), height+2)
	for _, h := range other.validators[:3] { // Their record of the order is durable.
		h.cutPower(time.Millisecond)
	}
	isPaused, isSourceSilent = false, true
	s.RunFor(8 * time.Second)
	isSourceSilent = false
	requireCreditedOutbox(t, s, other, keptOutbox.Size)
	assert.InDelta(t, other.validators[0].getHeight(), relayer.getHeight(), 2)
}

func TestOrderThatNeverTookEffectDoesNotBlockCredits(t *testing.T) {
	for _, epochDuration := range []time.Duration{2 * time.Second, 24 * time.Hour} {
		t.Run(epochDuration.String(), func(t *testing.T) {
			t.Parallel()
			s, order := stallUntilIntactValidatorReturns(t, epochDuration)
			s.restartWithOrder(order, s.validators[0])
			s.RunFor(7 * time.Second)
			requireCreditedOutbox(t, s, s.shards[1], s.validators[0].getChannel(1).Outbox.Size+1)
			require.Nil(t, s.violation)
		})
	}
}

func TestUnusedOrderDoesNotBlockARestartedDestinationWhileTheSourceIsStalled(t *testing.T) {
	// All four find the revocation in their chain. Two that sync a snapshot without the credited header learn it from the others.
	// With short epochs the source has left the order's, and stays below its view.
	for name, test := range map[string]struct {
		restartedCount int
		epochDuration  time.Duration
	}{
		"4": {4, 24 * time.Hour}, "2": {2, 24 * time.Hour},
		"4 in a later epoch": {4, 2 * time.Second}, "2 in a later epoch": {2, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restartedCount := test.restartedCount
			s, order := stallUntilIntactValidatorReturns(t, test.epochDuration)
			other := s.shards[1]
			s.restartWithOrder(order, s.validators[0])
			s.RunFor(8 * time.Second)
			inbox := other.validators[0].getChannel(s.id).Inbox
			for _, h := range other.validators[:restartedCount] {
				h.restartProcess(2 * time.Second)
				if restartedCount == 2 {
					s.plan.maxCatchUpBytes = 1
					h.loseDisk(diskEmptyData)
					require.NoError(t, h.disk.memory.RemoveAll(mirrorDirectory))
				}
			}
			s.RunFor(1500 * time.Millisecond)
			for _, h := range s.validators[2:] {
				h.killProcess()
			}
			s.RunFor(time.Second)
			requireCreditedOutbox(t, s, other, inbox.Size+2)
			require.Nil(t, s.violation)
		})
	}
}

// stallUntilIntactValidatorReturns returns an approved order that names the last validator as lost, 4 s before it returns with the
// second complete vote log.
func stallUntilIntactValidatorReturns(t *testing.T, epochDuration time.Duration) (*shard, *ceremony.Order) {
	t.Helper()
	s := startQuietWorld(t, 14, epochDuration)
	s.cutOffHost(s.validators[3], 7*time.Second)
	for index, h := range s.validators {
		h.restartProcess(time.Millisecond)
		h.disk.needsRestoredFlag = index < 2
	}
	s.requireNoVotes(t, 3*time.Second)
	order := s.validators[0].proposeRestart()
	require.Equal(t, []protocol.PublicKey{s.validators[3].id}, order.LostNodes)
	order.Approve(s.unionKey)
	return s, order
}

func TestShardResumesAfterHalfOfItsStakeHasStartedWithAnOrder(t *testing.T) {
	t.Parallel()
	s, order := stallUntilIntactValidatorReturns(t, 24*time.Hour)
	height := len(s.history)
	s.restartWithOrder(order, s.validators[:2]...)
	s.RunFor(4*time.Second + certificationLimit)
	require.Nil(t, s.violation)
	assert.Greater(t, len(s.history), height+2)
}

func TestCeremonyWaitsForTheAbsentNodesOfAStalledShard(t *testing.T) {
	t.Parallel()
	s, order := stallByRestoredFlag(t)
	other, height := s.shards[1], len(s.history)
	s.cutOffHost(other.gateways[0], disasterPeriod)
	for _, h := range other.validators {
		h.restartProcess(time.Millisecond)
		h.disk.needsRestoredFlag = true
	}
	order.StalledShards = []protocol.ShardID{other.id}
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.requireNoVotes(t, 5*time.Second)
	order.LostNodes, order.Counter = append(order.LostNodes, other.gateways[0].id), s.validators[0].proposeRestart().Counter
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(5 * time.Second)
	require.Nil(t, s.violation)
	assert.Greater(t, len(s.history), height)
}

// The exchange of tips passes on one order per 750 ms.
func TestValidatorThatHasLostItsSignerDirectoryHasEveryOrderOnceItVotes(t *testing.T) {
	t.Parallel()
	const orderCount = 8
	s, ordersPath := startQuietWorld(t, 13, 24*time.Hour), signerDirectory+"/"+crosscheck.OrdersFileName
	other := s.shards[1]
	var records [][]byte
	for range orderCount {
		s.RunFor(time.Millisecond)
		order := s.proposeRestart()
		order.Approve(s.unionKey)
		records = append(records, codec.Encode(order))
	}
	s.injectIsolation(disasterPeriod)
	for _, h := range other.validators {
		h.restartProcess(time.Millisecond)
		log, _, err := store.OpenLog(h.disk.memory, ordersPath)
		require.NoError(t, err)
		require.NoError(t, errors.Join(log.Rewrite(records), log.Close()))
	}
	s.RunFor(certificationLimit)
	wiped := other.validators[0]
	wiped.restartProcess(time.Millisecond)
	wiped.loseDisk(diskEmpty)
	require.True(t, s.RunUntil(certificationLimit, func() bool { return wiped.process != nil && wiped.process.newestVotes != sentVotes{} }))
	s.RunFor(800 * time.Millisecond)
	_, stored, err := store.OpenLog(cloneDisk(wiped.disk.memory, false), ordersPath)
	require.NoError(t, err)
	assert.Equal(t, records, stored)
}

func TestLoneSignerOfAnOrderVotesAgainOnceTheShardHasBypassedIt(t *testing.T) {
	for _, keepsOrder := range []bool{false, true} {
		t.Run(strconv.FormatBool(keepsOrder), func(t *testing.T) {
			t.Parallel()
			s, order := stallUntilIntactValidatorReturns(t, 24*time.Hour)
			participants := slices.Clone(s.validators[:3])
			hasSigned := func(h *host) bool { return h.process != nil && h.process.newestVotes != sentVotes{} }
			// The shard needs both complete logs in order to bypass the order, so the third validator must not be the signer. It
			// consents first, and receives the other consents more than a grace period late.
			intact, isDelayed := participants[2], true
			s.restartWithOrder(order, intact)
			s.RunFor(time.Second)
			s.network.addRule(disasterPeriod, func(_, to *host) time.Duration {
				if isDelayed && to == intact {
					return 400 * time.Millisecond
				}
				return 0
			})
			s.restartWithOrder(order, participants[:2]...)
			require.True(t, s.RunUntil(3*time.Second, func() bool { return slices.ContainsFunc(participants, hasSigned) }))
			signer := participants[slices.IndexFunc(participants, hasSigned)]
			require.NotEqual(t, intact.name, signer.name)
			isDelayed = false
			others := slices.DeleteFunc(participants, func(h *host) bool { return h == signer })
			s.restartWithOrder(nil, others...)
			if !keepsOrder {
				signer.restartProcess(time.Millisecond)
				signer.restartOrder, signer.newestVotes = nil, sentVotes{}
			}
			s.RunFor(10 * time.Second)
			s.restartWithOrder(nil, signer) // The others still hold its vote for the order.
			s.RunFor(certificationLimit)
			others[0].killProcess()
			s.requireProgress(t, signer)
			require.Nil(t, s.violation)
		})
	}
}
