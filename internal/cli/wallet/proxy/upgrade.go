package proxy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxConcurrentImports = 8192
	// importedSuffix marks the directory of a database whose keys are on the ledger.
	importedSuffix = ".imported"
)

var tagStoredPayment = codec.Tag{Domain: "PK", Version: 1}

// storedPayment is a value of the Pebble database in which version 1 bound each idempotency key to a nonce.
type storedPayment struct {
	recipient  protocol.Address
	amount     uint64
	reference  []byte
	nonce      uint64
	validUntil protocol.Timestamp
}

func (p *storedPayment) Code(c *codec.Codec) {
	c.Tag(tagStoredPayment)
	p.recipient.Code(c)
	c.Varint(&p.amount)
	c.Bytes(&p.reference, protocol.MaxReferenceBytes)
	c.Varint(&p.nonce)
	p.validUntil.Code(c)
}

type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

// ImportSummary describes the keys of one database.
type ImportSummary struct {
	KeyCount int `json:"keys"`
	// ConflictingKeys already named another payment on the ledger, and still do. Two state directories of
	// version 1 have then used the key, and each may have paid it.
	ConflictingKeys []string `json:"conflicting_keys,omitzero"`
}

// ImportKeys moves the idempotency keys of the version 1 database in directory to the ledger, and then renames
// directory. It does nothing if there is none, and can be repeated after any failure.
func ImportKeys(ctx context.Context, account *client.Account, directory string) (summary ImportSummary, err error) {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return summary, nil
	}
	database, err := pebble.Open(directory, &pebble.Options{Logger: errorLogger{pebble.DefaultLogger}})
	if err == nil {
		if err = checkOtherDirectories(ctx, account, database); err == nil {
			err = cancelExpiredPayments(ctx, account, database)
		}
		if err == nil {
			summary, err = importPayments(ctx, account, database)
		}
		err = errors.Join(err, database.Close())
	}
	if err == nil {
		err = os.Rename(directory, fmt.Sprintf("%s%s-%d", directory, importedSuffix, time.Now().UnixMicro()))
	}
	if err != nil {
		return summary, fmt.Errorf("import the idempotency keys in %s: %w", directory, err)
	}
	return summary, nil
}

// scanPayments calls visit for each payment of database until ctx ends.
func scanPayments(ctx context.Context, database *pebble.DB, visit func(key string, stored *storedPayment)) error {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && ctx.Err() == nil; iterator.Next() {
		var stored storedPayment
		if err := codec.Decode(slices.Clone(iterator.Value()), &stored); err != nil {
			return errors.Join(fmt.Errorf("key %q: %w", iterator.Key(), err), iterator.Close())
		}
		visit(string(iterator.Key()), &stored)
	}
	return errors.Join(iterator.Close(), context.Cause(ctx))
}

// cancelExpiredPayments makes true what version 1 reported for a payment that expired: that it never executes.
func cancelExpiredPayments(ctx context.Context, account *client.Account, database *pebble.DB) error {
	balance, err := account.GetBalance(ctx)
	if err != nil {
		return err
	}
	var nonces []uint64
	err = scanPayments(ctx, database, func(_ string, stored *storedPayment) {
		if stored.validUntil < balance.Header.Time && balance.Account.Nonces.IsUnused(stored.nonce) {
			nonces = append(nonces, stored.nonce)
		}
	})
	if err != nil {
		return err
	}
	slices.Sort(nonces) // The ledger's window of nonces must move up with them.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentImports)
	for _, nonce := range nonces {
		group.Go(func() error {
			_, err := account.CancelNonce(ctx, nonce)
			return err
		})
	}
	return group.Wait()
}

func importPayments(ctx context.Context, account *client.Account, database *pebble.DB) (summary ImportSummary, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentImports)
	var mutex sync.Mutex
	scanErr := scanPayments(ctx, database, func(key string, stored *storedPayment) {
		summary.KeyCount++
		group.Go(func() error {
			err := account.ImportKey(ctx, client.Payment{
				Key: key, Recipient: stored.recipient, Amount: stored.amount, Reference: stored.reference, Nonce: stored.nonce,
			})
			if !errors.Is(err, client.ErrKeyConflict) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			summary.ConflictingKeys = append(summary.ConflictingKeys, key)
			return nil
		})
	})
	if err := group.Wait(); err != nil {
		return summary, err
	}
	slices.Sort(summary.ConflictingKeys)
	return summary, scanErr
}
