package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagSigningState = codec.Tag{Domain: "SG", Version: 1}

// SigningState is what an account's last verified result says about its next payment. With it, a new Client signs a payment
// under a generated key without reading anything. An old state costs one more request, and never a wrong result.
type SigningState struct {
	Fee      uint64
	KeyCount uint64 // The account has used at least this many payment keys.
	// FeeEndsAt is the end of the epoch of Fee. From then on, a payment without Payment.MaxFee first reads the fee.
	FeeEndsAt protocol.Timestamp
}

// Code implements codec.Value.
func (s *SigningState) Code(c *codec.Codec) {
	hasEnd := c.ExtensibleTag(tagSigningState, s.FeeEndsAt != 0)
	c.Varint(&s.Fee)
	if c.Varint(&s.KeyCount); hasEnd {
		if s.FeeEndsAt.Code(c); s.FeeEndsAt == 0 {
			c.Failf("the fee's end is 0, expected the encoding of version 1")
		}
	}
}

// SigningStore is an optional extension of Options.Checkpoints, which FileStore has. It is a cache, so it reports no errors.
type SigningStore interface {
	// LoadSigningState returns nil if the store has no intact state for address.
	LoadSigningState(network protocol.NetworkID, address protocol.Address) *SigningState
	SaveSigningState(network protocol.NetworkID, address protocol.Address, state SigningState)
}

// loadSigningState returns the stored state or nil, and records its key count.
func (a *Account) loadSigningState() *SigningState {
	a.signingOnce.Do(func() {
		if store, isSupported := a.client.store.(SigningStore); isSupported {
			if state := store.LoadSigningState(a.client.network.ID, a.config.Address); state != nil {
				a.signingState.CompareAndSwap(nil, state)
				a.keys.recordCount(state.KeyCount, time.Time{})
			}
		}
	})
	return a.signingState.Load()
}

// readSigningState reads the key count and the tariff in one request. A certified count of any age gives a true point, so it needs
// no second operator.
func (a *Account) readSigningState(ctx context.Context) error {
	c, address := a.client, a.config.Address
	token, err := a.IssueToken(ctx, protocol.ScopeBalance)
	if err != nil {
		return err
	}
	_, err = lightclient.Query(ctx, c.verifier, address.Shard, func(ctx context.Context, source *lightclient.Gateway) (bool, error) {
		opened, sentAt := source.Provider.(*connection), time.Now()
		response, err := opened.getService().GetAccount(ctx, &api.GetAccountRequest{Token: codec.Encode(token), WithTariff: true})
		if opened.GetRoundTripTime() > 0 { // The payment then avoids a slow gateway. A browser cannot tell that from a slow link.
			opened.resultLatency.Store(int64(time.Since(sentAt)))
		}
		view, err := decodeResponse[protocol.AccountView](response.GetAccountView(), err)
		if err != nil {
			return false, err
		}
		account, err := view.Account.Verify(&view.Header.Header, address)
		if err == nil {
			err = c.acceptHeaderWithTariff(ctx, source, &view.Header, response.GetTariffProof())
		}
		if account = cmp.Or(account, &protocol.Account{Address: address}); err == nil {
			err = token.CheckKey(account)
		}
		if err == nil {
			a.keys.recordCount(account.PaymentKeys.Count, view.Header.Header.Time.Time())
		}
		return true, err
	})
	return err
}

// acceptHeaderWithTariff verifies header, and accepts the tariff under it. encodedProof is empty if header is of protocol version 1,
// or if the release of source ignores WithTariff. The payment then reads the tariff separately.
func (c *Client) acceptHeaderWithTariff(
	ctx context.Context, source *lightclient.Gateway, header *protocol.CertifiedHeader, encodedProof []byte,
) error {
	if len(encodedProof) == 0 {
		return c.verifier.VerifyHeader(ctx, source, header)
	}
	var proof protocol.TariffProof
	if err := codec.Decode(encodedProof, &proof); err != nil {
		return err
	} else if proof.Header.Header != header.Header {
		return fmt.Errorf("%w: the account and the tariff have different headers", protocol.ErrInvalidProof)
	}
	_, err := c.acceptTariff(ctx, source, &proof)
	return err
}

// saveSigningState stores what the account's receipt shows. A client that sends batches saves nothing, because it reads only once.
func (a *Account) saveSigningState(receipt *protocol.Receipt) {
	state := SigningState{Fee: receipt.Fee}
	// A receipt from before the checkpoint's epoch can have another fee.
	if checkpoint, err := a.client.GetCheckpoint(a.config.Address.Shard); err == nil &&
		(checkpoint.Closing == nil || checkpoint.Closing.Time < receipt.Time) {
		state.FeeEndsAt = checkpoint.Document.EndsAt
	}
	if a.signingState.Load() != nil {
		a.signingState.Store(new(state))
	}
	store, isSupported := a.client.store.(SigningStore)
	if isSupported && receipt.Kind == protocol.ReceiptDebit && !receipt.PaymentKey.IsZero() &&
		a.client.findLanes(a.config.Address.Shard) == nil {
		state.KeyCount, _ = a.keys.getCount()
		store.SaveSigningState(a.client.network.ID, a.config.Address, state)
	}
}
