package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// streamLifetime ends a wait for results with apierror.ErrPending, so that no stream holds memory for ever.
	streamLifetime = time.Minute
	// submitOneTimeout is below the idle timeout of common HTTP clients and proxies.
	submitOneTimeout = 10 * time.Second
)

// Submit implements api.GatewayServiceHandler.
func (s *Service) Submit(ctx context.Context, request *api.SubmitRequest, stream *connect.ServerStream[api.SubmitResponse]) error {
	waiting, err := s.submitBatch(ctx, request.GetTransactions(), submission.Options{
		SkipsArchive: request.GetSkipArchive(),
		SendMessage: func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			return stream.Send(&api.SubmitResponse{Refusals: refusals, Results: results})
		},
	}, s.hasBacklog())
	if err != nil {
		return err
	}
	return streamOutcomes(ctx, waiting, streamLifetime, func() error { return stream.Send(&api.SubmitResponse{}) })
}

// SubmitOne implements api.GatewayServiceHandler.
func (s *Service) SubmitOne(ctx context.Context, request *api.SubmitOneRequest) (*api.SubmitOneResponse, error) {
	response := &api.SubmitOneResponse{}
	waiting, err := s.submissions.Submit(ctx, [][]byte{request.GetTransaction()}, submission.Options{
		SendMessage: func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			if len(refusals) > 0 {
				refusals[0].Indexes = nil
				return refusals[0].BuildError()
			}
			response.ReceiptProof = results[0].GetReceiptProof()
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	if err := streamOutcomes(ctx, waiting, submitOneTimeout, nil); err != nil {
		return nil, err
	}
	var transaction protocol.Transaction
	var proof protocol.ReceiptProof
	err = errors.Join(codec.Decode(request.GetTransaction(), &transaction), codec.Decode(response.GetReceiptProof(), &proof))
	if err != nil {
		return nil, err
	}
	response.Receipt = summarizeReceipt(&proof.Receipts[0])
	response.Result = string(lightclient.ClassifyReceipt(&transaction, &proof.Receipts[0]))
	return response, nil
}

// WatchCredits implements api.GatewayServiceHandler.
func (s *Service) WatchCredits(
	ctx context.Context, request *api.WatchCreditsRequest, stream *connect.ServerStream[api.WatchCreditsResponse],
) error {
	credits, err := s.parseCredits(request.GetCredits())
	if err != nil {
		return err
	}
	waiting, err := s.submissions.WatchCredits(credits, submission.Options{
		SkipsArchive: request.GetSkipArchive(),
		SendMessage: func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			if err := chargeMessage(ctx, len(results)); err != nil {
				return err
			}
			return stream.Send(&api.WatchCreditsResponse{Refusals: refusals, Results: results})
		},
	})
	if err != nil {
		return err
	}
	return streamOutcomes(ctx, waiting, streamLifetime, func() error { return stream.Send(&api.WatchCreditsResponse{}) })
}

// streamOutcomes advances request until every element has a response, and closes it. After lifetime it refuses the rest as pending.
// sendHeartbeat can be nil.
func streamOutcomes(ctx context.Context, request *submission.Request, lifetime time.Duration, sendHeartbeat func() error) (err error) {
	defer request.Close()
	heartbeat := time.NewTimer(api.HeartbeatInterval)
	defer heartbeat.Stop()
	for deadline := time.Now().Add(lifetime); err == nil && !request.IsDone() && time.Now().Before(deadline); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-request.Ready():
			err = request.Advance(ctx)
		case <-heartbeat.C:
			if sendHeartbeat != nil {
				err = cmp.Or(chargeMessage(ctx, 0), sendHeartbeat())
			}
		}
		heartbeat.Reset(api.HeartbeatInterval)
	}
	if err != nil {
		return err
	}
	return request.RefuseUnresolved(ctx)
}

func (s *Service) parseCredits(queries []*api.CreditQuery) ([]subscription.Credit, error) {
	if err := apierror.CheckElementCount("credits", len(queries)); err != nil {
		return nil, err
	}
	credits := make([]subscription.Credit, len(queries))
	for index, query := range queries {
		source, err := s.scope.ParsePeerShard("source_shard", query.GetSourceShard())
		if err != nil {
			return nil, err
		}
		if length := len(query.GetTransactionId()); length != len(protocol.Hash{}) {
			return nil, fmt.Errorf("%w: credits[%d].transaction_id has %d bytes, expected %d",
				apierror.ErrMalformed, index, length, len(protocol.Hash{}))
		}
		credits[index] = subscription.Credit{
			Source:        source,
			OutboxIndex:   query.GetOutboxIndex(),
			TransactionID: protocol.Hash(query.GetTransactionId()),
		}
	}
	return credits, nil
}
