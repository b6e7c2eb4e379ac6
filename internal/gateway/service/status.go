package service

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/protocol/codec"
)

const statusLifetime = 100 * time.Millisecond // Of a cached status, while no newer header arrives.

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
		Upgrade:               convertUpgrade(&summary.Upgrade),
		Currency:              summarizeCurrency(view.Version.GetTariff().Currency),
		TransactionsPerSecond: computeTransactionRate(views, now),
		InstanceId:            s.instanceID,
		PoolSize:              uint64(s.config.Follower.GetPoolStats().Size),
		HistoryComplete:       s.config.Receipts.FindUnavailableHeight() > view.Tip.Header.Height,
		LatencyP50Ms:          s.config.Follower.ComputeLatencyQuantile(now, 0.5).Seconds() * 1000,
		LatencyP99Ms:          s.config.Follower.ComputeLatencyQuantile(now, 0.99).Seconds() * 1000,
	}
	return status
}

// computeTransactionRate returns the shard's transactions per second in the follower.StatisticsPeriod before now.
func computeTransactionRate(views []*follower.View, now time.Time) float64 {
	newest := views[len(views)-1]
	// Arrival times understate a block's age while the gateway catches up, and block times while they wait for the clocks.
	computeAge := func(view *follower.View) time.Duration {
		return max(now.Sub(view.ArrivedAt), now.Sub(newest.ArrivedAt)+newest.Tip.Header.Time.Time().Sub(view.Tip.Header.Time.Time()))
	}
	period := min(follower.StatisticsPeriod, max(time.Second, computeAge(views[0])))
	transactionCount := 0.0
	for index := len(views) - 1; index > 0 && computeAge(views[index]) < period; index-- {
		view, previous, share := views[index], views[index-1], 1.0
		if computeAge(previous) > period && view.Tip.Header.Height > previous.Tip.Header.Height+1 {
			// The view's blocks span the start of the period.
			share = float64(period-computeAge(view)) / float64(computeAge(previous)-computeAge(view))
		}
		transactionCount += share * float64(view.TransactionCount)
	}
	return transactionCount / period.Seconds()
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

func convertUpgrade(upgrade *health.Upgrade) *api.UpgradeStatus {
	return &api.UpgradeStatus{
		Release: upgrade.Release, SupportedVersion: upgrade.SupportedVersion, ActiveVersion: upgrade.ActiveVersion,
		TargetVersion: upgrade.TargetVersion, SupportingStake: upgrade.SupportingStake, AnnouncedStake: upgrade.AnnouncedStake,
		WaitsFor: string(upgrade.WaitsFor),
	}
}
