package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

// Operation is the part of a transaction other than a transfer that its kind defines.
type Operation struct {
	Kind    TransactionKind
	Amount  uint64
	Payload []byte
}

// NewContent returns the transaction by which sender performs o. Sign it, or set Key and sign externally.
func (o Operation) NewContent(network NetworkID, sender Address, nonce uint64, validUntil Timestamp) TransactionContent {
	return TransactionContent{
		Network: network, Kind: o.Kind, Sender: sender, Recipient: sender,
		Amount: o.Amount, Nonce: nonce, ValidUntil: validUntil, Payload: o.Payload,
	}
}

// NewSetAccountKeysOperation replaces the sender's key and recovery key. If the account has a recovery
// key, that key must sign.
func NewSetAccountKeysOperation(keys AccountKeys) Operation {
	return Operation{Kind: KindSetAccountKeys, Payload: codec.Encode(&keys)}
}

// NewResolutionOperation submits an approved resolution. Any account of its shard can send it, unless it redeems:
// then the account that gives up the amount must.
func NewResolutionOperation(resolution *Resolution) Operation {
	if resolution.isRedemption() {
		return Operation{Kind: KindRedeem, Amount: resolution.Action.Amount, Payload: codec.Encode(resolution)}
	}
	return Operation{Kind: KindResolution, Payload: codec.Encode(resolution)}
}

// NewRegisterOperation makes an admitted validator a candidate, and bonds amount from its owner.
func NewRegisterOperation(proof KeyProof, amount uint64) Operation {
	return Operation{Kind: KindRegister, Amount: amount, Payload: codec.Encode(&proof)}
}

// NewBondOperation adds amount from the owner's balance to a validator's bond.
func NewBondOperation(nodeKey PublicKey, amount uint64) Operation {
	return Operation{Kind: KindBond, Amount: amount, Payload: nodeKey[:]}
}

// NewUnbondOperation requests the return of amount, which must be less than the validator's bond.
func NewUnbondOperation(nodeKey PublicKey, amount uint64) Operation {
	return Operation{Kind: KindUnbond, Amount: amount, Payload: nodeKey[:]}
}

// NewLeaveOperation ends a validator's admission and requests the return of its whole bond.
func NewLeaveOperation(nodeKey PublicKey) Operation {
	return Operation{Kind: KindLeave, Payload: nodeKey[:]}
}

// NewChangeValidatorKeysOperation replaces the keys of the validator with nodeKey at the next boundary.
func NewChangeValidatorKeysOperation(nodeKey PublicKey, next KeyProof) Operation {
	return Operation{Kind: KindChangeValidatorKeys, Payload: codec.Encode(&KeyChange{nodeKey, next})}
}

type emptyPayload struct{}

func (*emptyPayload) Code(*codec.Codec) {}

// DecodePayload returns the payload of a transaction other than a transfer: *AccountKeys, *Resolution,
// *KeyProof, *KeyChange, *Order, *QuorumSettings, *AuthorizationTerms, *AuthorizationID, *Capture, or a node key as *PublicKey.
// Errors wrap ErrInvalidPayload.
func (t *TransactionContent) DecodePayload() (codec.Value, error) { return t.decodePayloadInto(nil) }

func (t *TransactionContent) decodePayloadInto(buffer *PayloadBuffer) (codec.Value, error) {
	if buffer == nil {
		buffer = new(PayloadBuffer)
	}
	var payload codec.Value
	switch t.Kind {
	case KindSetAccountKeys:
		payload = new(AccountKeys)
	case KindResolution, KindRedeem:
		payload = new(Resolution)
	case KindOrder:
		payload = new(Order)
	case KindSetQuorum:
		payload = new(QuorumSettings)
	case KindAuthorize:
		payload = &buffer.Terms
	case KindRelease:
		payload = new(AuthorizationID)
	case KindCapture:
		payload = &buffer.Capture
	case KindRegister:
		payload = new(KeyProof)
	case KindChangeValidatorKeys:
		payload = new(KeyChange)
	case KindCancel:
		payload = new(emptyPayload)
	case KindBond, KindUnbond, KindLeave:
		payload = new(PublicKey)
	default:
		return nil, fmt.Errorf("%w: transaction kind %s has no structured payload", ErrInvalidPayload, t.Kind)
	}
	if err := buffer.decoder.DecodeValue(t.Payload, payload); err != nil {
		return nil, fmt.Errorf("%w of kind %s: %w", ErrInvalidPayload, t.Kind, err)
	}
	return payload, nil
}

func (t *TransactionContent) validateOperation(buffer *PayloadBuffer, shardCount int) error {
	if len(t.Payload) > MaxPayloadBytes {
		return fmt.Errorf("%w: %d bytes, the limit is %d", ErrInvalidPayload, len(t.Payload), MaxPayloadBytes)
	}
	payload, err := t.decodePayloadInto(buffer)
	if err != nil {
		return err
	}
	if t.Recipient != t.Sender {
		return fmt.Errorf("%w: the recipient of kind %s must be its sender", ErrInvalidPayload, t.Kind)
	}
	switch payload := payload.(type) {
	case *Resolution:
		err = t.validateResolution(payload)
	case *QuorumSettings:
		err = payload.Validate()
	case *AuthorizationTerms:
		err = t.validateTerms(payload, shardCount)
	case *Capture:
		err = t.validateCapture(payload, shardCount)
	case *Order:
		if shard := payload.Account.Shard; shard != t.Sender.Shard {
			return fmt.Errorf("%w: order is for an account of shard %d, and its sender is on shard %d", ErrInvalidPayload, shard,
				t.Sender.Shard)
		}
		return payload.Validate(t.Network, shardCount)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidPayload, err)
	}
	return nil
}

func (t *TransactionContent) validateResolution(resolution *Resolution) error {
	switch action := resolution.Action; {
	case resolution.Network != t.Network || resolution.Shard != t.Sender.Shard:
		return fmt.Errorf("resolution is for shard %d of %s, expected shard %d of %s",
			resolution.Shard, resolution.Network, t.Sender.Shard, t.Network)
	case resolution.isRedemption() != (t.Kind == KindRedeem):
		return fmt.Errorf("kind is %s, expected the kind redeem exactly for a resolution that redeems", t.Kind)
	case t.Kind == KindRedeem && (action.Account != t.Sender || action.Amount != t.Amount):
		return fmt.Errorf("resolution redeems %d from %s, so that account must send it with that amount", action.Amount, action.Account)
	}
	return resolution.Validate()
}
