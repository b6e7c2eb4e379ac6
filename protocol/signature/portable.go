package signature

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// maxPortableItems bounds the items that one invalid signature causes to be verified one by one.
const maxPortableItems = 128

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func verifyPortably(item Item) bool {
	return ed25519.VerifyWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215)
}

func findInvalidPortably(items []Item) (invalidIndexes []int) {
	for first := 0; first < len(items); first += maxPortableItems {
		chunk := items[first:min(len(items), first+maxPortableItems)]
		if len(chunk) > 1 && verifyBatchPortably(chunk) {
			continue
		}
		for index, item := range chunk {
			if !verifyPortably(item) {
				invalidIndexes = append(invalidIndexes, first+index)
			}
		}
	}
	return invalidIndexes
}

func verifyBatchPortably(items []Item) bool {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(items))
	verifier.ForceNoPublicKeyExpansion()
	for _, item := range items {
		verifier.AddWithOptions(item.PublicKey[:], item.Message, item.Signature[:], zip215)
	}
	return verifier.VerifyBatchOnly(rand.Reader)
}
