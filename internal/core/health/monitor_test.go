package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const stepDuration = 100 * time.Millisecond

var testNetworkID = protocol.NetworkID{1}

// testNode is a monitor with a scripted validator or gateway.
type testNode struct {
	*Monitor
	shard        *testShard
	id           peer.ID
	consensusKey *protocol.PrivateKey
	clockOffset  time.Duration
	local        Local
	isPaused     bool
	isIsolated   bool // It sends and receives nothing.
	isStuck      bool // It commits no block.
	isNotVoting  bool
}

// testShard is an idle shard of four members with equal stakes, a first-tier gateway and a second-tier gateway.
type testShard struct {
	t                 *testing.T
	now               time.Time
	committee         *protocol.Committee
	nodes, members    []*testNode
	gateway, follower *testNode
	height            uint64
	blockInterval     time.Duration // Of block times.
	blockTime         time.Time
}

func newTestShard(t *testing.T) *testShard {
	s := &testShard{t: t, now: time.Unix(1_800_000_000, 0), committee: &protocol.Committee{}}
	for index := range 6 {
		s.nodes = append(s.nodes, &testNode{shard: s, id: peer.ID{byte(index + 1)}, local: Local{Committee: s.committee}})
	}
	s.members, s.gateway, s.follower = s.nodes[:4], s.nodes[4], s.nodes[5]
	for _, member := range s.members {
		member.consensusKey = protocol.NewPrivateKey(member.id)
		s.committee.Document.Members = append(s.committee.Document.Members,
			protocol.Member{ConsensusKey: member.consensusKey.PublicKey(), Stake: 10})
		s.committee.Directory.NodeKeys = append(s.committee.Directory.NodeKeys, member.id)
		for _, other := range s.nodes[:5] {
			if other != member {
				member.local.Recipients = append(member.local.Recipients, other.id)
			}
		}
	}
	s.gateway.local.Recipients = []peer.ID{s.follower.id}
	for _, node := range s.nodes {
		node.restart()
	}
	s.advanceTime(7 * time.Second)
	return s
}

func (n *testNode) restart() {
	config := Config{
		Self: n.id, Name: fmt.Sprintf("node-%d", n.id[0]-1), Release: "v2", IsRelay: n.id[0] > 4, Network: n,
		GetLocal: func(time.Time) Local { return n.local }, GetAddress: func(peer.ID) string { return "host:7400" },
		Publish: func(time.Time, *Summary) {}, NetworkID: testNetworkID,
	}
	if !config.IsRelay {
		config.GetConsensusKey = func(*protocol.StakeDocument) *protocol.PrivateKey { return n.consensusKey }
	}
	if n == n.shard.follower {
		config.Upstreams = []peer.ID{n.shard.gateway.id}
	}
	n.Monitor, n.local.Vote = NewMonitor(config, nil), Position{}
}

func (n *testNode) getTime() time.Time { return n.shard.now.Add(n.clockOffset) }

func (n *testNode) isConnected() bool { return !n.isPaused && !n.isIsolated }

func (n *testNode) Send(to peer.ID, topic peer.Topic, payload []byte) {
	if recipient := n.shard.nodes[to[0]-1]; n.isConnected() && recipient.isConnected() {
		require.NoError(n.shard.t, recipient.Handle(recipient.getTime(), n.id, topic, payload))
	}
}

func (n *testNode) getSummary() *Summary { return n.GetSummary(n.getTime()) }

func (n *testNode) listCodes() (codes []Code) {
	for _, condition := range n.getSummary().Conditions {
		codes = append(codes, condition.Code)
	}
	return codes
}

func (n *testNode) canPause() bool { return n.getSummary().CanPause(n.id, Position{}) }

func (s *testShard) advanceTime(duration time.Duration) {
	for range duration / stepDuration {
		if s.now = s.now.Add(stepDuration); s.now.Nanosecond() == 0 {
			s.certifyBlock()
		}
		for _, node := range s.nodes {
			if !node.isPaused {
				node.Tick(node.getTime())
			}
		}
	}
}

