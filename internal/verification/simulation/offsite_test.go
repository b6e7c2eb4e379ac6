package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/offsite"
)

func startOffsiteWorld(t *testing.T, offsiteWait time.Duration) *shard {
	t.Helper()
	p := drawPlan(3)
	p.offsiteWait = offsiteWait
	return startQuietPlan(t, p, 24*time.Hour, 2)
}

// An on-site gateway without the later blocks responds, and the off-site one and the other shard are silent.
func TestRollbackWaitsForASlowOffsiteGateway(t *testing.T) {
	const witnessOutage = 4 * time.Second
	s := startOffsiteWorld(t, offsite.DefaultMaxWait)
	s.rollBackAfter(1500 * time.Millisecond)
	s.startEmptyGateway()
	s.cutOffHost(s.gateways[0], witnessOutage)
	s.injectIsolation(witnessOutage)
	s.RunFor(witnessOutage - time.Second/2)
	require.Contains(t, s.validators[0].describeConditions(), "--offsite-gateway-lost")
	s.requireNoVotes(t, 2*witnessOutage)
	require.Nil(t, s.violation)
	require.Contains(t, s.validators[0].listConditionCodes(), health.CodeVoteLogsLost)
	require.NotContains(t, s.validators[0].listConditionCodes(), health.CodeFork)
}

func TestStoppedShardNeedsAQuorumThatGivesUpTheOffsiteGateway(t *testing.T) {
	s := startOffsiteWorld(t, offsite.DefaultMaxWait)
	onsite := s.createHost(s.generateKey(), nil)
	onsite.installSigner(true)
	s.gateways = append(s.gateways, onsite)
	onsite.startProcess()
	s.gateways[0].killProcess()
	s.RunFor(5 * time.Second)
	require.Contains(t, s.validators[0].listConditionCodes(), health.CodeOffsiteGatewayBehind)
	for overrideCount, isResumed := range []bool{false, false, false, true} {
		for index, h := range s.validators {
			h.isOffsiteGatewayLost = index < overrideCount
			h.cutPower(time.Millisecond)
		}
		height := len(s.history)
		s.RunFor(certificationLimit)
		require.Equal(t, isResumed, len(s.history) > height+1, "%d of 4 validators have the flag", overrideCount)
	}
}

// The off-site gateway loses messages, so its feed is slower than the links between the shards.
func TestOtherShardsAcceptOnlyBlocksThatAreOffsite(t *testing.T) {
	s := startOffsiteWorld(t, time.Minute)
	other, credited := s.shards[1], uint64(0)
	for range 100 {
		s.cutOffHost(s.gateways[0], 20*time.Millisecond)
		for range 10 {
			s.RunFor(10 * time.Millisecond)
			durable := s.gateways[0].process.replica.Chain().GetCommitted().Channels[other.id].Outbox.Size
			for _, h := range other.validators {
				credited = h.process.replica.Chain().State().Head().Channels[s.id].Inbox.Size
				require.LessOrEqual(t, credited, durable)
			}
		}
	}
	require.Nil(t, s.violation)
	require.Positive(t, credited)
}

func TestCreditsContinueWithoutTheOffsiteGateway(t *testing.T) {
	s := startOffsiteWorld(t, offsite.DefaultMaxWait)
	source, other := s.validators[0], s.shards[1]
	isBypassed := func() bool { return source.process.replica.GetStatus(source.getTime()).IsOffsiteBypassed }
	require.False(t, isBypassed())
	s.disconnectHosts(s.gateways[0])
	s.RunFor(200 * time.Millisecond)
	debited := source.process.replica.Chain().GetCommitted().Channels[other.id].Outbox.Size
	s.RunFor(offsite.DefaultMaxWait + 500*time.Millisecond)
	require.GreaterOrEqual(t, other.validators[0].process.replica.Chain().GetCommitted().Channels[s.id].Inbox.Size, debited)
	s.RunFor(2 * time.Second)
	require.True(t, isBypassed())
}

func TestSlicesWaitAgainOnceTheOffsiteGatewayIsBack(t *testing.T) {
	s := startOffsiteWorld(t, offsite.DefaultMaxWait)
	s.cutOffHost(s.gateways[0], 5*time.Second)
	s.RunFor(9 * time.Second)
	for _, h := range s.validators {
		require.False(t, h.process.replica.GetStatus(h.getTime()).IsOffsiteBypassed)
		require.Empty(t, h.listConditionCodes())
	}
}

func TestMovedCommitteeWaitsForNoOtherShard(t *testing.T) {
	s := startOffsiteWorld(t, offsite.DefaultMaxWait)
	s.injectIsolation(disasterPeriod)
	for _, h := range s.validators {
		h.disk.copiedAt = s.Now()
		h.restartProcess(time.Millisecond)
	}
	height := len(s.history)
	require.True(t, s.RunUntil(certificationLimit, func() bool { return len(s.history) > height+1 }))
	require.Nil(t, s.violation)
}
