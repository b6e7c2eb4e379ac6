package proxy

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var samplePayment = storedPayment{recipient: protocol.Address{Shard: 1}, amount: 2, reference: []byte("a"), nonce: 3, validUntil: 4}

func TestVersion1PaymentDecodes(t *testing.T) {
	encoded, err := os.ReadFile("testdata/payment-v1.bin")
	require.NoError(t, err)
	var stored storedPayment
	require.NoError(t, codec.Decode(encoded, &stored))
	require.Equal(t, samplePayment, stored)
}

func TestKeyIsAmbiguousIfAnEqualPaymentHasExecutedUnderAnotherNonce(t *testing.T) {
	database, err := pebble.Open(t.TempDir(), &pebble.Options{Logger: errorLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	defer database.Close()
	for key, stored := range map[string]storedPayment{
		"paid": {nonce: 1, amount: 5}, "equal to paid": {nonce: 4, amount: 5},
		"displaced": {nonce: 2, amount: 25}, "unpaid": {nonce: 5, amount: 9},
	} {
		require.NoError(t, database.Set([]byte(key), codec.Encode(&stored), nil))
	}
	keys, err := listAmbiguousKeys(t.Context(), database, map[uint64]transferContent{1: {amount: 5}, 2: {amount: 1}, 3: {amount: 25}}, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"displaced"}, keys)

	var usedNonces protocol.Nonces
	for nonce := range uint64(4) {
		usedNonces.Use(nonce + 1)
	}
	keys, err = listAmbiguousKeys(t.Context(), database, map[uint64]transferContent{2: {amount: 1}}, &usedNonces)
	require.NoError(t, err)
	require.Equal(t, []string{"displaced", "unpaid"}, keys, "a retention has deleted the other debits")
}

func FuzzStoredPayment(f *testing.F) { codectest.Fuzz(f, &samplePayment) }
