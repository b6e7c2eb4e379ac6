package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	authorizationIDPrefix = "nalauth"
	// noncesPerGeneration is the number of a slot's nonces that belong to one authorization.
	noncesPerGeneration = 1 << 16
	// MaxSlotGenerations is the number of authorizations after which a slot has no nonces left.
	MaxSlotGenerations = KeyedNonceBase / noncesPerGeneration
)

var (
	tagSlotAddress    = codec.Tag{Domain: "AS", Version: 1}
	tagReserveAddress = codec.Tag{Domain: "AR", Version: 1}
)

// ErrInvalidAuthorizationID is wrapped by the errors of ParseAuthorizationID.
var ErrInvalidAuthorizationID = errors.New("invalid authorization ID")

// AuthorizationID names one authorization for all time, and lets its holder read it. Its text form is bech32m.
//
// A shard keeps each open authorization in a slot, which is an account without a key, and reuses the slots of closed ones. Each
// Generation owns a range of the slot's nonces. Its captures use those in order, and its closing voids the rest.
type AuthorizationID struct {
	Shard            ShardID
	Slot, Generation uint32
	Secret           [16]byte // The first half of Authorization.TransactionID.
}

// NewAuthorizationID returns the ID of the authorization that transactionID has created, in a slot whose highest nonce is slotNonce.
func NewAuthorizationID(shard ShardID, slot uint32, slotNonce uint64, transactionID Hash) AuthorizationID {
	return AuthorizationID{Shard: shard, Slot: slot, Generation: uint32(slotNonce / noncesPerGeneration),
		Secret: [16]byte(transactionID[:])}
}

// Code implements codec.Value.
func (i *AuthorizationID) Code(c *codec.Codec) {
	position := i.GetPosition()
	i.Shard.Code(c)
	if c.Uint64(&position); c.IsDecoding() {
		i.Slot, i.Generation = uint32(position>>32), uint32(position)
	}
	if c.Fixed(i.Secret[:]); i.Generation >= MaxSlotGenerations {
		c.Failf("generation is %d, expected less than %d", i.Generation, MaxSlotGenerations)
	}
}

// GetPosition returns Slot and Generation as they stand in Receipt.OutboxIndex.
func (i *AuthorizationID) GetPosition() uint64 { return uint64(i.Slot)<<32 | uint64(i.Generation) }

// GetNonce returns the slot's nonce for the capture with number, from 1 to MaxCaptures.
func (i *AuthorizationID) GetNonce(number uint64) uint64 {
	return uint64(i.Generation)*noncesPerGeneration + number
}

// GetClosingNonce returns the slot's highest nonce once the authorization has closed.
func (i *AuthorizationID) GetClosingNonce() uint64 { return i.GetNonce(noncesPerGeneration) }

// ComputeAddress returns the address of the slot.
func (i *AuthorizationID) ComputeAddress() Address { return ComputeSlotAddress(i.Shard, i.Slot) }

// ComputeSlotAddress returns the address of a slot. No key hashes to it.
func ComputeSlotAddress(shard ShardID, slot uint32) Address {
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(tagSlotAddress.AppendEncoding(make([]byte, 0, 8)), slot))
	return Address{Shard: shard, KeyHash: [20]byte(digest[:])}
}

// ComputeReserveAddress returns the address of the record whose Attachment is the Reserve of payer. No key hashes to it.
func ComputeReserveAddress(payer Address) Address {
	digest := sha256.Sum256(append(tagReserveAddress.AppendEncoding(make([]byte, 0, 24)), payer.KeyHash[:]...))
	return Address{Shard: payer.Shard, KeyHash: [20]byte(digest[:])}
}

// ParseAuthorizationID parses the text form.
func ParseAuthorizationID(text string) (id AuthorizationID, err error) {
	prefix, groups, version, err := bech32.DecodeGeneric(text)
	if err != nil || prefix != authorizationIDPrefix || version != bech32.VersionM {
		return id, fmt.Errorf("%w %.100q: expected bech32m with the prefix %q, check for a mistyped character",
			ErrInvalidAuthorizationID, text, authorizationIDPrefix)
	}
	data, err := bech32.ConvertBits(groups, 5, 8, false)
	if err == nil {
		err = codec.Decode(data, &id)
	}
	if err != nil {
		return AuthorizationID{}, fmt.Errorf("%w %q: %w", ErrInvalidAuthorizationID, text, err)
	}
	return id, nil
}

func (i AuthorizationID) String() string {
	// Neither call can fail for these group sizes and this prefix.
	groups, _ := bech32.ConvertBits(codec.Encode(&i), 8, 5, true)
	text, _ := bech32.EncodeM(authorizationIDPrefix, groups)
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (i AuthorizationID) MarshalText() ([]byte, error) { return []byte(i.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *AuthorizationID) UnmarshalText(text []byte) (err error) {
	*i, err = ParseAuthorizationID(string(text))
	return err
}

// authorizationEntryKinds names the receipts that have GetAuthorizationID, by their Operation.
var authorizationEntryKinds = map[TransactionKind]string{
	KindAuthorize: "authorization_opened", KindCapture: "authorization_captured", KindRelease: "authorization_closed",
}

// GetAuthorizationID returns the authorization of a payer's receipt that creates it, unreserves a part of it, or closes it.
func (r *Receipt) GetAuthorizationID() (id AuthorizationID, isPresent bool) {
	if (r.Kind != ReceiptDebit || r.Operation != KindAuthorize) && (r.Kind != ReceiptRelease || (r.Operation != KindCapture &&
		r.Operation != KindRelease)) {
		return id, false
	}
	return AuthorizationID{
		Shard: r.Account.Shard, Slot: uint32(r.OutboxIndex >> 32), Generation: uint32(r.OutboxIndex), Secret: [16]byte(r.TransactionID[:]),
	}, true
}

// IsCaptureLeg reports whether r is the debit or the credit of one leg of a capture. Apart from its nonce, that is a transfer's.
func (r *Receipt) IsCaptureLeg() bool {
	return r.Nonce > CaptureNonceBase && r.Nonce <= CaptureNonceBase+KeyedNonceBase && (r.Kind == ReceiptDebit || r.Kind == ReceiptCredit)
}
