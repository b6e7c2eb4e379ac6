package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

// Limits of authorizations.
const (
	MaxCaptureLegs        = 8    // Also bounds AuthorizationTerms.Payees.
	MaxOpenAuthorizations = 4096 // Of one payer.
	// MaxCaptures bounds the captures of one authorization. The last one closes it.
	MaxCaptures        = noncesPerGeneration - 1
	MaxHoldLifetime    = 366 * 24 * time.Hour
	MaxMandateLifetime = 10 * MaxHoldLifetime
	maxPeriodMonths    = 120
	// MaxBlockCaptureLegs is the number of legs after which a block executes no further capture. One without legs counts as one.
	MaxBlockCaptureLegs = MaxBlockTransfers
	MaxBlockExpiries    = 512
	// MaxBlockFrozenSlots is the number of authorizations of frozen or unfrozen payers after which a block executes no further resolution.
	MaxBlockFrozenSlots = 1024
	// CaptureNonceBase plus n is the nonce in the receipts of the n-th leg that captures have taken from an account.
	CaptureNonceBase = 3 * KeyedNonceBase
)

var (
	tagAuthorization = codec.Tag{Domain: "AZ", Version: 1}
	tagTermsDigest   = codec.Tag{Domain: "TD", Version: 1}
)

// AuthorizationTerms is the payload of KindAuthorize. It lets CaptureKey collect from the sender.
type AuthorizationTerms struct {
	CaptureKey PublicKey
	// Amount bounds the sum of all captures, or with a period that of each period. It includes their fees.
	Amount uint64
	// IsReserved makes a hold: Amount leaves the payer's balance at once, and the payer cannot revoke before ExpiresAt. Otherwise
	// it is a mandate, which guarantees nothing.
	IsReserved bool
	// StartsAt and ExpiresAt are the first and the last block time of a capture. A zero StartsAt means the time of creation.
	StartsAt, ExpiresAt Timestamp
	// A mandate can have PeriodSeconds or PeriodMonths. Periods count from StartsAt, and months are those of the UTC calendar.
	PeriodSeconds, PeriodMonths uint64
	// HashLock, if not zero, is the SHA-256 hash of the Preimage that each capture of a hold must disclose.
	HashLock  Hash
	Payees    []Address // The only recipients of legs. If it is empty, CaptureKey chooses any.
	Reference []byte
}

// Code implements codec.Value.
func (t *AuthorizationTerms) Code(c *codec.Codec) {
	c.Bytes(&t.Reference, MaxReferenceBytes)
	t.CaptureKey.Code(c)
	c.Varint(&t.Amount)
	c.Bool(&t.IsReserved)
	t.StartsAt.Code(c)
	t.ExpiresAt.Code(c)
	c.Varint(&t.PeriodSeconds)
	c.Varint(&t.PeriodMonths)
	(*PublicKey)(&t.HashLock).codeOptional(c)
	codec.List(c, &t.Payees, MaxCaptureLegs, (*Address).Code)
}

// ReadTermsReference returns the Reference of valid encoded AuthorizationTerms.
func ReadTermsReference(encoded []byte) []byte {
	if end := 1 + int(encoded[0]); end > 1 {
		return encoded[1:end:end]
	}
	return nil
}

// ComputeTermsDigest returns the ImportedNonce in the receipt of a keyed KindAuthorize, given its valid payload. It covers all terms but
// ExpiresAt, whose default differs between the repeats of one call. Only the payer could choose a collision.
func ComputeTermsDigest(encoded []byte) uint64 {
	amountOffset := 1 + int(encoded[0]) + len(PublicKey{})
	_, amountLength := binary.Uvarint(encoded[amountOffset:])
	expiryOffset := amountOffset + amountLength + 1 + 8 // IsReserved and StartsAt lie between.
	input := append(tagTermsDigest.AppendEncoding(make([]byte, 0, 384)), encoded...)
	clear(input[len(input)-len(encoded)+expiryOffset:][:8])
	digest := sha256.Sum256(input)
	return binary.BigEndian.Uint64(digest[:])
}

