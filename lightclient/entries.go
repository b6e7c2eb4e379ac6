package lightclient

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// MaxPageEntries bounds the entries that one certified receipt proves, and with it a reader's memory.
const MaxPageEntries = 1 << 16

// VerifyEntries returns the entries of address that end with the verified receipt last. encoded holds
// the entries before it, in order; each is proved by the PreviousHash of its successor.
func VerifyEntries(address protocol.Address, encoded [][]byte, last *protocol.Receipt) ([]protocol.Receipt, error) {
	if last.Account != address {
		return nil, fmt.Errorf("%w: entry of %s, expected %s", protocol.ErrInvalidProof, last.Account, address)
	}
	if len(encoded) >= MaxPageEntries {
		return nil, fmt.Errorf("%w: page of %d entries, the limit is %d", protocol.ErrInvalidProof, len(encoded)+1, MaxPageEntries)
	}
	entries, successor := make([]protocol.Receipt, len(encoded)+1), last
	entries[len(encoded)] = *last
	for index := len(encoded) - 1; index >= 0; index-- {
		if sha256.Sum256(encoded[index]) != successor.PreviousHash {
			return nil, fmt.Errorf("%w: the entry before sequence %d has another hash", ErrIncomplete, successor.Sequence)
		}
		successor = &entries[index]
		if err := codec.Decode(encoded[index], successor); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// VerifyNewestEntry checks that encoded is the newest entry of address in view, except for the header's certificate. A
// gateway proves an entry in this way once its retention has deleted the entry's block.
func VerifyNewestEntry(view *protocol.AccountView, address protocol.Address, encoded []byte) (*protocol.Receipt, error) {
	account, err := view.Account.Verify(&view.Header.Header, address)
	if err != nil {
		return nil, err
	}
	if account == nil || account.EntryHash != sha256.Sum256(encoded) {
		return nil, fmt.Errorf("%w: the newest entry of %s has another hash", ErrIncomplete, address)
	}
	entry := new(protocol.Receipt)
	return entry, codec.Decode(encoded, entry)
}

// VerifyEntryCount checks that address has exactly entryCount entries under a current header. It returns a *StaleError
// only if the count is right.
func (c *Client) VerifyEntryCount(
	ctx context.Context, source *Gateway, view *protocol.AccountView, address protocol.Address, entryCount uint64,
) error {
	shard, err := c.openShard(source.Shard)
	if err == nil {
		err = shard.verifyHeader(ctx, source, &view.Header)
	}
	if err != nil {
		return err
	}
	balance, err := checkAccountProofs(view, address, &Checkpoint{}, c.config.Now(), c.config.MaxHeaderAge)
	if stale, isStale := errors.AsType[*StaleError](err); isStale {
		balance = stale.Balance
	} else if err == nil {
		err = shard.checkAge(balance, c.config.Now())
	}
	if balance != nil && balance.Account.EntryCount != entryCount {
		err = fmt.Errorf("%w: the account has %d entries, %d were received", ErrIncomplete, balance.Account.EntryCount, entryCount)
	}
	return err
}
