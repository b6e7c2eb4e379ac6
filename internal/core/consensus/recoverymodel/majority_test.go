package recoverymodel

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// A notarize vote after a majority has the guard of applyNotarize, which requires no execution, so the main model covers its forks and
// stalls. This model adds what that one omits: the validity of blocks, their storage, and the committee that a trailing member knows.

const (
	majorityMemberCount = 4
	majorityHeightCount = 3
	closingHeight       = 1 // The last height of epoch 0.

	validBlock, invalidBlock = 1, 2 // Each height has both, as children of the valid block below.
)

type majorityMutation int

const (
	withAllMajorityRules majorityMutation = iota
	withoutMajorityVotes
	withQuarterAsMajority
	withoutDurableBlock
	withoutStoredAncestors
	withCommitteeOfTip
	withUnprovedCommittee // The leader's claim replaces the closing header's commitment.
)

type majorityModel struct {
	stakes    [2][majorityMemberCount]int // By epoch.
	byzantine [2]validatorSet             // By epoch. They sign every block, and store none.
	mutation  majorityMutation
}

type storingMember struct {
	storedHeights, durableHeights uint8 // Bit sets.
	executedCount                 int8
	// accepted is the block for which the process may vote, and voted the one for which it has.
	accepted, voted [majorityHeightCount]int8
}

type majorityState [majorityMemberCount]storingMember

func getEpochOfHeight(height int) int {
	if height > closingHeight {
		return 1
	}
	return 0
}

// sumVotes returns the stake in stakeEpoch of the members that have signed block at height.
func (m *majorityModel) sumVotes(s *majorityState, height int, block int8, stakeEpoch int) (stake int) {
	for index := range s {
		if s[index].voted[height] == block || hasBit(m.byzantine[getEpochOfHeight(height)], int8(index)) {
			stake += m.stakes[stakeEpoch][index]
		}
	}
	return stake
}

func (m *majorityModel) isCertified(s *majorityState, height int, block int8) bool {
	return height < 0 || 3*m.sumVotes(s, height, block, getEpochOfHeight(height)) > 2*totalStake
}

func (m *majorityModel) acceptsMajority(s *majorityState, member *storingMember, height int, block int8) bool {
	threshold, ancestorHeights, storedHeights := totalStake/2, uint8(1)<<height-1, member.storedHeights
	if m.mutation == withQuarterAsMajority {
		threshold = totalStake / 4
	}
	// The certified closing header commits to the next committee, so a member need not have executed that block.
	knownEpoch := 0
	if hasBit(validatorSet(storedHeights), closingHeight) && m.isCertified(s, closingHeight, validBlock) && height > closingHeight {
		knownEpoch = 1
	}
	if m.mutation == withCommitteeOfTip {
		knownEpoch = getEpochOfHeight(int(member.executedCount))
	}
	hasMajority := m.sumVotes(s, height, block, knownEpoch) > threshold || (m.mutation == withUnprovedCommittee && height > closingHeight)
	return m.mutation != withoutMajorityVotes && hasMajority &&
		(knownEpoch == getEpochOfHeight(height) || m.mutation == withCommitteeOfTip) &&
		(storedHeights&ancestorHeights == ancestorHeights || m.mutation == withoutStoredAncestors)
}

// listSteps returns what the member at index can become in one step.
func (m *majorityModel) listSteps(s *majorityState, index int) (next []storingMember) {
	member := s[index]
	addStep := func(isEnabled bool, apply func(*storingMember)) {
		if changed := member; isEnabled {
			apply(&changed)
			next = append(next, changed)
		}
	}
	addStep(true, func(synced *storingMember) { synced.durableHeights = synced.storedHeights })
	addStep(true, func(restarted *storingMember) { // A power loss.
		*restarted = storingMember{storedHeights: member.durableHeights, durableHeights: member.durableHeights, voted: member.voted}
	})
	for height := range majorityHeightCount {
		if !m.isCertified(s, height-1, validBlock) {
			break
		}
		bit, isNext := uint8(1)<<height, int(member.executedCount) == height
		addStep(m.isCertified(s, height, validBlock), func(fetcher *storingMember) { fetcher.storedHeights |= bit })
		addStep(isNext && member.accepted[height] != invalidBlock, func(executor *storingMember) {
			executor.storedHeights, executor.accepted[height], executor.executedCount = member.storedHeights|bit, validBlock, int8(height+1)
		})
		for _, block := range []int8{validBlock, invalidBlock} {
			addStep(member.accepted[height] == 0 && m.acceptsMajority(s, &member, height, block), func(storer *storingMember) {
				storer.storedHeights, storer.accepted[height] = member.storedHeights|bit, block
			})
		}
		isDurable := member.durableHeights == member.storedHeights ||
			(m.mutation == withoutDurableBlock && int(member.executedCount) <= height)
		addStep(member.voted[height] == 0 && isDurable && !hasBit(m.byzantine[getEpochOfHeight(height)], int8(index)),
			func(voter *storingMember) { voter.voted[height] = member.accepted[height] })
	}
	return next
}