// certifyBlock finalizes a block if a quorum votes. Its certificate holds the last three connected members, since
// finalize votes need no execution.
func (s *testShard) certifyBlock() {
	voters := slices.DeleteFunc(slices.Clone(s.members), func(member *testNode) bool {
		return !member.isConnected() || member.isNotVoting || member.isStuck || member.clockOffset < -protocol.MaxClockDrift
	})
	if len(voters) < 3 {
		return
	}
	s.height++
	if s.blockTime = s.blockTime.Add(s.blockInterval); s.blockInterval == 0 {
		s.blockTime = s.now
	}
	tip := &protocol.CertifiedHeader{Header: protocol.Header{Height: s.height, Time: protocol.NewTimestamp(s.blockTime)}}
	tip.Certificate.Vote.View, tip.Certificate.Signers = s.height, []byte{0}
	signerCount := 0
	for index, member := range slices.Backward(s.members) {
		if member.isConnected() && signerCount < 3 {
			tip.Certificate.Signers[0] |= 1 << index
			signerCount++
		}
	}
	for _, voter := range voters {
		voter.local.Vote = Position{View: s.height}
	}
	for _, node := range s.nodes {
		if node.isConnected() && !node.isStuck && (node != s.follower || s.gateway.isConnected()) {
			node.ObserveCommit(node.getTime(), tip)
		}
	}
}

// requireStates requires the first member and both gateways to see these states.
func (s *testShard) requireStates(expected ...MemberState) {
	s.t.Helper()
	for _, observer := range []*testNode{s.members[0], s.gateway, s.follower} {
		var states []MemberState
		for _, member := range observer.getSummary().Members {
			states = append(states, member.State)
		}
		require.Equal(s.t, expected, states, "seen by %s", observer.config.Name)
	}
}

func TestMemberThatIsInNoCertificateCountsByItsVotes(t *testing.T) {
	s := newTestShard(t)
	for range 100 {
		s.advanceTime(stepDuration)
		s.requireStates(MemberVoting, MemberVoting, MemberVoting, MemberVoting)
		for _, node := range s.nodes {
			require.Empty(t, node.listCodes())
			require.True(t, node.canPause())
		}
	}
	require.Equal(t, "node-2", s.follower.getSummary().Members[2].Name)
}

func TestMemberWithTwoProcessesVotesAndKeepsItsCondition(t *testing.T) {
	s := newTestShard(t)
	member, duplicate := s.members[3], []Condition{CodeDuplicateProcess.GetDefinition()}
	for _, reported := range [][]Condition{duplicate, nil, duplicate, nil} { // A peer is linked to one process at a time.
		member.local.Conditions = reported
		s.advanceTime(4 * time.Second)
		s.requireStates(MemberVoting, MemberVoting, MemberVoting, MemberVoting)
		require.Equal(t, duplicate, s.follower.getSummary().Members[3].Conditions)
	}
	s.advanceTime(duplicateWindow)
	require.Empty(t, s.follower.getSummary().Members[3].Conditions)

	s.members[0].local.Conditions = duplicate // It is in no certificate.
	s.advanceTime(4 * time.Second)
	s.requireStates(MemberNotVoting, MemberVoting, MemberVoting, MemberVoting)
}

func TestFailedMemberDoesNotCountAndOnlyItMayPause(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault   func(*testNode)
		expectedState MemberState
		expectedCodes []Code
	}{
		"paused":     {func(n *testNode) { n.isPaused = true }, MemberUnreachable, nil},
		"slow clock": {func(n *testNode) { n.clockOffset = -time.Minute; n.restart() }, MemberNotVoting, []Code{CodeClockBehind}},
		"no votes":   {func(n *testNode) { n.isNotVoting = true }, MemberNotVoting, []Code{CodeNotVoting}},
		"outdated release": {func(n *testNode) {
			n.isStuck, n.local.Conditions = true, []Condition{CodeWriteFailed.GetDefinition()}
		}, MemberNotVoting, []Code{CodeWriteFailed}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			failed := s.members[3]
			test.injectFault(failed)
			s.advanceTime(8 * time.Second)
			s.requireStates(MemberVoting, MemberVoting, MemberVoting, test.expectedState)
			require.EqualValues(t, 30, s.follower.getSummary().OnlineStake)
			require.False(t, s.members[2].canPause())
			if !failed.isPaused {
				require.Equal(t, test.expectedCodes, failed.listCodes())
				require.Error(t, failed.getSummary().CheckReadiness())
				require.True(t, failed.canPause())
				require.Equal(t, test.expectedCodes[0], s.follower.getSummary().Members[3].Conditions[0].Code)
			}
		})
	}
}

