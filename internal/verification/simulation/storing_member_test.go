package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// startShardThatNeedsASlowMember starts a shard whose validator 1 finishes no signature check from 2 s to the end of the fault period.
// Every quorum needs it from 4 s on.
func startShardThatNeedsASlowMember(epochDuration time.Duration) (s *shard, slow *host) {
	s = startShardWithSlowMembers(1, "", 1, 1, 2*time.Millisecond, 0, func(p *plan) {
		p.faultPeriod, p.epochDuration = 12*time.Second, epochDuration
	})
	slow = s.validators[1]
	s.RunAt(2*time.Second, func() {
		slow.slow = slowState{until: s.plan.faultPeriod, verificationDelay: time.Hour, executionDelay: maxSlowExecution}
	})
	s.RunAt(4*time.Second, func() { s.validators[0].restartProcess(time.Hour) })
	return s, slow
}

func TestNeededSlowMemberDelaysNoTransferAndCatchesUp(t *testing.T) {
	skipIfShort(t)
	for name, test := range map[string]struct{ epochDuration, maxWait time.Duration }{
		"one epoch":     {24 * time.Hour, time.Second},
		"epoch changes": {3 * time.Second, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, slow := startShardThatNeedsASlowMember(test.epochDuration)
			require.Less(t, s.measureLongestWait(t), test.maxWait)
			require.Greater(t, s.counts["majority"], 20)
			s.RunFor(3 * time.Second)
			require.Nil(t, s.violation)
			require.Nil(t, slow.process.replica.Chain().GetDeferredTip())
			require.Zero(t, slow.process.replica.Chain().CountUncheckedBlocks())
		})
	}
}

// The first 12 of 25 equal members are slow or stopped, so the others hold the smallest majority.
func TestSmallestFastMajorityIncludesALeader(t *testing.T) {
	skipIfShort(t)
	const lastSlowIndex = 11
	s := startShardWithSlowMembers(1, "", 1, 1, 2*time.Millisecond, 0, func(p *plan) {
		p.faultPeriod, p.shards[0].stakes = 12*time.Second, slices.Repeat([]uint64{1}, 25)
	})
	s.RunAt(2*time.Second, func() {
		for _, h := range s.validators[:lastSlowIndex] {
			h.slow = slowState{until: s.plan.faultPeriod, verificationDelay: time.Hour, executionDelay: maxSlowExecution}
		}
	})
	s.RunAt(8*time.Second, func() { s.validators[lastSlowIndex].restartProcess(time.Hour) })
	require.Less(t, s.measureLongestWait(t), certificationLimit)
}

func TestSlowMemberKeepsEveryBlockThatItSignedThroughAPowerLoss(t *testing.T) {
	skipIfShort(t)
	for _, losesData := range []bool{false, true} {
		s, slow := startShardThatNeedsASlowMember(24 * time.Hour)
		s.RunFor(6 * time.Second)
		require.True(t, s.RunUntil(2*time.Second, func() bool { return slow.process.replica.Chain().GetDeferredTip() != nil }))
		signed := slow.newestVotes[protocol.VoteNotarize]
		require.True(t, s.RunUntil(time.Second, func() bool { return slow.newestVotes[protocol.VoteNotarize] != signed }))
		signed = slow.newestVotes[protocol.VoteNotarize]
		slow.cutPower(time.Second)
		if losesData {
			slow.loseDisk(diskEmptyData)
		}
		index := slices.IndexFunc(s.votedBlocks, func(voted *votedBlock) bool { return voted.vote == signed })
		require.True(t, s.votedBlocks[index].isHeldBy(slow), "losesData=%t", losesData)
	}
}
