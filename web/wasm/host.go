//go:build js && wasm

package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"strconv"
	"syscall/js"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/internal/sdk/jsbridge"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// evidenceSuffix extends a checkpoint's storage key to that of the first checkpoint with Evidence, so that
// other wallets with the same storage do not overwrite it.
const evidenceSuffix = "/evidence"

// host is a Host of web/src/module.ts. It implements lightclient.Store, lightclient.HeightStore, client.SigningStore,
// client.GatewayListStore and client.Signer.
type host struct {
	functions js.Value
	publicKey protocol.PublicKey
}

func (h host) callFunction(name string, arguments ...any) (js.Value, error) {
	return jsbridge.Await(context.Background(), h.functions.Call(name, arguments...))
}

func buildStorageKey(network protocol.NetworkID, shard protocol.ShardID) string {
	return fmt.Sprintf("nalora/%s/checkpoint/%d", network, shard)
}

func (h host) LoadCheckpoint(network protocol.NetworkID, shard protocol.ShardID) (*lightclient.Checkpoint, error) {
	key := buildStorageKey(network, shard)
	stored, err := h.callFunction("loadItem", key+evidenceSuffix)
	if err == nil && stored.IsNull() {
		stored, err = h.callFunction("loadItem", key)
	}
	if err != nil || stored.IsNull() {
		return nil, err
	}
	checkpoint := &lightclient.Checkpoint{}
	return checkpoint, appwallet.DecodeBase64(stored.String(), checkpoint)
}

func (h host) SaveCheckpoint(checkpoint *lightclient.Checkpoint) error {
	key := buildStorageKey(checkpoint.Network, checkpoint.Document.Shard)
	if checkpoint.Evidence != nil {
		key += evidenceSuffix
		if stored, err := h.callFunction("loadItem", key); err == nil && !stored.IsNull() {
			return nil
		}
	}
	_, err := h.callFunction("saveItem", key, base64.StdEncoding.EncodeToString(codec.Encode(checkpoint)))
	return err
}

func buildHeightKey(network protocol.NetworkID, shard protocol.ShardID) string {
	return fmt.Sprintf("nalora/%s/height/%d", network, shard)
}

func (h host) LoadHeight(network protocol.NetworkID, shard protocol.ShardID) uint64 {
	stored, loadErr := h.callFunction("loadItem", buildHeightKey(network, shard))
	if height, err := strconv.ParseUint(stored.String(), 10, 64); loadErr == nil && err == nil {
		return height
	}
	return 0
}

func (h host) SaveHeight(network protocol.NetworkID, shard protocol.ShardID, height uint64) {
	if height > h.LoadHeight(network, shard) {
		_, _ = h.callFunction("saveItem", buildHeightKey(network, shard), strconv.FormatUint(height, 10))
	}
}

func buildSigningKey(network protocol.NetworkID, address protocol.Address) string {
	return fmt.Sprintf("nalora/%s/signing/%s", network, address)
}

func (h host) LoadSigningState(network protocol.NetworkID, address protocol.Address) *client.SigningState {
	stored, err := h.callFunction("loadItem", buildSigningKey(network, address))
	state := new(client.SigningState)
	if err == nil && !stored.IsNull() && appwallet.DecodeBase64(stored.String(), state) == nil {
		return state
	}
	return nil
}

func (h host) SaveSigningState(network protocol.NetworkID, address protocol.Address, state client.SigningState) {
	_, _ = h.callFunction("saveItem", buildSigningKey(network, address), base64.StdEncoding.EncodeToString(codec.Encode(&state)))
}

func buildGatewayListKey(network protocol.NetworkID) string {
	return fmt.Sprintf("nalora/%s/gateways", network)
}

func (h host) LoadGatewayList(network protocol.NetworkID) *protocol.GatewayList {
	stored, err := h.callFunction("loadItem", buildGatewayListKey(network))
	list := new(protocol.GatewayList)
	if err == nil && !stored.IsNull() && appwallet.DecodeBase64(stored.String(), list) == nil {
		return list
	}
	return nil
}

func (h host) SaveGatewayList(network protocol.NetworkID, list *protocol.GatewayList) {
	_, _ = h.callFunction("saveItem", buildGatewayListKey(network), base64.StdEncoding.EncodeToString(codec.Encode(list)))
}

func (h host) PublicKey() protocol.PublicKey { return h.publicKey }

func (h host) Sign(ctx context.Context, message []byte) (signed protocol.Signature, err error) {
	array, err := jsbridge.Await(ctx, h.functions.Call("sign", jsbridge.CopyToArray(message)))
	if err == nil {
		err = codec.Decode(jsbridge.CopyFromArray(array), &signed)
	}
	return signed, err
}
