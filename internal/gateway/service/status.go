package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	statusLifetime   = 100 * time.Millisecond // Of a cached status, while no newer header arrives.
	statisticsPeriod = 10 * time.Second
)

// statusCache makes a flood of status polls cost no more than encoding the response.
type statusCache struct {
	mutex    sync.Mutex
	view     *follower.View
	summary  *health.Summary
	builtAt  time.Time
	response *api.GetStatusResponse
	// responseWithMembers is built on the first request for it.
	responseWithMembers *api.GetStatusResponse
}

// GetStatus implements api.GatewayServiceHandler. The gateway must have caught up. The result is shared and must not be modified.
func (s *Service) GetStatus(_ context.Context, request *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	s.status.mutex.Lock()
	defer s.status.mutex.Unlock()
	now, view, summary := time.Now(), s.config.Follower.GetView(), s.config.GetHealth()
	if view != s.status.view || summary != s.status.summary || now.Sub(s.status.builtAt) > statusLifetime {
		s.status.view, s.status.summary = view, summary
		s.status.builtAt = now
		s.status.response, s.status.responseWithMembers = s.buildStatus(now, view, summary), nil
	}
	if !request.GetIncludeMembers() {
		return s.status.response, nil
	}
	if s.status.responseWithMembers == nil {
		s.status.responseWithMembers = proto.CloneOf(s.status.response)
		s.status.responseWithMembers.Members = convertMembers(summary.Members)
	}
	return s.status.responseWithMembers, nil
}

func (s *Service) buildStatus(now time.Time, view *follower.View, summary *health.Summary) *api.GetStatusResponse {
	document := &view.Version.Committee.Document
	views := s.config.Follower.ListViews(0)
	status := &api.GetStatusResponse{
		NetworkId: s.network.String(), NetworkName: s.config.Genesis.Name, ShardCount: uint32(len(s.config.Genesis.Shards)),
		Header: summarizeHeader(&view.Tip.Header), CertifiedHeader: codec.Encode(view.Tip), NowUs: now.UnixMicro(),
		EpochEndsAtUs: int64(document.EndsAt), Fee: view.Version.Registry.Parameters.Fee, Channels: summarizeChannels(view.Version),
		MemberCount: uint32(len(summary.Members)), TotalStake: summary.TotalStake, OnlineStake: summary.OnlineStake,
		Conditions:            convertConditions(summary.Conditions),
		Currency:              summarizeCurrency(view.Version.GetTariff().Currency),
		TransactionsPerSecond: computeTransactionRate(views, now),
		PoolSize:              uint64(s.config.Follower.GetPoolStats().Size),
		HistoryComplete:       s.config.Archive.FindUnavailableHeight() > view.Tip.Header.Height,
	}
	if latencies := s.config.Follower.ListLatencies(now.Add(-statisticsPeriod)); len(latencies) > 0 {
		status.LatencyP50Ms = latencies[len(latencies)/2].Seconds() * 1000
		status.LatencyP99Ms = latencies[len(latencies)*99/100].Seconds() * 1000
	}
	return status
}

func selectViewsSince(views []*follower.View, since time.Time) []*follower.View {
	first, _ := slices.BinarySearchFunc(views, since, func(view *follower.View, since time.Time) int {
		return view.ArrivedAt.Compare(since)
	})
	return views[first:]
}

func computeTransactionRate(views []*follower.View, now time.Time) float64 {
	period := min(statisticsPeriod, max(time.Second, now.Sub(views[0].ArrivedAt)))
	transactionCount := 0
	for _, view := range selectViewsSince(views, now.Add(-period)) {
		transactionCount += view.TransactionCount
	}
	return float64(transactionCount) / period.Seconds()
}

func convertConditions(conditions []health.Condition) (converted []*api.Condition) {
	for _, condition := range conditions {
		if condition.Severity != health.SeverityStall { // The details of a node's own conditions can name its files.
			condition = condition.Code.GetDefinition()
		}
		converted = append(converted, &api.Condition{
			Code: string(condition.Code), Severity: string(condition.Severity), Message: condition.Message, NextStep: condition.NextStep,
		})
	}
	return converted
}

func convertMembers(members []health.Member) (converted []*api.MemberStatus) {
	for _, member := range members {
		converted = append(converted, &api.MemberStatus{
			NodeKey: member.NodeKey.String(), Name: member.Name, Stake: member.Stake, State: string(member.State), Height: member.Height,
			Release: member.Release, ProtocolVersion: member.ProtocolVersion, ClockOffsetSeconds: member.ClockOffsetSeconds,
			Conditions: convertConditions(member.Conditions),
		})
	}
	return converted
}
