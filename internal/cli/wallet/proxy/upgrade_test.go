package proxy

import (
	"os"
	"testing"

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

func FuzzStoredPayment(f *testing.F) { codectest.Fuzz(f, &samplePayment) }
