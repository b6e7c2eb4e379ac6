package service

import (
	"context"
	"errors"
	"fmt"
	"math"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/archive"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/protocol"
)

// GetKeyReceipt implements api.GatewayServiceHandler.
func (s *Service) GetKeyReceipt(ctx context.Context, request *api.GetKeyReceiptRequest) (*api.GetKeyReceiptResponse, error) {
	var key protocol.PaymentKey
	if err := key.UnmarshalText([]byte(request.GetPaymentKey())); err != nil {
		return nil, fmt.Errorf("%w: payment_key: %w", errMalformed, err)
	}
	token, err := s.verifyToken(ctx, request.GetToken(), protocol.ScopeHistory)
	if err != nil {
		return nil, err
	}
	state, err := s.config.Follower.ProveAccount(ctx, token)
	if err != nil {
		return nil, err
	}
	proof, summary, err := s.findReceipt(ctx, state.View, func(reader *archive.Reader) (archive.Match, error) {
		return reader.FindByKey(token.Address, key)
	})
	if err != nil {
		return nil, err
	}
	return &api.GetKeyReceiptResponse{ReceiptProof: proof, Receipt: summary}, nil
}

// ListPaymentKeys implements api.GatewayServiceHandler.
func (s *Service) ListPaymentKeys(ctx context.Context, request *api.ListPaymentKeysRequest) (*api.ListPaymentKeysResponse, error) {
	afterCount, count := request.GetAfterCount(), uint64(request.GetCount())
	if count == 0 || count > api.MaxPageKeys || afterCount > math.MaxInt64 {
		return nil, fmt.Errorf("%w: count is %d after %d keys, expected 1 to %d", errMalformed, count, afterCount, api.MaxPageKeys)
	}
	token, err := s.verifyToken(ctx, request.GetToken(), protocol.ScopeHistory)
	if err != nil {
		return nil, err
	}
	state, err := s.config.Follower.ProveAccount(ctx, token)
	if err != nil {
		return nil, err
	}
	if account := state.Proof.Account; account == nil || account.PaymentKeys.Count < afterCount+count {
		return nil, fmt.Errorf("%w: the account has fewer than %d payment keys", errNotCaughtUp, afterCount+count)
	}
	response := &api.ListPaymentKeysResponse{}
	return response, s.historyLane.runWork(ctx, func() (err error) {
		response.PaymentKeys, err = s.config.Archive.NewReader(state.View.Tip.Header.Height).ListKeys(token.Address, afterCount, int(count))
		return errors.Join(err, httplimit.ChargeResponse(ctx, len(response.GetPaymentKeys())))
	})
}

// GetTariff implements api.GatewayServiceHandler.
func (s *Service) GetTariff(context.Context, *api.GetTariffRequest) (*api.GetTariffResponse, error) {
	return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the shard's headers commit to no tariff"))
}
