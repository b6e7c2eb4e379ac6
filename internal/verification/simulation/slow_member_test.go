package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol/codec"
)

const firstFaultyIndex, faultyCount = 2, 6

// startShardWithSlowMembers starts a shard under load. From 3 s on, the validators from firstSlowIndex to
// lastSlowIndex have roundTrip, and pause for processingTime at each proposal.
func startShardWithSlowMembers(
	seed uint64, name byzantine.Name, firstSlowIndex, lastSlowIndex int, roundTrip, processingTime time.Duration, editPlan ...func(*plan),
) *shard {
	p := drawPlan(seed)
	p.selectBehavior(name)
	p.shards, p.roundTrip, p.maxClockSkew = p.shards[:1], 2*time.Millisecond, 0
	p.faultPeriod, p.meanBatchGap, p.epochDuration = 20*time.Second, 100*time.Millisecond, 24*time.Hour
	attacked := &p.shards[0]
	attacked.stakes = []uint64{20, 15, 7, 6, 5, 5, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1}
	attacked.mayLoseDisk, attacked.behaviors = make([]bool, len(attacked.stakes)), make([]byzantine.Name, len(attacked.stakes))
	for index := range faultyCount {
		attacked.behaviors[firstFaultyIndex+index] = name
	}
	for _, edit := range editPlan {
		edit(p)
	}
	w := newWorld(p, nil)
	s := w.shards[0]
	w.RunAt(3*time.Second, func() {
		slowHosts := s.validators[firstSlowIndex : lastSlowIndex+1]
		for _, h := range slowHosts {
			if processingTime > 0 {
				h.process.component = &busyComponent{Component: h.process.component, process: h.process, processingTime: processingTime}
			}
		}
		w.network.addRule(time.Hour, func(from, to *host) time.Duration {
			if slices.Contains(slowHosts, from) || slices.Contains(slowHosts, to) {
				return (roundTrip - p.roundTrip) / 2
			}
			return 0
		})
	})
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	s.startLoad()
	return s
}

// measureLongestWait runs the fault period, and returns the longest time between two blocks, or that a transfer has waited.
func (s *shard) measureLongestWait(t *testing.T) (longestWait time.Duration) {
	t.Helper()
	for s.isFaultPeriod() {
		s.RunFor(10 * time.Millisecond)
		longestWait = max(longestWait, s.Now()-s.progress.committedAt)
		for _, wait := range s.progress.waits {
			if !wait.request.isResolved {
				longestWait = max(longestWait, s.Now()-wait.since)
			}
		}
	}
	t.Log("longest wait:", longestWait)
	require.Nil(t, s.violation)
	return longestWait
}

// busyComponent pauses its host when a proposal arrives, except for the proposals that have waited for the end of a pause.
type busyComponent struct {
	peer.Component
	process                     *process
	processingTime, pausedUntil time.Duration
}

func (b *busyComponent) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	h, message := b.process.host, new(consensus.Message)
	if topic == peer.TopicConsensus && h.shard.Now() > b.pausedUntil && codec.Decode(payload, message) == nil && message.Proposal != nil {
		h.isPaused, b.pausedUntil = true, h.shard.Now()+b.processingTime
		h.shard.RunAt(b.pausedUntil, func() {
			b.process.runTick(h.getTime())
			h.isPaused = false
			b.process.resumeLoop()
		})
	}
	return b.Component.Handle(now, from, topic, payload)
}

// The four busy members hold 10%, so not even a faulty leader's own vote completes a quorum without one of them.
func TestBusyHonestMembersBesideWithheldVotesDelayNoTransferByThreeSeconds(t *testing.T) {
	skipIfShort(t)
	for variant, prepare := range map[string]func(s *shard){
		"plain": func(*shard) {},
		"faulty leaders follow the first": func(s *shard) {
			s.RunAt(time.Second, func() { s.cutOffHost(s.validators[0], 700*time.Millisecond) })
		},
		"faulty members restart in turn": func(s *shard) {
			for index := range 12 {
				restarted := s.validators[firstFaultyIndex+index%faultyCount]
				s.RunAt(time.Duration(index+2)*1500*time.Millisecond, func() { restarted.restartProcess(200 * time.Millisecond) })
			}
		},
	} {
		for _, name := range []byzantine.Name{"demote_leaders", "partial_blocks"} {
			for _, roundTrip := range []time.Duration{4 * time.Millisecond, 50 * time.Millisecond} {
				t.Run(fmt.Sprint(variant, " ", name, " ", roundTrip), func(t *testing.T) {
					t.Parallel()
					s := startShardWithSlowMembers(behaviorTestSeed, name, 10, 13, roundTrip, 400*time.Millisecond)
					prepare(s)
					require.Less(t, s.measureLongestWait(t), certificationLimit)
				})
			}
		}
	}
}

// The Byzantine members hold 31% and respond to pings at once, so the measured round trip omits the slow member that every quorum needs.
func TestSlowHonestMemberBesideWithheldVotesMeetsItsRoundTripBound(t *testing.T) {
	skipIfShort(t)
	for _, name := range []byzantine.Name{"demote_leaders", "partial_blocks"} {
		for _, roundTrip := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", roundTrip), func(t *testing.T) {
				t.Parallel()
				s := startShardWithSlowMembers(behaviorTestSeed, name, 1, 1, roundTrip, 0)
				require.LessOrEqual(t, s.measureLongestWait(t), consensus.ComputeLivenessBound(roundTrip))
			})
		}
	}
}

// Each block takes every member 90 ms, as if the faulty gateway's skipped transactions filled it. It also holds every other batch.
func TestSkippedTransactionsOfAGatewayRemoveNoHonestLeader(t *testing.T) {
	p := drawPlan(behaviorTestSeed)
	p.selectBehavior("duplicate_batches")
	p.shards, p.roundTrip, p.maxClockSkew = p.shards[:1], 2*time.Millisecond, 0
	p.faultPeriod, p.meanBatchGap, p.epochDuration = 6*time.Second, 20*time.Millisecond, 24*time.Hour
	clear(p.shards[0].behaviors)
	w := newWorld(p, nil)
	s := w.shards[0]
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	s.startLoad()
	w.RunFor(time.Second)
	for _, h := range s.validators {
		h.process.component = &busyComponent{Component: h.process.component, process: h.process, processingTime: 90 * time.Millisecond}
	}
	term, height := consensus.GetTerm(s.votes.newestNotarized.view), len(s.history)
	w.RunFor(p.faultPeriod - w.Now())
	require.Nil(t, w.violation)
	require.Greater(t, len(s.history), height+30)
	require.Equal(t, term, consensus.GetTerm(s.votes.newestNotarized.view))
}
