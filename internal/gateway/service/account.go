package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// verifyToken performs the checks of a token that need no state. Follower.ProveAccount performs the rest.
func (s *Service) verifyToken(ctx context.Context, encoded []byte, scope protocol.Scope) (*protocol.ReadToken, error) {
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%w: the request has no token", protocol.ErrInvalidToken)
	}
	token := &protocol.ReadToken{}
	if err := codec.Decode(encoded, token); err != nil {
		return nil, fmt.Errorf("%w: %w", protocol.ErrInvalidToken, err)
	}
	if err := s.scope.CheckShard(token.Address.Shard); err != nil {
		return nil, err
	}
	return token, s.readQueue.RunWork(ctx, func() error { return token.Verify(s.network, time.Now(), scope) })
}

// encodeView encodes an account of any size within the request's budgets of CPU time and memory.
func (s *Service) encodeView(ctx context.Context, view codec.Value) (encoded []byte, err error) {
	err = s.readQueue.RunWork(ctx, func() error {
		encoded = codec.Encode(view)
		return httplimit.ChargeResponse(ctx, len(encoded))
	})
	return encoded, err
}

// proveAccountAt returns the newest state of the account of token, once the gateway has reached minHeight.
func (s *Service) proveAccountAt(
	ctx context.Context, token *protocol.ReadToken, query *protocol.RecordQuery, minHeight uint64,
) (*follower.AccountState, error) {
	if s.waitForView(ctx, func(view *follower.View) bool { return view.Tip.Header.Height >= minHeight }) == nil {
		return nil, newLagError(s.config.Follower.GetView(), minHeight)
	}
	return s.config.Follower.ProveRecords(ctx, token, query)
}

var errNoRecentBlock = fmt.Errorf("%w: it has received no recent block", apierror.ErrNotCaughtUp)

func newLagError(view *follower.View, minHeight uint64) error {
	return fmt.Errorf("%w: it is at height %d, the request needs %d", apierror.ErrNotCaughtUp, view.Tip.Header.Height, minHeight)
}

func (s *Service) buildAccountView(
	tip *protocol.CertifiedHeader, proof protocol.AccountProof, checkpointHeight uint64,
) (view *protocol.AccountView, err error) {
	view = &protocol.AccountView{Header: *tip, Account: proof}
	if checkpointHeight > 0 && checkpointHeight < tip.Header.Height {
		view.History, err = s.config.Chain.ProveHistory(checkpointHeight, tip.Header.History.Size)
	}
	return view, err
}

// hidesAge reports whether a client would take view for current, although it may not be. A block from before the process started
// can precede one that the gateway served and lost in a crash. A block whose time was ahead looks recent when real time reaches it.
func (s *Service) hidesAge(view *follower.View, now time.Time) bool {
	blockTime := view.Tip.Header.Time.Time()
	return now.Sub(blockTime).Abs() <= lightclient.DefaultMaxHeaderAge &&
		(blockTime.Before(s.startedAt) || now.Sub(view.ArrivedAt) > lightclient.DefaultMaxHeaderAge)
}

// GetAccount implements api.GatewayServiceHandler.
func (s *Service) GetAccount(ctx context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	query, scope, err := decodeRecordQuery(request.GetRecordQuery())
	if err != nil {
		return nil, err
	}
	token, err := s.verifyToken(ctx, request.GetToken(), scope)
	if err != nil {
		return nil, err
	}
	if s.waitForView(ctx, func(view *follower.View) bool { return !s.hidesAge(view, time.Now()) }) == nil {
		return nil, errNoRecentBlock
	}
	checkpointHeight := request.GetCheckpointHeight()
	state, err := s.proveAccountAt(ctx, token, query, max(checkpointHeight, request.GetMinHeight()))
	if err != nil {
		return nil, err
	}
	tip := state.View.Tip
	accountView, err := s.buildAccountView(tip, state.Proof, checkpointHeight)
	if err != nil {
		return nil, err
	}
	encoded, err := s.encodeView(ctx, accountView)
	if err != nil {
		return nil, err
	}
	response := &api.GetAccountResponse{AccountView: encoded, Header: summarizeHeader(&tip.Header)}
	if query != nil {
		if response.RecordProofs, err = s.encodeView(ctx, &state.Records); err != nil {
			return nil, err
		}
	}
	if request.GetWithTariff() {
		if proof, isAvailable := state.View.Version.ProveTariff(tip); isAvailable {
			response.TariffProof = codec.Encode(proof)
		}
	}
	if account := state.Proof.Account; account != nil {
		response.Exists = true
		response.Balance = account.Balance
		response.HighestNonce = account.Nonces.Highest
		response.EntryCount = account.EntryCount
		response.PaymentKeyCount = account.PaymentKeys.Count
	}
	return response, nil
}

