// Package mobile is the wallet for Android and iOS, in the types that gobind supports. Every balance and result is verified.
// Methods block for up to 60 s, so call them off the main thread. Amounts are minor units, and times are Unix milliseconds.
// The message of each error starts with its code and a colon. docs/integrate/mobile.md is the guide.
package mobile

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/protocol"
)

// Options select a network and an account.
type Options struct {
	// NetworkJSON has the fields genesis and gateways, as the npm package's Network does. It must ship with the app.
	NetworkJSON string
	// StateDirectory is a private directory for checkpoints, caches and pending payments. It holds no key.
	StateDirectory string
	// Shard is that of the address that derives from the signer's key.
	Shard int
	// Address replaces Shard for an account whose key was rotated.
	Address string
}

// Wallet is one account. It is safe for concurrent use.
type Wallet struct {
	wallet  *appwallet.Wallet
	pending pendingStore
}

// Balance has Amount, Exists, IsStale, Epoch, Height, TimeMs and EntryCount, and ClockWarning and ClockOffsetMs if the clock is wrong.
type Balance appwallet.Balance

// Tariff has Fee, CurrencyCode and Decimals.
type Tariff appwallet.Tariff

// Entry has Sequence, Kind, TimeMs, ID, Counterparty, Reference, Amount, Fee, BalanceChange, Reason and KeyHash. The Kind "unknown"
// needs a newer release of this library: its BalanceChange is 0, whatever its effect was.
type Entry appwallet.Entry

// EntryList holds consecutive entries, the oldest first.
type EntryList struct{ entries []*appwallet.Entry }

// GetCount returns the number of entries.
func (l *EntryList) GetCount() int { return len(l.entries) }

// GetEntry returns nil if index is out of range.
func (l *EntryList) GetEntry(index int) *Entry { return (*Entry)(getElement(l.entries, index)) }

func getElement[T any](elements []*T, index int) *T {
	if index < 0 || index >= len(elements) {
		return nil
	}
	return elements[index]
}

func addErrorCode(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", appwallet.ClassifyError(err), err)
}

// runCall runs method within the timeout of a call.
func runCall[T any](method func(context.Context) (T, error)) (T, error) {
	ctx, cancel := appwallet.StartCall()
	defer cancel()
	response, err := method(ctx)
	return response, addErrorCode(err)
}

func (o *Options) buildConfig() (config appwallet.Config, err error) {
	if o == nil || o.StateDirectory == "" || o.Shard < 0 || o.Shard > math.MaxUint16 {
		return config, fmt.Errorf("expected options with a StateDirectory, and a Shard from 0 to %d", math.MaxUint16)
	}
	if config.Shard = protocol.ShardID(o.Shard); o.Address != "" {
		config.Address = &protocol.Address{}
		if *config.Address, err = protocol.ParseAddress(o.Address); err != nil {
			return config, err
		}
	}
	if err := json.Unmarshal([]byte(o.NetworkJSON), &config.Network); err != nil {
		return config, fmt.Errorf("NetworkJSON: %w", err)
	}
	return config, nil
}

// OpenWallet reads the stored state, and contacts no gateway. Open an account once per process.
func OpenWallet(options *Options, signer Signer) (*Wallet, error) {
	config, err := options.buildConfig()
	if err != nil {
		return nil, addErrorCode(appwallet.WrapInvalidInput(err))
	}
	adapted, err := newAppSigner(signer)
	if err != nil {
		return nil, addErrorCode(err)
	}
	wallet, err := appwallet.Open(config, client.NewFileStore(options.StateDirectory), adapted)
	if err != nil {
		return nil, addErrorCode(err)
	}
	directory := filepath.Join(options.StateDirectory, fmt.Sprintf("%s-%s.payments", wallet.GetNetworkID(), wallet.GetAddress()))
	return &Wallet{wallet: wallet, pending: pendingStore{directory: directory}}, nil
}

// Close ends the wallet's requests. It withdraws no payment.
func (w *Wallet) Close() { w.wallet.Close() }

// GetAddress returns the account's address.
func (w *Wallet) GetAddress() string { return w.wallet.GetAddress().String() }

// GetBalance catches up with the account's shard. Check IsStale.
func (w *Wallet) GetBalance() (*Balance, error) {
	balance, err := runCall(w.wallet.GetBalance)
	return (*Balance)(balance), err
}

// GetTariff contacts a gateway once per epoch.
func (w *Wallet) GetTariff() (*Tariff, error) {
	tariff, err := runCall(w.wallet.GetTariff)
	return (*Tariff)(tariff), err
}

// ListEntries returns 1 to 1,000 entries, without those that every gateway has deleted. Sequences count from 1 to Balance.EntryCount.
func (w *Wallet) ListEntries(firstSequence, lastSequence int64) (*EntryList, error) {
	sequences := appwallet.EntryRange{First: uint64(max(0, firstSequence)), Last: uint64(max(0, lastSequence)), SkipsExpired: true}
	return runCall(func(ctx context.Context) (*EntryList, error) {
		entries, err := w.wallet.ListEntries(ctx, sequences)
		if err != nil {
			return nil, err
		}
		return &EntryList{entries}, nil
	})
}
