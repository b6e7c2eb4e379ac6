package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/byzantine"
)

// behaviorTestSeed draws two shards, so that there are credits, and restarts an honest validator.
const behaviorTestSeed = 8

func TestEveryBehaviorActsAndBreaksNoPromise(t *testing.T) {
	skipIfShort(t)
	for _, name := range ListBehaviors(byzantine.RoleValidator | byzantine.RoleGateway) {
		if name == byzantine.All || name == behaviorTwin {
			continue
		}
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			result := RunSeed(behaviorTestSeed, name, nil)
			require.Nil(t, result.Violation)
			require.Positive(t, result.Counts["messages of "+string(name)])
		})
	}
}

// The gateways' messages are lost, which the checker is not told. Certificates keep coming all the same.
func TestLivenessCheckNoticesCertificatesWithoutTransfers(t *testing.T) {
	p := drawPlan(behaviorTestSeed)
	p.selectBehavior("late_credits")
	w := newWorld(p, nil)
	s := w.shards[0]
	s.network.addRule(p.faultPeriod, func(from, to *host) time.Duration {
		if from.isGateway() && to.shard == s {
			return dropMessage
		}
		return 0
	})
	w.runScenario()
	require.Equal(t, TagLiveness, w.violation.Tag)
	require.Contains(t, w.violation.Message, "has waited since")
	require.Less(t, w.Now()-s.progress.committedAt, certificationLimit)
}

func TestFalseHoldersRemoveNoHonestLeader(t *testing.T) {
	skipIfShort(t)
	p := drawPlan(5)
	p.selectBehavior("false_holders")
	require.Len(t, p.shards[0].stakes, 25)
	p.faultPeriod = time.Minute
	requireHonestLeaderStays(t, p, 15*time.Second)
}

func TestFalseClaimsAndWithheldBatchesRemoveNoHonestLeader(t *testing.T) {
	for _, name := range []byzantine.Name{"bypass_leader", "oversized_batches", "false_lists", "false_complaints", "demote_leaders"} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			p := drawPlan(behaviorTestSeed)
			p.selectBehavior(name)
			requireHonestLeaderStays(t, p, 6*time.Second)
		})
	}
}

// The honest gateways send their batches only to the leader, so the faulty one is the only gateway that the other members see.
func TestOnlyVisibleGatewayRemovesNoHonestLeader(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			p := drawPlan(behaviorTestSeed)
			p.selectBehavior("bypass_leader")
			p.shards, p.roundTrip, p.epochDuration = p.shards[:1], roundTrip, 24*time.Hour
			w := newWorld(p, nil)
			s := w.shards[0]
			for _, h := range w.hosts {
				h.installSigner(true)
				h.startProcess()
			}
			s.repeatAtRandom(30*time.Millisecond, func() { s.submitBatch(s.drawTransaction()) })
			w.RunFor(time.Second)
			_, expectedTerm := s.findLeader()
			w.RunFor(8 * time.Second)
			_, term := s.findLeader()
			require.Nil(t, w.violation)
			require.Equal(t, expectedTerm, term)
		})
	}
}

func requireHonestLeaderStays(t *testing.T, p *plan, duration time.Duration) {
	p.shards, p.roundTrip, p.epochDuration = p.shards[:1], 50*time.Millisecond, 24*time.Hour
	w := newWorld(p, nil)
	s := w.shards[0]
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	s.startLoad()
	w.RunFor(2 * time.Second)
	for leader, _ := s.findLeader(); leader.isByzantine(); leader, _ = s.findLeader() {
		s.removeLeader()
		w.RunFor(2 * time.Second)
	}
	_, expectedTerm := s.findLeader()
	w.RunFor(duration)
	_, term := s.findLeader()
	require.Nil(t, w.violation)
	require.Equal(t, expectedTerm, term)
}
