package ticket

import (
	"testing"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/storage/sampletest"
)

func TestKeysOfVersion5Decode(t *testing.T) {
	sampletest.RequireEncoding(t, "keys-v1.bin", &keyList{{id: [keyIDBytes]byte{1}, createdAt: 2, secret: datagram.Key{3}}})
}
