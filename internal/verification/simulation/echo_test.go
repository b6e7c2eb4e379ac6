package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

// batchLoser drops the gateways' batches and the fetched ones while a faulty member leads, so its member can only echo them.
type batchLoser struct {
	peer.Component
	process *process
}

func (b batchLoser) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	leader := b.process.host.shard.hostsByID[b.process.replica.GetStatus(now).Leader][0]
	if (topic == peer.TopicBatch || topic == peer.TopicFetch) && leader.isByzantine() {
		return nil
	}
	return b.Component.Handle(now, from, topic, payload)
}

// measureCensoredWait returns the longest wait of a transfer that eight leaders in a row censor, among 25 equal members at 50 ms.
func measureCensoredWait(t *testing.T, seed uint64, needsEcho bool) time.Duration {
	const memberCount, censorCount = 25, 8
	p := drawPlan(seed)
	p.selectBehavior("censor")
	p.shards, p.roundTrip, p.maxClockSkew = p.shards[:1], 50*time.Millisecond, 0
	p.faultPeriod, p.meanBatchGap, p.epochDuration = 9*time.Second, 24*time.Hour, 24*time.Hour
	attacked := &p.shards[0]
	attacked.stakes, attacked.mayLoseDisk = slices.Repeat([]uint64{10}, memberCount), make([]bool, memberCount)
	attacked.behaviors = make([]byzantine.Name, memberCount)
	copy(attacked.behaviors[firstFaultyIndex:], slices.Repeat([]byzantine.Name{"censor"}, censorCount))
	w := newWorld(p, nil)
	s := w.shards[0]
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	w.RunFor(4500 * time.Millisecond)
	leader, _ := s.findLeader()
	require.Same(t, s.validators[firstFaultyIndex], leader)
	if echoing := s.validators[memberCount-1].process; needsEcho {
		echoing.component = batchLoser{echoing.component, echoing}
	}
	for range 8 {
		s.submitBatch(s.drawTransaction())
	}
	return s.measureLongestWait(t)
}

func TestEchoAddsAtMostTwoListsAndAHopToACensoredWait(t *testing.T) {
	skipIfShort(t)
	for seed := uint64(1); seed <= 3; seed++ {
		plainWait, echoedWait := measureCensoredWait(t, seed, false), measureCensoredWait(t, seed, true)
		require.Less(t, echoedWait, certificationLimit)
		require.Greater(t, echoedWait, plainWait)
		require.Less(t, echoedWait-plainWait, 2*mempool.ListingDelay+50*time.Millisecond)
	}
}
