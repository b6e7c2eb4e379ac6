package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"sync"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/keyindex"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// ErrKeyHistory means that no gateway supplied the payment keys that an account's certified state commits to.
var ErrKeyHistory = errors.New("the history of the account's payment keys is unavailable")

// keyStore is a lightclient.Store that also has a directory for each account's key index.
type keyStore interface {
	buildKeyDirectory(protocol.NetworkID, protocol.Address) string
}

func (s *FileStore) buildKeyDirectory(network protocol.NetworkID, address protocol.Address) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-%s.keys", network, address))
}

// keyIndex is the set of the payment keys that one account has used, up to a certified state.
type keyIndex struct {
	client *Client
	keys   *keyindex.Index

	mutex       sync.Mutex
	receiptKeys map[uint64]protocol.PaymentKey // Of verified receipts that no refresh has covered, by number.
}

// recordReceipt lets close store the key of a verified receipt. The next process then does not depend on a gateway's old history.
func (i *keyIndex) recordReceipt(receipt *protocol.Receipt) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.receiptKeys) < api.MaxPageKeys {
		i.receiptKeys[receipt.GetKeyNumber()] = receipt.PaymentKey
	}
}

func (i *keyIndex) removeIndexedReceipts(keyCount uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.DeleteFunc(i.receiptKeys, func(number uint64, _ protocol.PaymentKey) bool { return number <= keyCount })
}

// openKeyIndex returns the index of address, which is durable if Options.Checkpoints is a FileStore. It performs no I/O.
func (c *Client) openKeyIndex(address protocol.Address) *keyIndex {
	config := keyindex.Config{Network: c.network.ID, Account: address}
	if store, isDurable := c.store.(keyStore); isDurable {
		config.Directory = store.buildKeyDirectory(config.Network, address)
	}
	return &keyIndex{client: c, keys: keyindex.New(config), receiptKeys: map[uint64]protocol.PaymentKey{}}
}

// refresh adds every key up to a certified state of any age.
func (i *keyIndex) refresh(ctx context.Context, account *Account) error {
	token, err := account.IssueToken(ctx, protocol.ScopeHistory)
	if err != nil {
		return err
	}
	var balance *lightclient.Balance
	err = i.keys.Update(keyindex.Source{
		ReadChain: func() (_ protocol.KeyChain, err error) {
			if balance, err = acceptStale(i.client.GetBalance(ctx, token)); err != nil {
				return protocol.KeyChain{}, err
			}
			return balance.Account.PaymentKeys, nil
		},
		FetchKeys: func(start, target protocol.KeyChain) (*keyindex.Builder, error) {
			download := &keyDownload{keys: i.keys, account: account, minHeight: balance.Header.Height, start: start, target: target}
			builder, err := download.fetchFromAny(ctx, i.client.getConnections(token.Address.Shard))
			if err != nil && ctx.Err() == nil && !errors.Is(err, keyindex.ErrStorage) {
				return nil, fmt.Errorf("%w: no gateway supplied keys %d to %d: %w", ErrKeyHistory, start.Count+1, target.Count, err)
			}
			return builder, err
		},
	})
	if err == nil {
		i.removeIndexedReceipts(balance.Account.PaymentKeys.Count)
	}
	return err
}

// findPoint reports whether key is among the account's first point keys. It may run concurrently with refresh. After an
// error that wraps keyindex.ErrDamaged, the next refresh repairs the index.
func (i *keyIndex) findPoint(key protocol.PaymentKey) (point uint64, isUsed bool, err error) {
	return i.keys.FindKey(key)
}

// close stores the newest keys and releases the index.
func (i *keyIndex) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	_, _ = i.keys.AppendVerifiedKeys(i.receiptKeys), i.keys.Close() // Keys that are not stored are fetched again.
}
