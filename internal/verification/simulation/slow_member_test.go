package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

// The Byzantine members hold 31% and respond to pings at once, so the measured round trip omits the slow member that every quorum needs.
func TestSlowHonestMemberBesideWithheldVotesMeetsItsRoundTripBound(t *testing.T) {
	skipIfShort(t)
	const slowIndex, firstFaultyIndex, faultyCount = 1, 2, 6
	for _, name := range []byzantine.Name{"demote_leaders", "partial_blocks"} {
		for _, roundTrip := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", roundTrip), func(t *testing.T) {
				t.Parallel()
				p := drawPlan(behaviorTestSeed)
				p.selectBehavior(name)
				p.shards, p.roundTrip, p.maxClockSkew = p.shards[:1], 2*time.Millisecond, 0
				p.faultPeriod, p.meanBatchGap, p.epochDuration = 20*time.Second, 100*time.Millisecond, 24*time.Hour
				attacked := &p.shards[0]
				attacked.stakes = []uint64{20, 15, 7, 6, 5, 5, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1}
				attacked.mayLoseDisk, attacked.behaviors = make([]bool, len(attacked.stakes)), make([]byzantine.Name, len(attacked.stakes))
				for index := range faultyCount {
					attacked.behaviors[firstFaultyIndex+index] = name
				}
				w := newWorld(p, nil)
				s := w.shards[0]
				w.RunAt(3*time.Second, func() {
					w.network.addRule(time.Hour, func(from, to *host) time.Duration {
						if from == s.validators[slowIndex] || to == s.validators[slowIndex] {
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
				var longestGap time.Duration
				for w.isFaultPeriod() {
					w.RunFor(10 * time.Millisecond)
					longestGap = max(longestGap, w.Now()-s.progress.committedAt)
				}
				t.Log("longest gap:", longestGap)
				require.Nil(t, w.violation)
				require.LessOrEqual(t, longestGap, consensus.ComputeLivenessBound(roundTrip))
			})
		}
	}
}
