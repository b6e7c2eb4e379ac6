package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const keyBytes = len(protocol.PaymentKey{})

// ErrKeyHistory means that no gateway supplied the payment keys that an account's certified state commits to.
var ErrKeyHistory = errors.New("the history of the account's payment keys is unavailable")

// keyIndex is the set of the payment keys that one account has used, up to a certified state.
type keyIndex struct {
	client  *Client
	address protocol.Address

	mutex sync.RWMutex
	chain protocol.KeyChain
	keys  map[protocol.PaymentKey]struct{}
}

// openKeyIndex returns the index of address. It performs no I/O.
func (c *Client) openKeyIndex(address protocol.Address) *keyIndex {
	return &keyIndex{client: c, address: address, keys: map[protocol.PaymentKey]struct{}{}}
}

// refresh adds every key up to a certified state of any age. token needs protocol.ScopeHistory. Calls must not overlap.
func (i *keyIndex) refresh(ctx context.Context, token *protocol.ReadToken) error {
	balance, err := acceptStale(i.client.GetBalance(ctx, token))
	if err != nil || balance.Account.PaymentKeys.Count <= i.chain.Count {
		return err
	}
	start, target := i.chain, balance.Account.PaymentKeys
	keys, err := lightclient.Query(ctx, i.client.verifier, i.address.Shard,
		func(ctx context.Context, source *lightclient.Gateway) (keys []protocol.PaymentKey, err error) {
			for afterCount := start.Count; afterCount < target.Count; afterCount += api.MaxPageKeys {
				response, err := getService(source).ListPaymentKeys(ctx, &api.ListPaymentKeysRequest{
					Token: codec.Encode(token), AfterCount: afterCount, Count: uint32(min(api.MaxPageKeys, target.Count-afterCount)),
				})
				if err != nil {
					return nil, convertError(err)
				}
				for data := response.GetPaymentKeys(); len(data) >= keyBytes; data = data[keyBytes:] {
					keys = append(keys, protocol.PaymentKey(data))
				}
			}
			if start.Extend(keys...) != target {
				return nil, fmt.Errorf("%w: the payment keys do not match the account's hash chain", protocol.ErrInvalidProof)
			}
			return keys, nil
		})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrKeyHistory, err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, key := range keys {
		i.keys[key] = struct{}{}
	}
	i.chain = target
	return nil
}

// findPoint reports whether key is among the account's first point keys. It may run concurrently with refresh.
func (i *keyIndex) findPoint(key protocol.PaymentKey) (point uint64, isUsed bool, err error) {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	_, isUsed = i.keys[key]
	return i.chain.Count, isUsed, nil
}

// close releases the index.
func (i *keyIndex) close() {}
