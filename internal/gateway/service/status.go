package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	statusLifetime   = 100 * time.Millisecond // Of a cached status, while no newer header arrives.
	statisticsPeriod = 10 * time.Second
	signerPeriod     = 3 * time.Second // A member that signed within it counts as online.
)

// statusCache makes a flood of status polls cost no more than encoding the response.
type statusCache struct {
	mutex    sync.Mutex
	view     *follower.View
	builtAt  time.Time
	response *api.GetStatusResponse
}

// GetStatus implements api.GatewayServiceHandler. The gateway must have caught up. The result is shared and must not be modified.
func (s *Service) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	s.status.mutex.Lock()
	defer s.status.mutex.Unlock()
	if now, view := time.Now(), s.config.Follower.GetView(); view != s.status.view || now.Sub(s.status.builtAt) > statusLifetime {
		s.status.view = view
		s.status.builtAt = now
		s.status.response = s.buildStatus(now, view)
	}
	return s.status.response, nil
}

func (s *Service) buildStatus(now time.Time, view *follower.View) *api.GetStatusResponse {
	document := &view.Version.Committee.Document
	views := s.config.Follower.ListViews(0)
	status := &api.GetStatusResponse{
		NetworkId: s.network.String(), NetworkName: s.config.Genesis.Name, ShardCount: uint32(len(s.config.Genesis.Shards)),
		Header: summarizeHeader(&view.Tip.Header), CertifiedHeader: codec.Encode(view.Tip), NowUs: now.UnixMicro(),
		EpochEndsAtUs: int64(document.EndsAt), Fee: view.Version.Registry.Parameters.Fee, Channels: summarizeChannels(view.Version),
		MemberCount: uint32(len(document.Members)), TotalStake: document.SumStake(),
		OnlineStake:           s.sumOnlineStake(view.Version.Committee, selectViewsSince(views, now.Add(-signerPeriod))),
		Currency:              summarizeCurrency(view.Version.GetTariff().Currency),
		TransactionsPerSecond: computeTransactionRate(views, now),
		PoolSize:              uint64(s.config.Follower.GetPoolStats().Size),
		HistoryComplete:       s.config.Archive.FindMissingHeight(1) > view.Tip.Header.Height,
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

func (s *Service) sumOnlineStake(committee *protocol.Committee, recentViews []*follower.View) (stake uint64) {
	for index, member := range committee.Document.Members {
		isSignedByMember := func(view *follower.View) bool {
			return view.Tip.Header.Epoch == committee.Document.Epoch && view.Tip.Certificate.HasSigner(index)
		}
		if s.config.IsConnected(committee.Directory.NodeKeys[index]) || slices.ContainsFunc(recentViews, isSignedByMember) {
			stake += member.Stake
		}
	}
	return stake
}
