package mobile

import (
	"context"
	"fmt"

	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/internal/sdk/phrase"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Signer holds an Ed25519 key. The wallet calls it on any thread, also concurrently.
type Signer interface {
	// GetPublicKey returns 32 bytes.
	GetPublicKey() []byte
	// Sign returns the 64-byte signature of message.
	Sign(message []byte) ([]byte, error)
}

// GeneratePhrase returns the 24 recovery words of a new key. Keep them under a key of the Android Keystore, or in the iOS Keychain.
func GeneratePhrase() (string, error) { return phrase.Format(protocol.GeneratePrivateKey()) }

// CreatePhraseSigner returns the Signer of the words of GeneratePhrase, of 'nalora wallet backup' or of the wallet page.
func CreatePhraseSigner(words string) (Signer, error) {
	key, err := phrase.Parse(words)
	if err != nil {
		return nil, addErrorCode(appwallet.WrapInvalidInput(err))
	}
	return keySigner{key}, nil
}

type keySigner struct{ key *protocol.PrivateKey }

func (s keySigner) GetPublicKey() []byte { return codec.Encode(new(s.key.PublicKey())) }

func (s keySigner) Sign(message []byte) ([]byte, error) {
	return codec.Encode(new(s.key.Sign(message))), nil
}

// appSigner is the client.Signer of a Signer.
type appSigner struct {
	signer    Signer
	publicKey protocol.PublicKey
}

func newAppSigner(signer Signer) (adapted appSigner, _ error) {
	if adapted.signer = signer; signer == nil {
		return adapted, fmt.Errorf("%w: signer is null", appwallet.ErrInvalidInput)
	}
	if err := codec.Decode(signer.GetPublicKey(), &adapted.publicKey); err != nil {
		return adapted, fmt.Errorf("%w: expected a public key of 32 bytes: %w", appwallet.ErrInvalidInput, err)
	}
	return adapted, nil
}

func (s appSigner) PublicKey() protocol.PublicKey { return s.publicKey }

// Sign returns when ctx ends, although the app may still be waiting for its user.
func (s appSigner) Sign(ctx context.Context, message []byte) (protocol.Signature, error) {
	var signature protocol.Signature
	signResult := make(chan error, 1)
	go func() {
		encoded, err := s.signer.Sign(message)
		if err == nil {
			err = codec.Decode(encoded, &signature)
		}
		signResult <- err
	}()
	select {
	case err := <-signResult:
		return signature, err
	case <-ctx.Done():
		return protocol.Signature{}, context.Cause(ctx)
	}
}