// findReceipt returns the proof and the summary of the receipt that query selects under view.
func (s *Service) findReceipt(ctx context.Context, view *follower.View, query lookup.ReceiptQuery) ([]byte, *api.ReceiptSummary, error) {
	proven, err := s.finder.NewReceiptRead(view.Tip.Header.Height, query).RunUnary(ctx, s.finder, s.readQueue)
	if errors.Is(err, receiptstore.ErrNotFound) {
		err = cmp.Or(s.finder.CheckFollowing(), err)
	}
	if err != nil {
		return nil, nil, err
	}
	return proven.Proof, summarizeReceipt(&proven.Receipt), httplimit.ChargeResponse(ctx, len(proven.Proof))
}

// GetReceipt implements api.GatewayServiceHandler.
func (s *Service) GetReceipt(ctx context.Context, request *api.GetReceiptRequest) (*api.GetReceiptResponse, error) {
	var id protocol.Hash
	if err := id.UnmarshalText([]byte(request.GetTransactionId())); err != nil {
		return nil, fmt.Errorf("%w: transaction_id: %w", apierror.ErrMalformed, err)
	}
	proof, summary, err := s.findReceipt(ctx, s.config.Follower.GetView(), lookup.ReceiptQuery{ID: id})
	if err != nil {
		return nil, err
	}
	return &api.GetReceiptResponse{ReceiptProof: proof, Receipt: summary}, nil
}

// GetNonceReceipt implements api.GatewayServiceHandler.
func (s *Service) GetNonceReceipt(ctx context.Context, request *api.GetNonceReceiptRequest) (*api.GetNonceReceiptResponse, error) {
	token, err := s.verifyToken(ctx, request.GetToken(), protocol.ScopeHistory)
	if err != nil {
		return nil, err
	}
	state, err := s.config.Follower.ProveAccount(ctx, token)
	if err != nil {
		return nil, err
	}
	nonce := request.GetNonce()
	if nonce == 0 {
		return nil, fmt.Errorf("%w: nonces start at 1", protocol.ErrInvalidNonce)
	}
	account := state.Proof.Account
	isKeyed := nonce > protocol.KeyedNonceBase && nonce-protocol.KeyedNonceBase <= countPaymentKeys(account)
	isOrder := account != nil && account.Controls != nil &&
		nonce > protocol.OrderNonceBase && nonce-protocol.OrderNonceBase <= account.Controls.OrderCount
	isLeg := account != nil && nonce > protocol.CaptureNonceBase // The account does not count those, so only the search can tell.
	if !isKeyed && !isOrder && !isLeg && (account == nil || account.Nonces.IsUnused(nonce)) {
		return nil, cmp.Or(s.finder.CheckFollowing(),
			fmt.Errorf("%w: nonce %d is unused at height %d", receiptstore.ErrNotFound, nonce, state.View.Tip.Header.Height))
	}
	proof, summary, err := s.findReceipt(ctx, state.View, lookup.ReceiptQuery{Account: token.Address, Nonce: nonce})
	if err != nil && isLeg {
		return nil, err
	} else if err != nil {
		return nil, lookup.RejectAbsence(err)
	}
	return &api.GetNonceReceiptResponse{ReceiptProof: proof, Receipt: summary}, nil
}
