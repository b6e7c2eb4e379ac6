package service

import (
	"cmp"
	"context"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxGroupedNonceRanges leaves a larger account to GetAccount, whose work queue charges its encoding to its client.
	maxGroupedNonceRanges = 256
	usualViewBytes        = 4 << 10
)

// ReadAccounts implements datagramserver.Shard. It is GetAccount with one signature check and one call of the loop for all queries.
func (s *Service) ReadAccounts(ctx context.Context, queries []*datagram.AccountQuery, respond func(index int, view []byte, err error)) {
	tokens, causes := make([]*protocol.ReadToken, len(queries)), make([]error, len(queries))
	for index, query := range queries {
		tokens[index] = &query.Token
	}
	var proofs []protocol.AccountProof
	view := s.config.Follower.GetView()
	groupErr := s.checkReadable(view)
	if groupErr == nil {
		for index, err := range protocol.VerifyTokens(tokens, s.network, time.Now(), protocol.ScopeBalance) {
			causes[index] = cmp.Or(s.scope.CheckShard(tokens[index].Address.Shard), err)
		}
		view, proofs, groupErr = s.config.Follower.ProveAccounts(ctx, tokens, causes)
	}
	buffer := make([]byte, 0, usualViewBytes)
	for index, query := range queries {
		var accountView *protocol.AccountView
		err := cmp.Or(causes[index], groupErr)
		switch minHeight := max(query.CheckpointHeight, query.MinHeight); {
		case err != nil:
		case view.Tip.Header.Height < minHeight:
			err = newLagError(view, minHeight)
		case proofs[index].Account != nil && len(proofs[index].Account.Nonces.Unused) > maxGroupedNonceRanges:
			err = datagram.ErrTooLarge
		default:
			accountView, err = s.buildAccountView(view.Tip, proofs[index], query.CheckpointHeight)
		}
		if err != nil {
			respond(index, nil, err)
		} else {
			respond(index, codec.Append(buffer, accountView), nil)
		}
	}
}

func (s *Service) checkReadable(view *follower.View) error {
	switch {
	case view == nil:
		return apierror.ErrNotCaughtUp
	case s.hidesAge(view, time.Now()):
		return errNoRecentBlock
	case s.isCongested():
		return workqueue.ErrBusy
	}
	return nil
}
