package follower

import (
	"context"

	"github.com/nalora/nalora/protocol"
)

// FindAccounts returns one byte for each of addresses, which is 1 if it has an account under the newest view, and otherwise 0.
func (f *Follower) FindAccounts(ctx context.Context, addresses []protocol.Address) ([]byte, error) {
	exists := make([]byte, len(addresses))
	if _, err := f.readState(ctx, func() {
		for index, address := range addresses {
			if f.config.Chain.State().HasAccount(address) {
				exists[index] = 1
			}
		}
	}); err != nil {
		return nil, err
	}
	return exists, nil
}

// HasKey reports whether key is the current key of address under the newest view.
func (f *Follower) HasKey(ctx context.Context, address protocol.Address, key protocol.PublicKey) (bool, error) {
	var account protocol.Account
	if _, err := f.readState(ctx, func() { account = f.config.Chain.State().GetAccountKeys(address) }); err != nil {
		return false, err
	}
	return account.HasKey(key), nil
}