func TestVotesFromBeforeTheRequestPermitNoPause(t *testing.T) {
	s := newTestShard(t)
	s.members[3].isPaused = true
	minVote := Position{View: s.members[0].getSummary().Position.View + 1}
	require.True(t, s.members[0].canPause(), "the pause is not yet detected")
	for range 100 {
		require.False(t, s.members[0].getSummary().CanPause(s.members[0].id, minVote))
		s.advanceTime(stepDuration)
	}
	s.members[3].isPaused = false
	s.advanceTime(3 * time.Second)
	require.True(t, s.members[0].getSummary().CanPause(s.members[0].id, minVote))
}

func TestStallNamesItsCausesAndKeepsGatewaysReady(t *testing.T) {
	s := newTestShard(t)
	s.members[2].isPaused = true
	s.members[3].isNotVoting, s.members[3].local.Conditions = true, []Condition{CodeKeyMissing.GetDefinition()}
	for range 300 {
		s.advanceTime(stepDuration)
		require.NoError(t, s.gateway.getSummary().CheckReadiness())
		require.NoError(t, s.follower.getSummary().CheckReadiness())
		require.NoError(t, s.members[0].getSummary().CheckReadiness())
	}
	s.requireStates(MemberVoting, MemberVoting, MemberUnreachable, MemberNotVoting)
	require.Equal(t, []Code{CodeQuorumLost}, s.follower.listCodes())
	require.Contains(t, s.follower.getSummary().Conditions[0].Message, "node-2 (unreachable), node-3 (key_missing)")
	require.False(t, s.members[0].canPause())
	require.True(t, s.members[3].canPause())

	s.members[2].isPaused = false
	for range 100 {
		s.advanceTime(stepDuration)
		require.NoError(t, s.gateway.getSummary().CheckReadiness(), "the jump of block time is no lag")
	}
	require.Empty(t, s.gateway.listCodes())
}

func TestStallNamesWhyAMemberCannotFinishItsRecovery(t *testing.T) {
	s := newTestShard(t)
	for index, cause := range []Code{CodeBlocksMissing, CodeVoteLogsLost} {
		member := s.members[index]
		member.isNotVoting = true
		member.local.Conditions = []Condition{CodeRestartPending.GetDefinition(), cause.GetDefinition(), CodeRecovering.GetDefinition()}
	}
	s.advanceTime(2 * stallTimeout)
	require.Contains(t, s.follower.getSummary().Conditions[0].Message, "it lacks node-0 (blocks_missing), node-1 (vote_logs_lost)")
}

func TestMemberCannotReportItsStateUnderTheNameOfAnother(t *testing.T) {
	s := newTestShard(t)
	s.members[0].config.Name = "node-2"
	for _, member := range s.members[:2] {
		member.isNotVoting, member.local.Conditions = true, []Condition{CodeRecovering.GetDefinition()}
	}
	s.advanceTime(2 * stallTimeout)
	summary := s.follower.getSummary()
	require.Contains(t, summary.Conditions[0].Message, fmt.Sprintf("it lacks node-2 %s (recovering), node-1 (recovering)", s.members[0].id))
	require.Equal(t, fmt.Sprint("node-2 ", s.members[2].id), summary.Members[2].Name)
}

func TestStallWithoutKnownCauseIsReportedWhateverTheBlockTime(t *testing.T) {
	s := newTestShard(t)
	s.blockInterval = 24 * time.Hour
	s.advanceTime(time.Second)
	s.members[2].isNotVoting, s.members[3].isNotVoting = true, true
	s.advanceTime(stallTimeout + time.Second)
	require.Equal(t, []Code{CodeStalled}, s.gateway.listCodes())
	require.False(t, s.members[0].canPause())
}

