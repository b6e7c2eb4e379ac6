package service

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/protocol/codec"
)

// WatchHeaders implements api.GatewayServiceHandler.
func (s *Service) WatchHeaders(
	ctx context.Context, request *api.WatchHeadersRequest, stream *connect.ServerStream[api.WatchHeadersResponse],
) error {
	const headersPerMessage = 64
	sentHeight := request.GetAfterHeight()
	if sentHeight == 0 {
		sentHeight = s.config.Follower.GetView().Tip.Header.Height - 1
	}
	for ctx.Err() == nil {
		waitCtx, cancel := context.WithTimeout(ctx, api.HeartbeatInterval)
		s.config.Follower.WaitForView(waitCtx, func(view *follower.View) bool { return view.Tip.Header.Height > sentHeight })
		cancel()
		views := s.config.Follower.ListViews(sentHeight)
		views = views[:min(len(views), headersPerMessage)]
		if err := chargeMessage(ctx, len(views)); err != nil {
			return err
		}
		response := &api.WatchHeadersResponse{}
		for _, view := range views {
			sentHeight = view.Tip.Header.Height
			response.Headers = append(response.Headers, &api.HeaderArrival{
				CertifiedHeader:  codec.Encode(view.Tip),
				Header:           summarizeHeader(&view.Tip.Header),
				ArrivedUs:        view.ArrivedAt.UnixMicro(),
				TransactionCount: uint64(view.TransactionCount),
				CreditCount:      uint64(view.CreditCount),
				Channels:         summarizeChannels(view.Version),
			})
		}
		if err := httplimit.ChargeResponse(ctx, proto.Size(response)); err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// GetPeerCommittee implements api.GatewayServiceHandler.
func (s *Service) GetPeerCommittee(_ context.Context, request *api.GetPeerCommitteeRequest) (*api.GetPeerCommitteeResponse, error) {
	peerShard, err := s.scope.ParsePeerShard("peer_shard", request.GetPeerShard())
	if err != nil {
		return nil, err
	}
	return &api.GetPeerCommitteeResponse{PeerCommitteeProof: codec.Encode(s.config.Follower.GetView().ProvePeerCommittee(peerShard))}, nil
}
