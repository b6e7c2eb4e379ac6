package signature

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCacheSkipsOnlyItemsThatEqualAValidOne(t *testing.T) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("message")
	valid := Item{PublicKey: (*[32]byte)(key[32:]), Signature: (*[64]byte)(ed25519.Sign(key, message)), Message: message}
	otherKey, otherSignature := *valid.PublicKey, *valid.Signature
	otherKey[1]++
	otherSignature[40]++
	items := []Item{
		{PublicKey: &otherKey, Signature: valid.Signature, Message: message},
		valid,
		{PublicKey: valid.PublicKey, Signature: &otherSignature, Message: message},
		{PublicKey: valid.PublicKey, Signature: valid.Signature, Message: message[1:]},
	}
	verifiedCount := 0
	verify := new(validCache).wrapVerifier(func(unknown []Item, _ func()) []int {
		verifiedCount = len(unknown)
		return FindInvalid(unknown)
	})
	for _, expectedCount := range []int{4, 3} {
		assert.Equal(t, []int{0, 2, 3}, verify(items, nil))
		assert.Equal(t, expectedCount, verifiedCount)
	}
}
