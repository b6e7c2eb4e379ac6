package service

import (
	"context"
	"fmt"
	"slices"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	addressBytes = 22
	// addressesPerCall bounds the time for which a request of FindAccounts occupies the event loop at once.
	addressesPerCall = 256
)

// FindAccounts implements api.GatewayServiceHandler.
func (s *Service) FindAccounts(ctx context.Context, request *api.FindAccountsRequest) (*api.FindAccountsResponse, error) {
	data := request.GetAddresses()
	if len(data) == 0 || len(data)%addressBytes != 0 || len(data) > api.MaxRequestElements*addressBytes {
		return nil, fmt.Errorf("%w: addresses has %d bytes, expected 1 to %d addresses of %d bytes",
			apierror.ErrMalformed, len(data), api.MaxRequestElements, addressBytes)
	}
	addresses := make([]protocol.Address, len(data)/addressBytes)
	for index := range addresses {
		if err := codec.Decode(data[index*addressBytes:][:addressBytes], &addresses[index]); err != nil {
			return nil, fmt.Errorf("%w: address %d: %w", apierror.ErrMalformed, index, err)
		}
		if err := s.scope.CheckShard(addresses[index].Shard); err != nil {
			return nil, err
		}
	}
	var key protocol.PublicKey
	if len(request.GetKey()) > 0 && (len(addresses) != 1 || codec.Decode(request.GetKey(), &key) != nil) {
		return nil, fmt.Errorf("%w: key has %d bytes for %d addresses, expected %d bytes for one address",
			apierror.ErrMalformed, len(request.GetKey()), len(addresses), len(key))
	}
	if s.waitForView(ctx, func(view *follower.View) bool { return view.Tip.Header.Height >= request.GetMinHeight() }) == nil {
		return nil, fmt.Errorf("%w: the request needs height %d", apierror.ErrNotCaughtUp, request.GetMinHeight())
	}
	queue, response := s.readQueue, &api.FindAccountsResponse{}
	if len(addresses) > addressesPerCall {
		queue = s.historyQueue
	}
	for chunk := range slices.Chunk(addresses, addressesPerCall) {
		if err := queue.RunWork(ctx, func() error {
			exists, err := s.config.Follower.FindAccounts(ctx, chunk)
			response.Exists = append(response.Exists, exists...)
			if err == nil && len(request.GetKey()) > 0 {
				response.HasKey, err = s.config.Follower.HasKey(ctx, chunk[0], key)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	return response, nil
}
