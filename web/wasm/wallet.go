//go:build js && wasm

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall/js"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsbridge"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// walletConfig is WalletOptions of web/src/types.ts, without its functions.
type walletConfig struct {
	Network struct {
		Genesis     protocol.Genesis      `json:"genesis"`
		Gateways    []client.Gateway      `json:"gateways"`
		Witnesses   *int                  `json:"witnesses"`
		GatewayList *protocol.GatewayList `json:"gatewayList"`
		PinGateways bool                  `json:"pinGateways"`
	} `json:"network"`
	PublicKey protocol.PublicKey `json:"publicKey"`
	Shard     protocol.ShardID   `json:"shard"`
	Address   *protocol.Address  `json:"address"`
	Mode      protocol.ChainMode `json:"mode"`
}

// wallet converts between the types of web/src/types.ts and one client.Account.
type wallet struct {
	client  *client.Client
	account *client.Account
	// entryCount is the highest that getBalance has returned. The module has one thread, so it needs no lock.
	entryCount uint64
}

func openWallet(configJSON string, hostFunctions js.Value) (_ *wallet, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w: %w", errInvalidInput, err)
		}
	}()
	var config walletConfig
	if err := jsbridge.DecodeJSON(configJSON, &config); err != nil {
		return nil, err
	}
	network, err := client.NewNetwork(&config.Network.Genesis, config.Network.Gateways)
	if err != nil {
		return nil, err
	}
	if witnesses := config.Network.Witnesses; witnesses != nil {
		network.Witnesses = cmp.Or(*witnesses, lightclient.NoWitnesses)
	}
	network.GatewayList, network.PinGateways = config.Network.GatewayList, config.Network.PinGateways
	services := host{functions: hostFunctions, publicKey: config.PublicKey}
	opened, err := client.New(network, client.Options{Checkpoints: services, Mode: config.Mode})
	if err != nil {
		return nil, err
	}
	address := *cmp.Or(config.Address, new(protocol.NewAddress(config.Shard, config.PublicKey)))
	if _, err := opened.GetCheckpoint(address.Shard); err != nil {
		return nil, err
	}
	return &wallet{client: opened, account: opened.OpenAccount(client.AccountConfig{Address: address, Signer: services})}, nil
}

func (w *wallet) close(context.Context, struct{}, func()) (any, error) {
	w.client.Close()
	return nil, nil
}

// readBalance returns a stale balance without an error.
func (w *wallet) readBalance(ctx context.Context) (balance *client.Balance, isStale bool, err error) {
	balance, err = w.account.GetBalance(ctx)
	if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
		return stale.Balance, true, nil
	}
	return balance, false, err
}

func (w *wallet) getBalance(ctx context.Context, _ struct{}, _ func()) (any, error) {
	balance, isStale, err := w.readBalance(ctx)
	if err != nil {
		return nil, err
	}
	w.entryCount = max(w.entryCount, balance.Account.EntryCount)
	response := map[string]any{
		"amount": fmt.Sprint(balance.Account.Balance), "exists": balance.Exists, "isStale": isStale,
		"epoch": balance.Header.Epoch, "height": balance.Header.Height, "time": balance.Header.Time.Time().UnixMilli(),
		"entryCount": balance.Account.EntryCount,
	}
	if clockErr, isClockWrong := errors.AsType[*client.ClockError](w.client.CheckClock()); isClockWrong {
		response["clockWarning"], response["clockOffsetMs"] = clockErr.Error(), clockErr.Offset.Milliseconds()
	}
	return response, nil
}

func (w *wallet) getTariff(ctx context.Context, _ struct{}, _ func()) (any, error) {
	tariff, err := w.client.GetTariff(ctx, w.account.GetAddress().Shard)
	response := map[string]any{"fee": fmt.Sprint(tariff.Fee)}
	if !tariff.Currency.IsZero() {
		response["currency"] = map[string]any{"code": tariff.Currency.Code, "decimals": tariff.Currency.Decimals}
	}
	return response, err
}
