package client

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

// signatureTimeout bounds a request to a Signer that other calls wait for, or that outlasts its call.
const signatureTimeout = time.Minute

// Signer signs with an Ed25519 key that may live elsewhere, such as in a hardware security module. It
// must be safe for concurrent use.
type Signer interface {
	PublicKey() protocol.PublicKey
	// Sign returns the plain Ed25519 signature of message, which starts with a domain tag: "NTX" for a
	// transaction, "NRT" for a read token, "NRD" for a delegation, "NOR" for an order and "NRQ" for a payment request.
	// It must return when ctx ends.
	Sign(ctx context.Context, message []byte) (protocol.Signature, error)
}

type keySigner struct{ *protocol.PrivateKey }

// NewKeySigner returns the Signer of a key in memory.
func NewKeySigner(key *protocol.PrivateKey) Signer { return keySigner{key} }

func (s keySigner) Sign(_ context.Context, message []byte) (protocol.Signature, error) {
	return s.PrivateKey.Sign(message), nil
}

// signerError is the failure of a Signer, whose timeout is not that of a gateway.
type signerError struct{ error }

func (e signerError) Unwrap() error { return e.error }

func signMessage(ctx context.Context, signer Signer, message []byte) (protocol.Signature, error) {
	signed, err := signer.Sign(ctx, message)
	if err != nil {
		return signed, signerError{fmt.Errorf("sign with %s: %w", signer.PublicKey(), err)}
	}
	return signed, nil
}
