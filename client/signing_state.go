package client

import (
	"math"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagSigningState = codec.Tag{Domain: "SG", Version: 1}

// SigningState is what an account's last verified result says about its next payment. With it, a new Client signs a payment
// under a generated key without reading anything. An old state costs one more request, and never a wrong result.
type SigningState struct {
	Fee      uint64
	KeyCount uint64 // The account has used at least this many payment keys.
}

// Code implements codec.Value.
func (s *SigningState) Code(c *codec.Codec) {
	c.Tag(tagSigningState)
	c.Varint(&s.Fee)
	c.Varint(&s.KeyCount)
}

// SigningStore is an optional extension of Options.Checkpoints, which FileStore has. It is a cache, so it reports no errors.
type SigningStore interface {
	// LoadSigningState returns nil if the store has no intact state for address.
	LoadSigningState(network protocol.NetworkID, address protocol.Address) *SigningState
	SaveSigningState(network protocol.NetworkID, address protocol.Address, state SigningState)
}

// expiringSigningState is the SigningState of a running client.
type expiringSigningState struct {
	SigningState
	expiresAt protocol.Timestamp // The end of the epoch of the client's last result. A loaded state lasts until the first result.
}

// loadSigningState returns the stored state or nil, and records its key count.
func (a *Account) loadSigningState() *SigningState {
	a.signingOnce.Do(func() {
		if store, isSupported := a.client.store.(SigningStore); isSupported {
			if state := store.LoadSigningState(a.client.network.ID, a.config.Address); state != nil {
				a.signingState.CompareAndSwap(nil, &expiringSigningState{*state, math.MaxInt64})
				a.keys.recordCount(state.KeyCount)
			}
		}
	})
	shard, state := a.config.Address.Shard, a.signingState.Load()
	if state != nil && int(shard) < len(a.client.shards) && !a.client.mayHavePassed(shard, state.expiresAt) {
		return &state.SigningState
	}
	return nil
}

// saveSigningState stores what the account's receipt shows. A client that sends batches saves nothing, because it reads only once.
func (a *Account) saveSigningState(receipt *protocol.Receipt) {
	if checkpoint, err := a.client.GetCheckpoint(a.config.Address.Shard); err == nil && a.signingState.Load() != nil {
		a.signingState.Store(&expiringSigningState{SigningState{Fee: receipt.Fee}, checkpoint.Document.EndsAt})
	}
	store, isSupported := a.client.store.(SigningStore)
	if isSupported && receipt.Kind == protocol.ReceiptDebit && !receipt.PaymentKey.IsZero() &&
		!a.client.hasLanes(a.config.Address.Shard) {
		count, _ := a.keys.getCount()
		store.SaveSigningState(a.client.network.ID, a.config.Address, SigningState{Fee: receipt.Fee, KeyCount: count})
	}
}
