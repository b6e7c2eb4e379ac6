package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/protocol"
)

var fixtureHealth = health.Summary{
	Conditions: []health.Condition{
		health.CodeWriteFailed.NewCondition("/var/lib/nalora is full"), health.CodeQuorumLost.NewCondition("it lacks beta"),
	},
	Members: []health.Member{
		{Name: "alpha", Stake: 10, State: health.MemberVoting}, {Name: "beta", Stake: 30, State: health.MemberUnreachable},
	},
	OnlineStake: 10, TotalStake: 40,
}

func TestStatusListsMembersOnRequestAndOmitsLocalDetails(t *testing.T) {
	f := newFixture(t)
	status, err := f.GetStatus(f.ctx, &api.GetStatusRequest{IncludeMembers: true})
	require.NoError(t, err)
	require.Equal(t, []uint64{10, 40}, []uint64{status.GetOnlineStake(), status.GetTotalStake()})
	require.Equal(t, []string{"beta", "unreachable"}, []string{status.GetMembers()[1].GetName(), status.GetMembers()[1].GetState()})
	require.Equal(t, "write_failed", status.GetConditions()[0].GetCode())
	require.NotContains(t, status.GetConditions()[0].GetMessage(), "/var/lib")
	require.Contains(t, status.GetConditions()[1].GetMessage(), "it lacks beta")

	status, err = f.GetStatus(f.ctx, &api.GetStatusRequest{})
	require.NoError(t, err)
	require.Empty(t, status.GetMembers())
}

func TestInstanceIDDistinguishesGateways(t *testing.T) {
	fetchID := func(f *fixture) string {
		status, err := f.GetStatus(f.ctx, &api.GetStatusRequest{})
		require.NoError(t, err)
		return status.GetInstanceId()
	}
	f := newFixture(t)
	instanceID := fetchID(f)
	f.commitTransactions()
	require.Equal(t, instanceID, fetchID(f))
	require.NotEqual(t, instanceID, fetchID(newFixture(t)))
}

func TestTransactionRateIsThatOfTheShard(t *testing.T) {
	// The shard has certified one block of 100 transactions in each of 60 seconds.
	type timing struct{ blockTime, arrival time.Duration }
	start := time.Unix(1_000_000, 0)
	for name, test := range map[string]struct {
		blocksPerView int
		getTiming     func(elapsed time.Duration) timing
	}{
		"current":                {1, func(elapsed time.Duration) timing { return timing{elapsed, elapsed} }},
		"catch-up":               {1, func(elapsed time.Duration) timing { return timing{elapsed, time.Minute} }},
		"catch-up in one commit": {60, func(elapsed time.Duration) timing { return timing{elapsed, elapsed} }},
		"gateway clock ahead":    {1, func(elapsed time.Duration) timing { return timing{elapsed - time.Hour, elapsed} }},
		"block time ahead":       {1, func(elapsed time.Duration) timing { return timing{time.Hour + elapsed/1e6, elapsed} }},
	} {
		var views []*follower.View
		for height := 0; height <= 60; height += test.blocksPerView {
			times := test.getTiming(time.Duration(height) * time.Second)
			header := protocol.Header{Height: uint64(height), Time: protocol.NewTimestamp(start.Add(times.blockTime))}
			views = append(views, &follower.View{
				Tip: &protocol.CertifiedHeader{Header: header}, ArrivedAt: start.Add(times.arrival),
				TransactionCount: 100 * test.blocksPerView,
			})
		}
		require.InDelta(t, 100, computeTransactionRate(views, start.Add(time.Minute)), 0.01, name)
		require.InDelta(t, 50, computeTransactionRate(views, start.Add(65*time.Second)), 0.01, "%s, 5 s into a stall", name)
		require.Zero(t, computeTransactionRate(views, start.Add(70*time.Second)), name)
	}
}