func TestGatewayThatIsCutOffIsNotReadyAndClaimsNoStall(t *testing.T) {
	s := newTestShard(t)
	s.gateway.isIsolated = true
	s.advanceTime(6 * time.Second)
	require.Equal(t, []Code{CodeCutOff}, s.gateway.listCodes())
	require.Equal(t, []Code{CodeCutOff}, s.follower.listCodes())
	s.gateway.isIsolated = false
	s.advanceTime(2 * time.Second)
	require.Empty(t, s.follower.listCodes())
}

func TestGatewayThatIsFarBehindIsNotReady(t *testing.T) {
	for _, blockInterval := range []time.Duration{0, time.Microsecond} {
		s := newTestShard(t)
		s.blockInterval, s.gateway.isStuck = blockInterval, true
		s.advanceTime(maxLag - 2*time.Second)
		require.Empty(t, s.gateway.listCodes())
		s.advanceTime(5 * time.Second)
		require.Equal(t, []Code{CodeBehind}, s.gateway.listCodes())
	}
}

func TestSlowMemberIsReportedOnlyIfOneFailureWouldNeedIt(t *testing.T) {
	s := newTestShard(t)
	s.members[3].isStuck = true
	s.advanceTime(voteWindow - time.Second)
	require.Empty(t, s.gateway.listCodes())
	s.advanceTime(4 * time.Second)
	require.Equal(t, []Code{CodeSlowMembers}, s.gateway.listCodes())
	summary := *s.gateway.getSummary()
	require.Contains(t, summary.Conditions[0].Message, "behind: node-3")

	summary.TotalStake = 29 // Two members are then a quorum.
	require.Empty(t, s.gateway.checkSlowMembers(s.now, &summary, s.gateway.tip))
}

func TestMemberThatDoesNotReportToAGatewayCountsByItsSignatures(t *testing.T) {
	s := newTestShard(t)
	s.members[3].local.Recipients = s.members[3].local.Recipients[:3]
	s.gateway.restart()
	s.advanceTime(6 * time.Second)
	s.requireStates(MemberVoting, MemberVoting, MemberVoting, MemberVoting)
	require.Equal(t, "host:7400", s.gateway.getSummary().Members[3].Name)
}

func TestClockOffsetIsMeasuredThroughGateways(t *testing.T) {
	s := newTestShard(t)
	s.members[1].clockOffset, s.gateway.clockOffset, s.follower.clockOffset = 2*time.Second, 30*time.Second, 500*time.Millisecond
	s.advanceTime(6 * time.Second)
	require.InDelta(t, 0.5, s.follower.getSummary().ClockOffsetSeconds, 0.001)
	require.InDelta(t, 2, s.follower.getSummary().Members[1].ClockOffsetSeconds, 0.001)
	for _, node := range []*testNode{s.members[1], s.gateway} {
		require.Equal(t, []Code{CodeClockOffset}, node.listCodes())
		require.NoError(t, node.getSummary().CheckReadiness())
		require.WithinDuration(t, s.members[0].getTime(), node.getSummary().GetCommitteeTime(node.getTime()), time.Millisecond)
	}
	require.Empty(t, s.members[0].listCodes())
}

func TestOneMemberCannotMakeANodeUnready(t *testing.T) {
	s := newTestShard(t)
	faulty := s.members[3]
	faulty.isStuck, faulty.clockOffset = true, time.Hour
	faulty.tip = Tip{Position: Position{Epoch: 9}, Height: 1 << 40, Time: protocol.NewTimestamp(faulty.getTime())}
	s.advanceTime(2 * maxLag)
	require.Empty(t, s.gateway.listCodes())
	require.Empty(t, s.members[0].listCodes())
}

func TestInvalidReportsAreRefused(t *testing.T) {
	s := newTestShard(t)
	sender := s.members[1].id
	for expected, invalid := range map[string]report{
		"expected only its own": {NodeKey: s.members[2].id, Name: "other", Release: "v2"},
		"not printable ASCII":   {NodeKey: sender, Name: "\x1b[2J", Release: "v2"},
	} {
		payload := codec.Encode(&message{Reports: []report{invalid}})
		require.ErrorContains(t, s.gateway.Handle(s.now, sender, peer.TopicHealth, payload), expected)
	}
	require.Error(t, s.gateway.Handle(s.now, sender, peer.TopicHealth, []byte("NHR")))
}

