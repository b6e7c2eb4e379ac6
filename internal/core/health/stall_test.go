package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

func (s *testShard) hasStatementOf(member *testNode) bool {
	return s.gateway.records[member.id].report.StallSignature != nil
}

// requireSigners requires both gateways to have a valid proof of the members at expected, or no proof if there are none.
func (s *testShard) requireSigners(expected ...uint64) {
	s.t.Helper()
	for _, gateway := range []*testNode{s.gateway, s.follower} {
		var indexes []uint64
		if proof := gateway.getSummary().StallProof; proof != nil {
			remaining, err := proof.Verify(testNetworkID, &s.committee.Document, s.now)
			require.NoError(s.t, err)
			require.GreaterOrEqual(s.t, remaining, protocol.StallProofLifetime-reportTimeout)
			for _, signed := range proof.Signatures {
				indexes = append(indexes, signed.MemberIndex)
			}
		}
		require.Equal(s.t, expected, indexes)
	}
}

// newStalledShard returns a shard whose member with 39% of the stake has been paused for 6 s.
func newStalledShard(t *testing.T) *testShard {
	s := newTestShard(t)
	for index, stake := range []uint64{19, 20, 22, 39} {
		s.committee.Document.Members[index].Stake = stake
	}
	s.requireSigners()
	s.members[3].isPaused, s.members[0].isNotVoting = true, true // certifyBlock counts members, not stake.
	s.advanceTime(6 * time.Second)
	return s
}

func TestGatewaysProveAStallWithTheFewestStatementsUntilTheNextBlock(t *testing.T) {
	s := newStalledShard(t)
	for range 100 {
		s.requireSigners(1, 2)
		s.advanceTime(3 * stepDuration)
	}
	s.members[3].isPaused = false
	s.certifyBlock()
	s.requireSigners()
}

func TestStallProofOmitsUnusableStatements(t *testing.T) {
	for name, injectFault := range map[string]func(*testNode){
		"forged":       func(n *testNode) { n.consensusKey = protocol.NewPrivateKey([32]byte{99}) },
		"missing key":  func(n *testNode) { n.consensusKey = nil },
		"stale":        func(n *testNode) { n.isPaused = true },
		"future-dated": func(n *testNode) { n.clockOffset = time.Minute },
		"other height": func(n *testNode) { n.tip.Height++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStalledShard(t)
			injectFault(s.members[2])
			s.advanceTime(6 * time.Second)
			s.requireSigners(0, 1)
		})
	}
}

func TestGatewayThatIsBehindProvesNoStall(t *testing.T) {
	s := newStalledShard(t)
	s.gateway.tip.Height--
	require.Nil(t, s.gateway.getSummary().StallProof)
}

func TestMemberWithoutEvidenceSignsNoStallStatement(t *testing.T) {
	// limitReports leaves the first member without blocks, and with the reports of reporterCount other members.
	limitReports := func(s *testShard, reporterCount int) {
		s.members[0].isStuck = true
		for _, member := range s.members[1+reporterCount:] {
			member.local.Recipients = []peer.ID{s.gateway.id}
		}
	}
	for name, injectFault := range map[string]func(*testShard){
		"cut off":                  func(s *testShard) { limitReports(s, 0) },
		"cut off with a third":     func(s *testShard) { limitReports(s, 0); s.committee.Document.Members[0].Stake = 15 },
		"behind its only peer":     func(s *testShard) { limitReports(s, 1) },
		"behind":                   func(s *testShard) { limitReports(s, 3) },
		"a quorum is able to vote": func(s *testShard) { s.members[1].isNotVoting, s.members[2].isNotVoting = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			injectFault(s)
			for range 150 {
				s.advanceTime(stepDuration)
				require.False(t, s.hasStatementOf(s.members[0]))
			}
		})
	}
}

func TestStatementsOfThePreviousEpochProveNoStall(t *testing.T) {
	s := newStalledShard(t)
	require.NotNil(t, s.gateway.buildStallProof(s.now))
	next := *s.committee
	next.Document.Epoch++
	s.gateway.setCommittee(&next)
	require.Nil(t, s.gateway.buildStallProof(s.now))
}
