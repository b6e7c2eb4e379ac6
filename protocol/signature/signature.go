// Package signature signs and verifies with Ed25519 under the ZIP-215 validation rules, which make
// single and batch verification accept exactly the same signatures.
package signature

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Item is one signature to verify.
type Item struct {
	PublicKey *[32]byte
	Signature *[64]byte
	Message   []byte
}

// Verify reports whether the signature of item is valid.
func Verify(item Item) bool {
	return ed25519.VerifyWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215)
}

// FindInvalid verifies items as a batch and returns the ascending indexes of the invalid ones. It is
// safe for concurrent use.
func FindInvalid(items []Item) (invalidIndexes []int) {
	if len(items) == 0 {
		return nil
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(items))
	for _, item := range items {
		verifier.AddWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215)
	}
	_, results := verifier.Verify(rand.Reader)
	for index, isValid := range results {
		if !isValid {
			invalidIndexes = append(invalidIndexes, index)
		}
	}
	return invalidIndexes
}
