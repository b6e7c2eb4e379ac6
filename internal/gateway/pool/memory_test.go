package pool

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

// The transactions of a request share their allocations, so one reference would keep all of them.
func TestPoolKeepsNoReferenceToItsRequest(t *testing.T) {
	f, content := newFixture(t), newContent(1, 1)
	content.Payload = make([]byte, 32)
	transaction := content.Sign(signingKey)
	decoded, encoded, payload := weak.Make(transaction), weak.Make(&transaction.Bytes()[0]), weak.Make(&transaction.Payload[0])
	f.submit(transaction)
	runtime.GC()
	require.Nil(t, decoded.Value())
	require.Nil(t, encoded.Value())
	require.Nil(t, payload.Value())
	require.Equal(t, 1, f.GetStats().Size)
}