// HasPeriod reports whether Amount renews.
func (t *AuthorizationTerms) HasPeriod() bool { return t.PeriodSeconds > 0 || t.PeriodMonths > 0 }

// GetTypeName returns "hold" or "mandate".
func (t *AuthorizationTerms) GetTypeName() string {
	if t.IsReserved {
		return "hold"
	}
	return "mandate"
}

// GetReservedAmount returns what the creation takes from the payer's balance.
func (t *AuthorizationTerms) GetReservedAmount() uint64 {
	if t.IsReserved {
		return t.Amount
	}
	return 0
}

// GetMaxLifetime returns how far ExpiresAt can be after the block time of the creation.
func (t *AuthorizationTerms) GetMaxLifetime() time.Duration {
	if t.IsReserved {
		return MaxHoldLifetime
	}
	return MaxMandateLifetime
}

// PermitsPayee reports whether a leg can pay recipient.
func (t *AuthorizationTerms) PermitsPayee(recipient Address) bool {
	return len(t.Payees) == 0 || slices.Contains(t.Payees, recipient)
}

// Validate checks everything that depends on neither state nor time.
func (t *AuthorizationTerms) Validate(shardCount int) error {
	switch {
	case t.CaptureKey == PublicKey{}:
		return errors.New("capture key is zero")
	case t.Amount == 0 || t.Amount > MaxAmount:
		return fmt.Errorf("%w %d: expected 1 to %d", ErrInvalidAmount, t.Amount, uint64(MaxAmount))
	case t.StartsAt < 0 || t.ExpiresAt <= t.StartsAt || t.ExpiresAt > MaxBlockTime:
		return fmt.Errorf("expiry %d is not between the start %d and %d", t.ExpiresAt, t.StartsAt, int64(MaxBlockTime))
	case t.IsReserved && t.HasPeriod():
		return errors.New("a hold has no period")
	case !t.IsReserved && !t.HashLock.IsZero():
		return errors.New("a hash lock needs a hold")
	case t.PeriodSeconds > 0 && t.PeriodMonths > 0:
		return errors.New("period has both seconds and months")
	case t.PeriodSeconds > uint64(MaxMandateLifetime/time.Second) || t.PeriodMonths > maxPeriodMonths:
		return fmt.Errorf("period exceeds %d months", maxPeriodMonths)
	case len(t.Payees) > MaxCaptureLegs:
		return fmt.Errorf("authorization has %d payees, the limit is %d", len(t.Payees), MaxCaptureLegs)
	case len(t.Reference) > MaxReferenceBytes:
		return fmt.Errorf("reference has %d bytes, the limit is %d", len(t.Reference), MaxReferenceBytes)
	}
	for _, payee := range t.Payees {
		if err := payee.Shard.Validate(shardCount); err != nil {
			return err
		}
	}
	return nil
}

