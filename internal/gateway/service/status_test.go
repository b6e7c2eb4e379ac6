package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/health"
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
