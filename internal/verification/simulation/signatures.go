package simulation

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

type signatureKey struct {
	publicKey protocol.PublicKey
	signature protocol.Signature
	message   string
}

// findInvalidSignatures verifies each distinct signature once per run, for all validators.
func (w *world) findInvalidSignatures(items []signature.Item) (invalidIndexes []int) {
	getKey := func(item *signature.Item) signatureKey {
		return signatureKey{publicKey: *item.PublicKey, signature: *item.Signature, message: string(item.Message)}
	}
	var unknown []signature.Item
	for index := range items {
		if _, isKnown := w.signatureValidity[getKey(&items[index])]; !isKnown {
			unknown = append(unknown, items[index])
			w.signatureValidity[getKey(&items[index])] = true
		}
	}
	for _, index := range signature.FindInvalid(unknown) {
		w.signatureValidity[getKey(&unknown[index])] = false
	}
	for index := range items {
		if !w.signatureValidity[getKey(&items[index])] {
			invalidIndexes = append(invalidIndexes, index)
		}
	}
	return invalidIndexes
}
