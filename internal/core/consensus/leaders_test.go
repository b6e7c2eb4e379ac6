package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestAnyThirdOfTheMembersInConsecutiveTermsHoldsAThirdOfTheStake(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var document protocol.StakeDocument
		for range 1 + random.IntN(25) {
			document.Members = append(document.Members, protocol.Member{Stake: 1 + random.Uint64N(1<<random.IntN(12))})
		}
		leaderIndexes := ListLeaderIndexes(&document)
		termCount := countTermsToHonestLeader(&document)
		require.LessOrEqual(t, termCount, countHeaviestThird(len(document.Members)))
		for firstTerm := range leaderIndexes {
			var stake uint64
			for offset := range termCount {
				stake += document.Members[leaderIndexes[(firstTerm+offset)%len(leaderIndexes)]].Stake
			}
			require.GreaterOrEqual(t, 3*stake, document.SumStake(), "%v from term %d", document.Members, firstTerm)
		}
	}
}

func TestEveryMajorityOfEqualStakesIncludesALeader(t *testing.T) {
	for memberCount := 1; memberCount <= 100; memberCount++ {
		document := protocol.StakeDocument{Members: slices.Repeat([]protocol.Member{{Stake: 3}}, memberCount)}
		require.GreaterOrEqual(t, 2*len(ListLeaderIndexes(&document)), memberCount)
	}
}

func TestLeadersIncludeTwoHonestMembersAndNoneThatLengthensTheWorstWait(t *testing.T) {
	for _, test := range []struct {
		stakes                 []uint64
		leaderCount, termCount int
	}{
		{equalStakes, 13, 9},
		{slices.Repeat([]uint64{1}, 16), 9, 6},
		{slices.Repeat([]uint64{1}, 100), 50, 34},
		{slices.Repeat([]uint64{1}, 13), 7, 5},
		{[]uint64{20, 15, 7, 6, 5, 5, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1}, 6, 5},
		{[]uint64{70, 10, 10, 10}, 2, 2},
	} {
		var document protocol.StakeDocument
		for _, stake := range test.stakes {
			document.Members = append(document.Members, protocol.Member{Stake: stake})
		}
		assert.Len(t, ListLeaderIndexes(&document), test.leaderCount)
		assert.Equal(t, test.termCount, countTermsToHonestLeader(&document))
	}
}

// The first honest leader after the faulty ones misses its deadline once, as on an overloaded machine.
func TestOneMissedDeadlineDoesNotGiveFaultyLeadersASecondTerm(t *testing.T) {
	for _, precedingCount := range []int{faultyCount, faultyCount / 2} {
		t.Run(fmt.Sprint(precedingCount, " faulty leaders precede it"), func(t *testing.T) {
			t.Parallel()
			c := startDistantCluster(t, equalStakes, 25*time.Millisecond)
			c.establishLeader(c.nodes[0])
			for _, leader := range slices.Concat(c.nodes[:precedingCount], c.nodes[precedingCount+1:faultyCount+1]) {
				leader.isStuck, leader.withholdsVotes = true, true
			}
			missedTerm := c.nodes[0].getTerm() + uint64(precedingCount)
			c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
				if message.Proposal != nil && GetTerm(message.Sender.View) == missedTerm {
					return minTermTimeout
				}
				return 0
			})
			gap, _ := c.measureWorkGap(5 * time.Second)
			assert.Less(t, gap, livenessBound-gatewayAllowance)
			assert.Greater(t, c.nodes[24].getTerm(), missedTerm)
		})
	}
}

// The honest leaders after the eight faulty ones miss their deadlines once each.
func TestSeveralMissedDeadlinesDoNotGiveFaultyLeadersSecondTerms(t *testing.T) {
	for missedCount := uint64(2); missedCount < termsPerBound-faultyCount; missedCount++ {
		t.Run(fmt.Sprint(missedCount, " late proposals"), func(t *testing.T) {
			t.Parallel()
			c := startDistantCluster(t, equalStakes, 25*time.Millisecond)
			c.establishLeader(c.nodes[0])
			for _, leader := range c.nodes[:faultyCount] {
				leader.isStuck, leader.withholdsVotes = true, true
			}
			firstMissedTerm := c.nodes[0].getTerm() + faultyCount
			c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
				term := GetTerm(message.Sender.View)
				if message.Proposal != nil && term >= firstMissedTerm && term < firstMissedTerm+missedCount {
					return time.Second
				}
				return 0
			})
			gap, _ := c.measureWorkGap(8 * time.Second)
			assert.Less(t, gap, livenessBound)
			assert.Equal(t, firstMissedTerm+missedCount, c.nodes[24].getTerm())
		})
	}
}
