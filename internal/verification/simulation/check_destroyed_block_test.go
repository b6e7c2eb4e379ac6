package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

// damageNotarizedBlock restarts all validators just after a notarization, and flips a bit in every copy of its block on the first
// damagedCount validators.
func (s *shard) damageNotarizedBlock(t *testing.T, damagedCount int) {
	t.Helper()
	var voted *votedBlock
	hasVotedFinalize := func(h *host) bool { return h.newestVotes[protocol.VoteFinalize].HeaderHash == voted.vote.HeaderHash }
	require.True(t, s.RunUntil(time.Second, func() bool {
		voted = s.votedBlocks[len(s.votedBlocks)-1]
		return voted.height > uint64(len(s.history)) &&
			!slices.ContainsFunc(s.validators, func(h *host) bool { return !voted.isHeldBy(h) }) &&
			slices.ContainsFunc(s.validators, hasVotedFinalize)
	}))
	for _, h := range s.validators {
		h.restartProcess(100 * time.Millisecond)
	}
	voted.damageCopies(s.validators[:damagedCount])
}

func (v *votedBlock) damageCopies(hosts []*host) {
	for _, h := range hosts {
		for _, path := range listFiles(h.disk.memory, "/") {
			if begin, end := v.findRecord(readFile(h.disk.memory, path)); begin < end {
				h.flipBit(path, end-1)
			}
		}
	}
}

func TestShardReportsANotarizedBlockWithoutAnyCopyAndCertifiesNothing(t *testing.T) {
	s := startQuietWorld(t, 1, 24*time.Hour)
	s.damageNotarizedBlock(t, len(s.validators))
	height := len(s.history)
	assert.False(t, s.hasHaltedAtDestroyedBlock(), "nobody reports it yet")
	s.RunFor(certificationLimit)
	require.Nil(t, s.violation)
	s.requireMissingBlocks(t)
	assert.True(t, s.hasHaltedAtDestroyedBlock())
	s.RunFor(5 * time.Second)
	assert.Len(t, s.history, height)
}

func TestShardReportsAFinalBlockWithoutAnyCopyOrLaterState(t *testing.T) {
	s := startQuietWorld(t, 1, 24*time.Hour)
	s.plan.checkpointBlocks = 1 << 20
	hosts := slices.Concat(s.validators, s.gateways)
	for _, h := range hosts {
		h.restartProcess(time.Millisecond)
	}
	s.RunFor(3 * time.Second)
	s.votedBlocks[len(s.votedBlocks)-5].damageCopies(hosts)
	assert.False(t, s.hasHaltedAtDestroyedBlock(), "the running nodes have a later state")
	for _, h := range hosts {
		h.restartProcess(100 * time.Millisecond)
	}
	s.RunFor(certificationLimit)
	require.Nil(t, s.violation)
	s.requireMissingBlocks(t)
	assert.True(t, s.hasHaltedAtDestroyedBlock())
}

func TestShardResumesFromTheLastCopyOfANotarizedBlock(t *testing.T) {
	s := startQuietWorld(t, 1, 24*time.Hour)
	s.damageNotarizedBlock(t, len(s.validators)-1)
	s.cutOffHost(s.validators[len(s.validators)-1], 4*time.Second)
	height := len(s.history)
	s.RunFor(4 * time.Second)
	s.requireMissingBlocks(t)
	assert.False(t, s.hasHaltedAtDestroyedBlock(), "a copy is left")
	require.True(t, s.RunUntil(certificationLimit, func() bool { return len(s.history) > height+1 }))
	require.Nil(t, s.violation)
	for _, h := range s.validators {
		assert.NotContains(t, h.listConditionCodes(), health.CodeBlocksMissing)
	}
}

func TestRunChecksTheOtherShardsAfterADestroyedBlock(t *testing.T) {
	for _, isOtherShardFaulty := range []bool{false, true} {
		p := drawPlan(behaviorTestSeed)
		p.selectBehavior("late_credits")
		p.shards[1] = p.shards[0]
		clear(p.shards[0].behaviors)
		p.checkpointBlocks, p.epochDuration, p.meanBatchGap = 1<<20, 24*time.Hour, 200*time.Millisecond
		w := newWorld(p, nil)
		halted, other := w.shards[0], w.shards[1]
		w.RunAt(2*time.Second, func() {
			hosts := slices.Concat(halted.validators, halted.gateways)
			halted.votedBlocks[len(halted.votedBlocks)-5].damageCopies(hosts)
			for _, h := range hosts {
				h.restartProcess(100 * time.Millisecond)
			}
		})
		w.network.addRule(time.Hour, func(from, to *host) time.Duration { // The checker is not told of this fault.
			if isOtherShardFaulty && halted.isHalted() && from.isGateway() && to.shard == other {
				return dropMessage
			}
			return 0
		})
		w.runScenario()
		require.True(t, halted.isHalted())
		if isOtherShardFaulty {
			require.NotNil(t, w.violation)
			require.Equal(t, TagLiveness, w.violation.Tag)
		} else {
			require.Nil(t, w.violation)
			require.GreaterOrEqual(t, other.progress.committedAt, p.faultPeriod)
		}
	}
}
