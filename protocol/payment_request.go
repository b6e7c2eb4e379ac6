package protocol

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	requestLinkScheme = "nalora:"
	// requestMarker precedes the request's ID at the end of its payment's reference.
	requestMarker   = "req:"
	requestIDLength = 20 // Base32 digits, so 100 bits.
	// MaxRequestReferenceBytes leaves room for a space, the marker and the ID in the payment's reference.
	MaxRequestReferenceBytes = MaxReferenceBytes - 1 - len(requestMarker) - requestIDLength
	maxRequestLinkBytes      = 512
)

// ErrInvalidRequest is wrapped by every error of a payment request's content or link.
var ErrInvalidRequest = errors.New("invalid payment request")

var tagPaymentRequest = codec.Tag{Domain: "RQ", Version: 1}

// linkEncoding needs no escapes in a URL or a shell, and in upper case fits the alphanumeric mode of a QR code.
var linkEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// PaymentRequest is a payee's signed demand for one payment. The ledger sees only the transfer that pays it.
// Its text form is a nalora: link.
type PaymentRequest struct {
	Network   NetworkID
	Payee     Address
	Amount    uint64
	Reference string
	IssuedAt  Timestamp // A block time of the payee's shard that precedes the request, and so every credit for it.
	ExpiresAt Timestamp
	Salt      [8]byte // Distinguishes requests with equal terms.
	Key       PublicKey
	Signature Signature
}

func (r *PaymentRequest) codeContent(c *codec.Codec) {
	c.Tag(tagPaymentRequest)
	r.Network.Code(c)
	r.Payee.Code(c)
	c.Varint(&r.Amount)
	c.String(&r.Reference, MaxRequestReferenceBytes)
	r.IssuedAt.Code(c)
	r.ExpiresAt.Code(c)
	c.Fixed(r.Salt[:])
	r.Key.Code(c)
}

// Code implements codec.Value.
func (r *PaymentRequest) Code(c *codec.Codec) {
	r.codeContent(c)
	r.Signature.Code(c)
}

// EncodeContent returns the message that Key signs.
func (r *PaymentRequest) EncodeContent() []byte {
	var c codec.Codec
	r.codeContent(&c)
	return c.Buffer()
}

// ComputeHash excludes the signature, so that a second signature of one content is not a second request.
func (r *PaymentRequest) ComputeHash() Hash { return sha256.Sum256(r.EncodeContent()) }

// ComputeID returns the start of the hash, by which a payment's reference names the request.
func (r *PaymentRequest) ComputeID() string {
	hash := r.ComputeHash()
	return linkEncoding.EncodeToString(hash[:])[:requestIDLength]
}

// FormatPaymentReference returns the reference of the transfer that pays the request.
func (r *PaymentRequest) FormatPaymentReference() string {
	if r.Reference == "" {
		return requestMarker + r.ComputeID()
	}
	return r.Reference + " " + requestMarker + r.ComputeID()
}

// NamesRequest reports whether a transfer's reference has the form of FormatPaymentReference.
func NamesRequest(reference []byte) bool {
	end := len(reference) - requestIDLength
	return end >= len(requestMarker) && string(reference[end-len(requestMarker):end]) == requestMarker
}

// HasAddressKey reports whether Key is the one from which the payee's address derives.
func (r *PaymentRequest) HasAddressKey() bool { return NewAddress(r.Payee.Shard, r.Key) == r.Payee }

// ValidateContent checks the fields that do not depend on a network or a signature.
func (r *PaymentRequest) ValidateContent() error {
	switch {
	case r.Amount == 0 || r.Amount > MaxAmount:
		return fmt.Errorf("%w: the amount is %d, expected 1 to %d minor units", ErrInvalidRequest, r.Amount, uint64(MaxAmount))
	case len(r.Reference) > MaxRequestReferenceBytes:
		return fmt.Errorf("%w: the reference has %d bytes, expected at most %d",
			ErrInvalidRequest, len(r.Reference), MaxRequestReferenceBytes)
	case !utf8.ValidString(r.Reference) || strings.ContainsFunc(r.Reference, unicode.IsControl):
		return fmt.Errorf("%w: the reference is %q, expected UTF-8 without control characters", ErrInvalidRequest, r.Reference)
	case r.IssuedAt < 0 || r.ExpiresAt <= r.IssuedAt || r.ExpiresAt > maxRequestExpiry:
		return fmt.Errorf("%w: expected an expiry after the time of issue and before the year 9000", ErrInvalidRequest)
	}
	return nil
}

// maxRequestExpiry keeps each time of a request within the years that RFC 3339 can write.
const maxRequestExpiry Timestamp = 221_845_392_000_000_000

// Verify checks the content, and that Key has signed it for a network of shardCount shards. It does not check the expiry.
func (r *PaymentRequest) Verify(network NetworkID, shardCount int) error {
	if err := r.ValidateContent(); err != nil {
		return err
	}
	if !r.Key.Verify(r.EncodeContent(), &r.Signature) {
		return fmt.Errorf("%w: the signature does not match, so the link was altered", ErrInvalidRequest)
	}
	if r.Network != network {
		return fmt.Errorf("%w: %w: it is for %s, expected %s", ErrInvalidRequest, ErrWrongNetwork, r.Network, network)
	}
	if err := r.Payee.Shard.Validate(shardCount); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return nil
}

// String returns the link.
func (r *PaymentRequest) String() string {
	return requestLinkScheme + linkEncoding.EncodeToString(codec.Encode(r))
}

// ParsePaymentRequest decodes a link in either case, and ignores white space in it. It does not verify the request.
func ParsePaymentRequest(link string) (*PaymentRequest, error) {
	if len(link) > maxRequestLinkBytes {
		return nil, fmt.Errorf("%w: the link has %d bytes, expected at most %d", ErrInvalidRequest, len(link), maxRequestLinkBytes)
	}
	digits, hasScheme := strings.CutPrefix(strings.ToLower(strings.Join(strings.Fields(link), "")), requestLinkScheme)
	if !hasScheme {
		return nil, fmt.Errorf("%w: the link is %.20q, expected it to start with %q", ErrInvalidRequest, link, requestLinkScheme)
	}
	request := &PaymentRequest{}
	encoded, err := linkEncoding.DecodeString(digits)
	if err == nil {
		err = codec.Decode(encoded, request)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the link is truncated, altered or of a later release: %w", ErrInvalidRequest, err)
	}
	return request, nil
}
