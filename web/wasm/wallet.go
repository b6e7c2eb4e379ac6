//go:build js && wasm

package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"syscall/js"
	"time"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	tokenLifetime = 20 * time.Minute
	// evidenceSuffix extends a checkpoint's storage key to that of the first checkpoint with Evidence, so that
	// other wallets with the same storage do not overwrite it.
	evidenceSuffix = "/evidence"
)

// walletConfig is WalletOptions of web/src/types.ts, without its functions.
type walletConfig struct {
	Network struct {
		Genesis  protocol.Genesis `json:"genesis"`
		Gateways []struct {
			Shard    protocol.ShardID `json:"shard"`
			URL      string           `json:"url"`
			Operator string           `json:"operator"`
		} `json:"gateways"`
		Witnesses *int `json:"witnesses"`
	} `json:"network"`
	PublicKey protocol.PublicKey `json:"publicKey"`
	Shard     protocol.ShardID   `json:"shard"`
	Address   *protocol.Address  `json:"address"`
	Mode      protocol.ChainMode `json:"mode"`
}

// wallet is one account. Its host is a Host of web/src/index.ts. It needs no lock, because WebAssembly
// goroutines switch only where they block.
type wallet struct {
	host          js.Value
	verifier      *lightclient.Client
	network       protocol.NetworkID
	shardCount    int
	address       protocol.Address
	key           protocol.PublicKey
	reservedNonce uint64
}

func openWallet(configJSON string, host js.Value) (_ *wallet, err error) {
	var config walletConfig
	if err := json.Unmarshal([]byte(configJSON), &config); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	genesis := &config.Network.Genesis
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	w := &wallet{
		host: host, network: genesis.ComputeNetworkID(), shardCount: len(genesis.Shards), key: config.PublicKey,
		address: *cmp.Or(config.Address, new(protocol.NewAddress(config.Shard, config.PublicKey))),
	}
	verifierConfig := lightclient.Config{Genesis: genesis, Network: w.network, Store: w, Mode: config.Mode}
	if witnesses := config.Network.Witnesses; witnesses != nil {
		verifierConfig.Witnesses = cmp.Or(*witnesses, lightclient.NoWitnesses)
	}
	for _, gateway := range config.Network.Gateways {
		verifierConfig.Gateways = append(verifierConfig.Gateways, &lightclient.Gateway{
			Name: gateway.URL, Operator: gateway.Operator, Shard: gateway.Shard,
			Provider: &provider{host: host, network: w.network, url: strings.TrimSuffix(gateway.URL, "/"), shard: gateway.Shard},
		})
	}
	if w.verifier, err = lightclient.New(verifierConfig); err == nil {
		_, err = w.verifier.GetCheckpoint(w.address.Shard)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidInput, err)
	}
	return w, nil
}

func buildStorageKey(network protocol.NetworkID, shard protocol.ShardID) string {
	return fmt.Sprintf("nalora/%s/checkpoint/%d", network, shard)
}

// LoadCheckpoint implements lightclient.Store.
func (w *wallet) LoadCheckpoint(network protocol.NetworkID, shard protocol.ShardID) (*lightclient.Checkpoint, error) {
	key := buildStorageKey(network, shard)
	stored, err := awaitPromise(w.host.Call("loadItem", key+evidenceSuffix))
	if err == nil && stored.IsNull() {
		stored, err = awaitPromise(w.host.Call("loadItem", key))
	}
	if err != nil || stored.IsNull() {
		return nil, err
	}
	checkpoint := &lightclient.Checkpoint{}
	return checkpoint, decodeBase64(stored.String(), checkpoint)
}

// SaveCheckpoint implements lightclient.Store.
func (w *wallet) SaveCheckpoint(checkpoint *lightclient.Checkpoint) error {
	key := buildStorageKey(checkpoint.Network, checkpoint.Document.Shard)
	if checkpoint.Evidence != nil {
		key += evidenceSuffix
		if stored, err := awaitPromise(w.host.Call("loadItem", key)); err == nil && !stored.IsNull() {
			return nil
		}
	}
	_, err := awaitPromise(w.host.Call("saveItem", key, base64.StdEncoding.EncodeToString(codec.Encode(checkpoint))))
	return err
}

func decodeBase64(text string, value codec.Value) error {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return err
	}
	return codec.Decode(data, value)
}

func (w *wallet) signMessage(message []byte) (signed protocol.Signature, err error) {
	data, err := awaitBytes(w.host.Call("sign", copyToArray(message)))
	if err == nil {
		err = codec.Decode(data, &signed)
	}
	return signed, err
}

// readBalance returns a stale balance without an error.
func (w *wallet) readBalance() (balance *lightclient.Balance, isStale bool, err error) {
	token := &protocol.ReadToken{Key: w.key, ReadGrant: protocol.ReadGrant{
		Network:   w.network,
		Address:   w.address,
		Scope:     protocol.ScopeBalance,
		ExpiresAt: protocol.NewTimestamp(time.Now().Add(tokenLifetime)),
	}}
	if token.Signature, err = w.signMessage(token.EncodeContent()); err != nil {
		return nil, false, err
	}
	balance, err = w.verifier.GetBalance(context.Background(), token)
	if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
		return stale.Balance, true, nil
	}
	return balance, false, err
}

func (w *wallet) getBalance() (any, error) {
	balance, isStale, err := w.readBalance()
	if err != nil {
		return nil, err
	}
	return map[string]any{
		"amount": fmt.Sprint(balance.Account.Balance), "exists": balance.Exists, "isStale": isStale,
		"epoch": balance.Header.Epoch, "height": balance.Header.Height, "time": balance.Header.Time.Time().UnixMilli(),
	}, nil
}
