package service

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// WatchCredits implements api.GatewayServiceHandler.
func (s *Service) WatchCredits(
	ctx context.Context, request *api.WatchCreditsRequest, stream *connect.ServerStream[api.WatchCreditsResponse],
) error {
	credits, err := s.parseCredits(request.GetCredits())
	if err != nil {
		return err
	}
	reply := s.newCreditStream(ctx, credits, func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
		return stream.Send(&api.WatchCreditsResponse{Refusals: refusals, Results: results})
	})
	return s.streamCredits(ctx, reply, credits, newHeartbeatStreamer(streamLifetime, request.GetSkipArchive()))
}

func (s *Service) newCreditStream(ctx context.Context, credits []subscription.Credit, sendMessage messageSender) *replyStream {
	reply := s.newReplyStream(len(credits), func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
		if err := chargeMessage(ctx, len(results)); err != nil {
			return err
		}
		return sendMessage(refusals, results)
	})
	reply.needsExamination = func(err error) bool { return errors.Is(err, subscription.ErrAlreadyCredited) }
	reply.examine = func(ctx context.Context, outcomes []subscription.Outcome) error {
		return s.findCredits(ctx, reply, credits, outcomes)
	}
	return reply
}

func (s *Service) streamCredits(ctx context.Context, reply *replyStream, credits []subscription.Credit, streamer outcomeStreamer) error {
	if err := s.checkFollowing(); err != nil {
		return err
	}
	source, stop := s.config.Follower.WatchCredits(credits)
	defer stop()
	return streamer(ctx, reply, source)
}

func (s *Service) parseCredits(queries []*api.CreditQuery) ([]subscription.Credit, error) {
	if err := checkElementCount("credits", len(queries)); err != nil {
		return nil, err
	}
	credits := make([]subscription.Credit, len(queries))
	for index, query := range queries {
		source, err := s.parsePeerShard("source_shard", query.GetSourceShard())
		if err != nil {
			return nil, err
		}
		if length := len(query.GetTransactionId()); length != len(protocol.Hash{}) {
			return nil, fmt.Errorf("%w: credits[%d].transaction_id has %d bytes, expected %d",
				errMalformed, index, length, len(protocol.Hash{}))
		}
		credits[index] = subscription.Credit{
			Source:        source,
			OutboxIndex:   query.GetOutboxIndex(),
			TransactionID: protocol.Hash(query.GetTransactionId()),
		}
	}
	return credits, nil
}

// findCredits resolves the elements of outcomes, whose channel entries were credited before the request.
func (s *Service) findCredits(
	ctx context.Context, reply *replyStream, credits []subscription.Credit, outcomes []subscription.Outcome,
) error {
	elements, height := make([]elementLookup, len(outcomes)), s.config.Follower.GetView().Tip.Header.Height
	for position, outcome := range outcomes {
		credit := &credits[outcome.Index]
		checkResult := func(receipt *protocol.Receipt, err error) error {
			if err == nil && (receipt.Counterparty.Shard != credit.Source || receipt.OutboxIndex != credit.OutboxIndex ||
				!receiptstore.IsRemoteCredit(receipt)) {
				return subscription.ErrOtherTransfer
			}
			return err
		}
		elements[position] = elementLookup{outcome.Index, height, receiptQuery{id: credit.TransactionID}, checkResult}
	}
	return reply.resolveLocally(ctx, elements, reply.refuseOrQueue)
}