func (m *majorityModel) findViolation(s *majorityState) string {
	for height := range majorityHeightCount {
		if m.isCertified(s, height, invalidBlock) {
			return "an invalid block is certified"
		}
		neededHeights := uint8(1)<<(height+1) - 1
		for index := range s {
			if s[index].voted[height] != 0 && s[index].durableHeights&neededHeights != neededHeights {
				return "a signer lacks a durable block"
			}
		}
	}
	return ""
}

// searchExhaustively returns the first violation, and whether a member that has executed nothing can sign in the second epoch.
func (m *majorityModel) searchExhaustively() (violation string, hasTrailingSigner bool) {
	visited, queue := map[majorityState]bool{{}: true}, []majorityState{{}}
	for ; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if violation := m.findViolation(&current); violation != "" {
			return violation, hasTrailingSigner
		}
		for index, member := range current {
			if hasBit(m.byzantine[0]&m.byzantine[1], int8(index)) {
				continue
			}
			const last = majorityHeightCount - 1
			hasTrailingSigner = hasTrailingSigner || (member.voted[last] != 0 && member.accepted[last] != 0 && member.executedCount == 0)
			for _, changed := range m.listSteps(&current, index) {
				next := current
				if next[index] = changed; !visited[next] {
					visited[next], queue = true, append(queue, next)
				}
			}
		}
	}
	return "", hasTrailingSigner
}

// newRetiringModel returns a model in which A is Byzantine, and the key of B leaks once it has left the committee.
func newRetiringModel(mutation majorityMutation) *majorityModel {
	return &majorityModel{
		stakes:    [2][majorityMemberCount]int{{31, 23, 23, 23}, {31, 0, 35, 34}},
		byzantine: [2]validatorSet{setA, setA | setB}, mutation: mutation,
	}
}

func TestVotesAfterAMajorityCertifyOnlyValidAndDurableBlocks(t *testing.T) {
	t.Parallel()
	violation, hasTrailingSigner := newRetiringModel(withAllMajorityRules).searchExhaustively()
	assert.Empty(t, violation)
	assert.True(t, hasTrailingSigner)
}

func TestEveryRuleOfVotesAfterAMajorityIsNeeded(t *testing.T) {
	for mutation, expected := range map[majorityMutation]string{
		withQuarterAsMajority:  "an invalid block is certified",
		withCommitteeOfTip:     "an invalid block is certified",
		withUnprovedCommittee:  "an invalid block is certified",
		withoutDurableBlock:    "a signer lacks a durable block",
		withoutStoredAncestors: "a signer lacks a durable block",
	} {
		t.Run(fmt.Sprint(mutation), func(t *testing.T) {
			t.Parallel()
			violation, _ := newRetiringModel(mutation).searchExhaustively()
			assert.Equal(t, expected, violation)
		})
	}
}

// This is the price of those votes, and outside the fault model.
func TestByzantineMajorityCanCertifyAnInvalidBlock(t *testing.T) {
	for mutation, expected := range map[majorityMutation]string{
		withAllMajorityRules: "an invalid block is certified", withoutMajorityVotes: "",
	} {
		m := newRetiringModel(mutation)
		m.byzantine[0] = setA | setB
		violation, _ := m.searchExhaustively()
		assert.Equal(t, expected, violation)
	}
}