// ComputePeriodIndex returns the number of whole periods from StartsAt to blockTime. It is 0 without a period, and before StartsAt.
// In a month that lacks the day of StartsAt, the period starts on the last day.
func (t *AuthorizationTerms) ComputePeriodIndex(blockTime Timestamp) uint64 {
	switch {
	case !t.HasPeriod() || blockTime <= t.StartsAt:
		return 0
	case t.PeriodSeconds > 0:
		return uint64(blockTime-t.StartsAt) / uint64(time.Second/time.Microsecond) / t.PeriodSeconds
	}
	start, now := t.StartsAt.Time(), blockTime.Time()
	monthCount := 12*(now.Year()-start.Year()) + int(now.Month()-start.Month())
	lastDay := time.Date(now.Year(), now.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day()
	if now.Before(time.Date(now.Year(), now.Month(), min(start.Day(), lastDay),
		start.Hour(), start.Minute(), start.Second(), start.Nanosecond(), time.UTC)) {
		monthCount--
	}
	return uint64(monthCount) / t.PeriodMonths
}

// NewAuthorizeOperation creates an authorization on the sender's account. Its receipt has GetAuthorizationID.
func NewAuthorizeOperation(terms *AuthorizationTerms) Operation {
	return Operation{Kind: KindAuthorize, Amount: terms.GetReservedAmount(), Payload: codec.Encode(terms)}
}

// NewReleaseOperation closes one of the sender's mandates, or one of its holds that has expired.
func NewReleaseOperation(id AuthorizationID) Operation {
	return Operation{Kind: KindRelease, Payload: codec.Encode(&id)}
}

// Authorization is an open authorization: the Attachment of the record of its slot.
type Authorization struct {
	// AuthorizationTerms has the time of creation in the place of a zero StartsAt.
	AuthorizationTerms
	Payer         Address
	TransactionID Hash // Of the transaction or Order that created it.
	// SignerKey created a mandate, or is zero if an Order did. Captures need it to be the payer's current key, and count
	// against its daily limit. A mandate therefore gives a stolen key no more power than the key itself has.
	SignerKey PublicKey
	// Captured is the sum of the captures in the period with PeriodIndex.
	Captured, PeriodIndex uint64
	// IsPayerFrozen equals the payer's Controls.IsFrozen at the end of each block.
	IsPayerFrozen bool
}

// Code implements codec.Value.
func (a *Authorization) Code(c *codec.Codec) {
	c.Tag(tagAuthorization)
	a.Payer.Code(c)
	a.AuthorizationTerms.Code(c)
	a.TransactionID.Code(c)
	a.SignerKey.codeOptional(c)
	c.Varint(&a.Captured)
	c.Varint(&a.PeriodIndex)
	c.Bool(&a.IsPayerFrozen)
}

// HasSigner reports whether SignerKey is set.
func (a *Authorization) HasSigner() bool { return a.SignerKey != PublicKey{} }

// ComputeRemaining returns the amount that captures at blockTime can still take.
func (a *Authorization) ComputeRemaining(blockTime Timestamp) uint64 {
	if a.ComputePeriodIndex(blockTime) > a.PeriodIndex {
		return a.Amount
	}
	return a.Amount - a.Captured
}

// RecordCapture adds amount, which must not exceed ComputeRemaining, to the period of blockTime.
func (a *Authorization) RecordCapture(blockTime Timestamp, amount uint64) {
	a.Captured, a.PeriodIndex = a.Amount-a.ComputeRemaining(blockTime)+amount, a.ComputePeriodIndex(blockTime)
}

// GetHeldAmount returns the money that is in the authorization, and in no balance.
func (a *Authorization) GetHeldAmount() uint64 {
	if a.IsReserved {
		return a.Amount - a.Captured
	}
	return 0
}

// DecodeAuthorization returns the authorization that attachment holds, whose reference aliases it, or nil if it holds none.
func DecodeAuthorization(attachment []byte) *Authorization {
	if len(attachment) < 4 || string(attachment[1:3]) != tagAuthorization.Domain {
		return nil
	}
	authorization := new(Authorization)
	if codec.Decode(attachment, authorization) != nil {
		return nil
	}
	return authorization
}

// ReadPayer returns the Payer of an encoded Authorization, and any address for other input.
func ReadPayer(attachment []byte) (payer Address) {
	if len(attachment) >= 4+addressBytes {
		parseAddress(&payer, (*[addressBytes]byte)(attachment[4:]))
	}
	return payer
}

// UsesAuthorizations reports whether t, or the Order in it, needs Rules.AcceptsAuthorizations.
func (t *TransactionContent) UsesAuthorizations() bool {
	if t.Kind != KindOrder {
		return t.Kind >= KindAuthorize && t.Kind <= KindCapture
	}
	var order Order
	return codec.Decode(t.Payload, &order) == nil && order.Kind >= KindAuthorize && order.Kind <= KindCapture
}

func (t *TransactionContent) validateTerms(terms *AuthorizationTerms, shardCount int) error {
	if t.Amount != terms.GetReservedAmount() {
		return fmt.Errorf("amount is %d, expected the reserved amount %d", t.Amount, terms.GetReservedAmount())
	}
	return terms.Validate(shardCount)
}
