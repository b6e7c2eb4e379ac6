package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagLegID         = codec.Tag{Domain: "CL", Version: 1}
	tagCaptureDigest = codec.Tag{Domain: "CD", Version: 1}
)

// CaptureLeg is one payment of a Capture. The payer pays Amount, and Recipient receives that minus the fee.
type CaptureLeg struct {
	Recipient Address
	Amount    uint64
	Reference []byte
}

// Code implements codec.Value.
func (l *CaptureLeg) Code(c *codec.Codec) {
	l.Recipient.Code(c)
	c.Varint(&l.Amount)
	c.Bytes(&l.Reference, MaxReferenceBytes)
}

// Capture is the payload of KindCapture. All its legs are debited in one block, or the transaction is skipped: it is never rejected.
type Capture struct {
	Authorization AuthorizationID
	Legs          []CaptureLeg
	// IsFinal closes the authorization, and returns the rest of a hold. Without Legs that is the payee's release, which has no fee.
	IsFinal  bool
	Preimage *Hash // Of AuthorizationTerms.HashLock.
}

// Code implements codec.Value.
func (p *Capture) Code(c *codec.Codec) {
	p.Authorization.Code(c)
	codec.List(c, &p.Legs, MaxCaptureLegs, (*CaptureLeg).Code)
	c.Bool(&p.IsFinal)
	codec.Optional(c, &p.Preimage, (*Hash).Code)
}

// ReadLegCount returns the number of legs of a valid encoded Capture, and 0 to MaxCaptureLegs for any other input.
func ReadLegCount(encoded []byte) int {
	const countOffset = 2 + 8 + len(AuthorizationID{}.Secret)
	if len(encoded) <= countOffset {
		return 0
	}
	return min(int(encoded[countOffset]), MaxCaptureLegs)
}

// SumLegs returns the captured amount. p must be valid.
func (p *Capture) SumLegs() (amount uint64) {
	for index := range p.Legs {
		amount += p.Legs[index].Amount
	}
	return amount
}

// Validate checks everything that depends on neither state nor time.
func (p *Capture) Validate(shardCount int) error {
	switch {
	case len(p.Legs) == 0 && (!p.IsFinal || p.Preimage != nil):
		return errors.New("a capture without legs must be final, and has no preimage")
	case len(p.Legs) > MaxCaptureLegs:
		return fmt.Errorf("capture has %d legs, the limit is %d", len(p.Legs), MaxCaptureLegs)
	}
	available := uint64(MaxAmount)
	for index := range p.Legs {
		leg := &p.Legs[index]
		if leg.Amount == 0 || leg.Amount > available {
			return fmt.Errorf("%w %d in leg %d: expected 1 to %d", ErrInvalidAmount, leg.Amount, index+1, available)
		}
		if len(leg.Reference) > MaxReferenceBytes {
			return fmt.Errorf("reference of leg %d has %d bytes, the limit is %d", index+1, len(leg.Reference), MaxReferenceBytes)
		}
		if err := leg.Recipient.Shard.Validate(shardCount); err != nil {
			return err
		}
		available -= leg.Amount
	}
	return nil
}

// NewContent returns the transaction that makes p its authorization's capture with number, from 1. maxFee bounds the fee of each leg.
func (p *Capture) NewContent(network NetworkID, number, maxFee uint64, validUntil Timestamp) TransactionContent {
	content := Operation{Kind: KindCapture, Payload: codec.Encode(p)}.
		NewContent(network, p.Authorization.ComputeAddress(), p.Authorization.GetNonce(number), validUntil)
	content.HasMaxFee, content.MaxFee = true, maxFee
	return content
}

func (t *TransactionContent) validateCapture(capture *Capture, shardCount int) error {
	switch id := &capture.Authorization; {
	case t.Sender != id.ComputeAddress():
		return fmt.Errorf("sender of a capture is %s, expected the slot %s", t.Sender, id.ComputeAddress())
	case t.Nonce <= id.GetNonce(0) || t.Nonce > id.GetNonce(MaxCaptures):
		return fmt.Errorf("nonce of the capture is %d, expected %d to %d", t.Nonce, id.GetNonce(1), id.GetNonce(MaxCaptures))
	}
	return capture.Validate(shardCount)
}

// ComputeCaptureDigest returns the Reference in the slot's receipt of a KindCapture. It is equal for all signings of one capture
// by one key. That receipt is public, and the secret in the payload keeps the digest from confirming a guess.
func (t *TransactionContent) ComputeCaptureDigest() []byte {
	digest := sha256.Sum256(append(append(tagCaptureDigest.AppendEncoding(make([]byte, 0, 256)), t.Key[:]...), t.Payload...))
	return digest[:]
}

// ComputeLegID returns the TransactionID in the receipts of the leg at legIndex of the capture with number.
func (i *AuthorizationID) ComputeLegID(number uint64, legIndex int) Hash {
	var c codec.Codec
	c.Reset(make([]byte, 0, 48))
	c.Tag(tagLegID)
	i.Code(&c)
	c.Uint64(&number)
	return sha256.Sum256(append(c.Buffer(), uint8(legIndex)))
}
