//go:build js && wasm

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"syscall/js"
	"time"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	statusOK                 = 200
	statusNotFound           = 404
	statusTooManyRequests    = 429
	statusServiceUnavailable = 503
	retryDelay               = 250 * time.Millisecond
)

// statusError is a response other than statusOK.
type statusError struct {
	status  int
	Message string `json:"message"`
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %.300q", e.status, e.Message) }

// GetRetryAfter makes a receipt that does not exist yet transient, like an overload.
func (e *statusError) GetRetryAfter() time.Duration {
	if e.status == statusNotFound || e.status == statusTooManyRequests || e.status == statusServiceUnavailable {
		return retryDelay
	}
	return 0
}

// provider implements lightclient.Provider with the sendRequest function of the host.
type provider struct {
	host    js.Value
	url     string
	network protocol.NetworkID
	shard   protocol.ShardID
}

// sendRequest sends a POST if body is a string, and a GET if it is nil.
func (p *provider) sendRequest(ctx context.Context, path string, body any) ([]byte, error) {
	controller := js.Global().Get("AbortController").New()
	defer context.AfterFunc(ctx, func() { controller.Call("abort") })()
	response, err := awaitPromise(p.host.Call("sendRequest", p.url+path, body, controller.Get("signal")))
	if err != nil {
		return nil, err
	}
	data, status := copyFromArray(response.Get("body")), response.Get("status").Int()
	if status == statusNotFound && bytes.HasSuffix(data, []byte(" is open\n")) {
		return nil, lightclient.ErrEpochOpen
	} else if status != statusOK {
		failure := &statusError{status: status}
		_ = json.Unmarshal(data, failure) // The message is optional.
		return nil, failure
	}
	return data, nil
}

// callMethod calls a unary RPC and decodes the named field of its response.
func (p *provider) callMethod(ctx context.Context, method string, request map[string]any, field string, value codec.Value) error {
	body, err := encodeJSON(request, nil)
	if err != nil {
		return err
	}
	data, err := p.sendRequest(ctx, "/nalora.v1.GatewayService/"+method, body)
	if err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	var encoded []byte
	if err := json.Unmarshal(fields[field], &encoded); err != nil {
		return fmt.Errorf("field %s: %w", field, err)
	}
	return codec.Decode(encoded, value)
}

func (p *provider) fetchPath(ctx context.Context, path string, value codec.Value) error {
	data, err := p.sendRequest(ctx, path, nil)
	if err != nil {
		return err
	}
	return codec.Decode(data, value)
}

func (p *provider) FetchHeader(ctx context.Context) (*protocol.CertifiedHeader, error) {
	header := &protocol.CertifiedHeader{}
	return header, p.callMethod(ctx, "GetStatus", map[string]any{}, "certifiedHeader", header)
}

func (p *provider) FetchChain(ctx context.Context, mode protocol.ChainMode, firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
	chain := &protocol.Chain{}
	return chain, p.fetchPath(ctx, protocol.ChainPath(p.network, p.shard, mode, firstEpoch, lastEpoch), chain)
}

func (p *provider) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (hash protocol.Hash, err error) {
	err = p.fetchPath(ctx, protocol.ClosingHashPath(p.network, shard, epoch), &hash)
	return hash, err
}

func (p *provider) FetchAccount(
	ctx context.Context, token *protocol.ReadToken, checkpointHeight, minHeight uint64,
) (*protocol.AccountView, error) {
	view := &protocol.AccountView{}
	return view, p.callMethod(ctx, "GetAccount", map[string]any{
		"token":            codec.Encode(token),
		"checkpointHeight": strconv.FormatUint(checkpointHeight, 10),
		"minHeight":        strconv.FormatUint(minHeight, 10),
	}, "accountView", view)
}

func (p *provider) FetchPeerCommittee(ctx context.Context, peer protocol.ShardID) (*protocol.PeerCommitteeProof, error) {
	proof := &protocol.PeerCommitteeProof{}
	return proof, p.callMethod(ctx, "GetPeerCommittee", map[string]any{"peerShard": peer}, "peerCommitteeProof", proof)
}
