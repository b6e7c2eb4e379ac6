package service

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// maxRefreshKeys is the size up to which a page of keys does not wait behind statements. A payer that keeps its index
// current asks for fewer.
const maxRefreshKeys = 8192

// GetKeyReceipt implements api.GatewayServiceHandler.
func (s *Service) GetKeyReceipt(ctx context.Context, request *api.GetKeyReceiptRequest) (*api.GetKeyReceiptResponse, error) {
	var key protocol.PaymentKey
	if err := key.UnmarshalText([]byte(request.GetPaymentKey())); err != nil {
		return nil, fmt.Errorf("%w: payment_key: %w", apierror.ErrMalformed, err)
	}
	token, err := s.verifyToken(ctx, request.GetToken(), protocol.ScopeHistory)
	if err != nil {
		return nil, err
	}
	state, err := s.config.Follower.ProveAccount(ctx, token)
	if err != nil {
		return nil, err
	}
	proof, summary, err := s.findReceipt(ctx, state.View, lookup.ReceiptQuery{Account: token.Address, PaymentKey: key})
	if err != nil {
		return nil, err
	}
	return &api.GetKeyReceiptResponse{ReceiptProof: proof, Receipt: summary}, nil
}

// ListPaymentKeys implements api.GatewayServiceHandler.
func (s *Service) ListPaymentKeys(ctx context.Context, request *api.ListPaymentKeysRequest) (*api.ListPaymentKeysResponse, error) {
	afterCount, count := request.GetAfterCount(), uint64(request.GetCount())
	if count == 0 || count > api.MaxPageKeys {
		return nil, fmt.Errorf("%w: count is %d, expected 1 to %d", apierror.ErrMalformed, count, api.MaxPageKeys)
	}
	token, err := s.verifyToken(ctx, request.GetToken(), protocol.ScopeHistory)
	if err != nil {
		return nil, err
	}
	state, err := s.proveAccountAt(ctx, token, nil, request.GetMinHeight())
	if err != nil {
		return nil, err
	}
	height, keyCount := state.View.Tip.Header.Height, countPaymentKeys(state.Proof.Account)
	if afterCount > keyCount || count > keyCount-afterCount {
		return nil, fmt.Errorf("%w: the request is for %d payment keys after %d, the account has %d at height %d",
			receiptstore.ErrNotFound, count, afterCount, keyCount, height)
	}
	queue := s.historyQueue
	if count <= maxRefreshKeys {
		queue = s.readQueue
	}
	query := keyPageQuery{account: token.Address, afterCount: afterCount, count: int(count), canBeShort: request.GetAllowShortPage()}
	keys, err := lookup.Read[[]byte]{Key: query, Height: height, Run: query.listKeys}.RunUnary(ctx, s.finder, queue)
	if err == nil {
		err = httplimit.ChargeResponse(ctx, cap(keys))
	}
	if err != nil {
		return nil, err
	}
	return &api.ListPaymentKeysResponse{PaymentKeys: keys}, nil
}

// keyPageQuery selects the count keys of account that follow its first afterCount.
type keyPageQuery struct {
	account    protocol.Address
	afterCount uint64
	count      int
	canBeShort bool
}

func (q keyPageQuery) listKeys(reader *receiptstore.Reader) ([]byte, error) {
	if q.canBeShort {
		reader.SetPageDeadline(time.Now().Add(lookup.ColdPageTime))
	}
	return reader.ListKeys(q.account, q.afterCount, q.count)
}

// countPaymentKeys returns 0 for an absent account.
func countPaymentKeys(account *protocol.Account) uint64 {
	if account == nil {
		return 0
	}
	return account.PaymentKeys.Count
}

// GetTariff implements api.GatewayServiceHandler.
func (s *Service) GetTariff(context.Context, *api.GetTariffRequest) (*api.GetTariffResponse, error) {
	view := s.config.Follower.GetView()
	proof, isAvailable := view.Version.ProveTariff(view.Tip)
	if !isAvailable {
		return nil, fmt.Errorf("%w: its newest header is of protocol version 1, which commits to no tariff", apierror.ErrNotCaughtUp)
	}
	return &api.GetTariffResponse{
		TariffProof: codec.Encode(proof), Fee: proof.Tariff.Fee, Currency: summarizeCurrency(proof.Tariff.Currency),
	}, nil
}