func TestChangeOfStateIsPublishedBeforeTheNextReportIsDue(t *testing.T) {
	s := newTestShard(t)
	var published *Summary
	s.follower.config.Publish = func(_ time.Time, summary *Summary) { published = summary }
	member := s.members[0]
	member.local.Conditions = []Condition{CodeRecovering.GetDefinition()}
	s.advanceTime(3*time.Second - stepDuration)
	require.Equal(t, MemberNotVoting, published.Members[0].State)
	member.local.Conditions = nil
	s.advanceTime(3 * stepDuration) // A block, and one step for each tier.
	require.Equal(t, MemberVoting, published.Members[0].State)
}

func TestClockIsNotJudgedByLessThanAQuorum(t *testing.T) {
	s := newTestShard(t)
	s.members[1].isPaused, s.members[2].isPaused, s.members[3].clockOffset = true, true, time.Hour
	s.advanceTime(maxLag)
	require.Equal(t, []Code{CodeQuorumLost}, s.members[0].listCodes())
	require.Zero(t, s.members[0].getSummary().GetCommitteeTime(s.members[0].getTime()))
}

func TestEarlierCertificateOfTheNewestBlockIsNoLag(t *testing.T) {
	s := newTestShard(t)
	s.members[2].isPaused, s.members[3].isPaused = true, true
	s.members[0].tip.Position.View++
	s.members[1].tip.Position.View++
	s.advanceTime(2 * maxLag)
	require.Equal(t, []Code{CodeQuorumLost}, s.gateway.listCodes())
}

func TestEndOfAStallIsPublishedWithItsFirstBlock(t *testing.T) {
	s := newTestShard(t)
	var published *Summary
	s.gateway.config.Publish = func(_ time.Time, summary *Summary) { published = summary }
	s.members[2].isNotVoting, s.members[3].isNotVoting = true, true
	s.advanceTime(2 * stallTimeout)
	require.True(t, HasSeverity(published.Conditions, SeverityStall))
	s.members[2].isNotVoting = false
	s.certifyBlock()
	require.Empty(t, published.Conditions)
	require.EqualValues(t, 40, published.OnlineStake, "the votes for the last block before the stall are still recent")
}

func TestValidatorThatCertifiesAloneIsNotCutOff(t *testing.T) {
	s := newTestShard(t)
	s.committee.Document.Members[0].Stake = 100
	dominant := s.members[0]
	for _, member := range s.members[1:] {
		member.isPaused = true
	}
	for range 20 {
		s.advanceTime(time.Second)
		s.height++
		tip := &protocol.CertifiedHeader{Header: protocol.Header{Height: s.height, Time: protocol.NewTimestamp(s.now)}}
		tip.Certificate.Vote.View, tip.Certificate.Signers = s.height, []byte{1}
		dominant.local.Vote = Position{View: s.height}
		dominant.ObserveCommit(s.now, tip)
	}
	require.NotContains(t, dominant.listCodes(), CodeCutOff)
}

func TestAttachedReportsReplaceTheRoutineOnesBetweenMembers(t *testing.T) {
	s := newTestShard(t)
	sender, recipient := s.members[0], s.members[1]
	sender.config.IsAttached = true
	s.advanceTime(2 * tickInterval)
	record := recipient.records[sender.id]
	for range 3 {
		reportedAt := record.reportedAt
		s.advanceTime(2*time.Second + 2*stepDuration)
		require.Equal(t, reportedAt, record.reportedAt)
		require.Less(t, s.now.Sub(s.gateway.records[sender.id].reportedAt), reportInterval+stepDuration)
		require.Empty(t, recipient.listCodes())
		sender.Send(recipient.id, peer.TopicHealth, sender.EncodeAttachment(s.now))
		require.Zero(t, record.clockSamples[len(record.clockSamples)-1], "the time for which it was held is no clock offset")
	}
	sender.local.Conditions = []Condition{CodeWriteFailed.NewCondition("disk")}
	s.advanceTime(tickInterval)
	require.True(t, record.report.IsBlocked, "a change does not wait for a consensus message")
	require.Nil(t, sender.EncodeAttachment(s.now))
}
