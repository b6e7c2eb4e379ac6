// Package appwallet is the wallet of apps: the one implementation behind the npm package and package mobile. Its results have only
// field types that gobind supports, and their json tags are the names in web/src/types.ts.
package appwallet

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// NetworkConfig is Network of web/src/types.ts.
type NetworkConfig struct {
	Genesis     protocol.Genesis      `json:"genesis"`
	Gateways    []client.Gateway      `json:"gateways"`
	Witnesses   *int                  `json:"witnesses"`
	GatewayList *protocol.GatewayList `json:"gatewayList"`
	PinGateways bool                  `json:"pinGateways"`
}

// Config selects the account Address, or else that of the signer's key on Shard.
type Config struct {
	Network NetworkConfig      `json:"network"`
	Shard   protocol.ShardID   `json:"shard"`
	Address *protocol.Address  `json:"address"`
	Mode    protocol.ChainMode `json:"mode"`
}

// Wallet is one client.Account. It is safe for concurrent use.
type Wallet struct {
	client     *client.Client
	account    *client.Account
	requests   *client.RequestTracker
	publicKey  protocol.PublicKey
	entryCount atomic.Uint64 // One that GetBalance has returned.
}

// Open contacts no gateway. Its errors wrap ErrInvalidInput.
func Open(config Config, store lightclient.Store, signer client.Signer) (*Wallet, error) {
	network, err := client.NewNetwork(&config.Network.Genesis, config.Network.Gateways)
	if err != nil {
		return nil, WrapInvalidInput(err)
	}
	if witnesses := config.Network.Witnesses; witnesses != nil {
		network.Witnesses = cmp.Or(*witnesses, lightclient.NoWitnesses)
	}
	network.GatewayList, network.PinGateways = config.Network.GatewayList, config.Network.PinGateways
	opened, err := client.New(network, client.Options{Checkpoints: store, Mode: config.Mode})
	if err != nil {
		return nil, WrapInvalidInput(err)
	}
	address := *cmp.Or(config.Address, new(protocol.NewAddress(config.Shard, signer.PublicKey())))
	if _, err := opened.GetCheckpoint(address.Shard); err != nil {
		opened.Close()
		return nil, WrapInvalidInput(err)
	}
	account := opened.OpenAccount(client.AccountConfig{Address: address, Signer: signer})
	return &Wallet{client: opened, account: account, requests: account.NewRequestTracker(), publicKey: signer.PublicKey()}, nil
}

// Close is client.Client.Close.
func (w *Wallet) Close() { w.client.Close() }

// GetAddress returns the account's address.
func (w *Wallet) GetAddress() protocol.Address { return w.account.GetAddress() }

// GetPublicKey returns the signer's key.
func (w *Wallet) GetPublicKey() protocol.PublicKey { return w.publicKey }

// GetNetworkID returns the ID of the wallet's network.
func (w *Wallet) GetNetworkID() protocol.NetworkID { return w.client.GetNetwork().ID }

// readBalance returns a stale balance without an error.
func (w *Wallet) readBalance(ctx context.Context) (*client.Balance, error) {
	balance, err := w.account.GetBalance(ctx)
	if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
		return stale.Balance, nil
	}
	return balance, err
}

// Balance is a verified balance, and the block that proves it.
type Balance struct {
	Amount        int64  `json:"amount,string"`
	Reserved      int64  `json:"reserved,string"` // In holds, or -1 if the gateway has not proved it.
	Exists        bool   `json:"exists"`
	IsStale       bool   `json:"isStale"`
	Epoch         int64  `json:"epoch"`
	Height        int64  `json:"height"`
	TimeMs        int64  `json:"time"`
	EntryCount    int64  `json:"entryCount"`
	ClockWarning  string `json:"clockWarning,omitzero"`
	ClockOffsetMs int64  `json:"clockOffsetMs,omitzero"`
}

// GetBalance returns a stale balance without an error.
func (w *Wallet) GetBalance(ctx context.Context) (*Balance, error) {
	balance, reserved, err := w.account.GetBalanceAndReserved(ctx)
	stale, isStale := errors.AsType[*lightclient.StaleError](err)
	if isStale {
		balance = stale.Balance
	} else if err != nil {
		return nil, err
	}
	w.entryCount.Store(max(w.entryCount.Load(), balance.Account.EntryCount))
	response := &Balance{
		Amount: int64(balance.Account.Balance), Exists: balance.Exists, IsStale: isStale, Epoch: int64(balance.Header.Epoch),
		Height: int64(balance.Header.Height), TimeMs: balance.Header.Time.Time().UnixMilli(), EntryCount: int64(balance.Account.EntryCount),
	}
	if response.Reserved = -1; reserved != nil {
		response.Reserved = int64(reserved.Amount)
	}
	if clockErr, isClockWrong := errors.AsType[*client.ClockError](w.client.CheckClock()); isClockWrong {
		response.ClockWarning, response.ClockOffsetMs = clockErr.Error(), clockErr.Offset.Milliseconds()
	}
	return response, nil
}

// Tariff is the verified fee and currency. CurrencyCode is empty if the network names none.
type Tariff struct {
	Fee          int64  `json:"fee,string"`
	CurrencyCode string `json:"currencyCode"`
	Decimals     int    `json:"decimals"`
}

// GetTariff contacts a gateway once per epoch.
func (w *Wallet) GetTariff(ctx context.Context) (*Tariff, error) {
	tariff, err := w.client.GetTariff(ctx, w.account.GetAddress().Shard)
	if err != nil {
		return nil, err
	}
	return &Tariff{Fee: int64(tariff.Fee), CurrencyCode: tariff.Currency.Code, Decimals: int(tariff.Currency.Decimals)}, nil
}
