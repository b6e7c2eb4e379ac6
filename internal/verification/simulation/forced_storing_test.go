package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/byzantine"
)

// The honest members that execute hold under a third of the stake, so they cannot endorse a batch by themselves.
func TestLeaderThatMakesMembersStoreCannotCensor(t *testing.T) {
	const memberCount, faultyCount = 10, 3
	p := drawPlan(behaviorTestSeed)
	p.selectBehavior("forced_storing")
	p.shards, p.faultPeriod, p.epochDuration, p.roundTrip = p.shards[:1], 12*time.Second, 24*time.Hour, 8*time.Millisecond
	attacked := &p.shards[0]
	attacked.stakes, attacked.mayLoseDisk = slices.Repeat([]uint64{10}, memberCount), make([]bool, memberCount)
	attacked.behaviors = make([]byzantine.Name, memberCount)
	copy(attacked.behaviors, slices.Repeat([]byzantine.Name{"forced_storing"}, faultyCount))
	w := newWorld(p, nil)
	s := w.shards[0]
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	w.RunFor(3500 * time.Millisecond)
	require.True(t, w.RunUntil(5*time.Second, func() bool {
		leader, _ := s.findLeader()
		if !leader.isByzantine() {
			s.removeLeader() // The start decides who leads first.
		}
		return leader.isByzantine()
	}))
	s.repeatAtRandom(30*time.Millisecond, func() { s.submitBatch(s.drawTransaction()) })
	w.RunFor(6 * time.Second)
	require.Nil(t, w.violation)
	require.Greater(t, s.counts["majority"], 10)
	for _, wait := range s.progress.waits {
		require.True(t, wait.request.isResolved || s.Now()-wait.since < certificationLimit, "a transfer has waited %s", s.Now()-wait.since)
	}
}
