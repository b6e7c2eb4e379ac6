package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestPlainDecoderAcceptsOnlyTheCanonicalEncodingOfARecord(t *testing.T) {
	const shard, index = 2, 1
	newStore := func() *recordStore {
		store := &recordStore{shard: shard, isBlinded: true}
		store.growStore(2)
		return store
	}
	encodeRecord := func(store *recordStore) []byte {
		var c codec.Codec
		(&recordCoder{store: store}).codeRecord(index, &c)
		return c.Buffer()
	}
	rapid.Check(t, func(t *rapid.T) {
		source, decoded := newStore(), newStore()
		expected := source.getRecord(index)
		*expected = record{
			keyHash: rapid.Make[[20]byte]().Draw(t, "keyHash"), balance: rapid.Uint64().Draw(t, "balance"),
			highestNonce: rapid.Uint64().Draw(t, "nonce"), entryCount: rapid.Uint64().Draw(t, "entryCount"),
			entryHash: rapid.Make[protocol.Hash]().Draw(t, "entryHash"), linkHash: rapid.Make[protocol.Hash]().Draw(t, "linkHash"),
			blind: rapid.Make[blind]().Draw(t, "blind"),
		}
		if rapid.Bool().Draw(t, "hasKeys") {
			expected.paymentKeys = protocol.KeyChain{Count: rapid.Uint64Min(1).Draw(t, "keyCount"), Hash: expected.linkHash}
		}
		encoded, target := encodeRecord(source), decoded.getRecord(index)
		require.Equal(t, len(encoded), decodePlainRecord(append(encoded, 1, 2), shard, target))
		require.Equal(t, expected, target)
		for position := range encoded {
			require.Zero(t, decodePlainRecord(encoded[:position], shard, target))
			for _, value := range []byte{0, 1, 2, 3, 0x80} {
				altered := append(append(append([]byte{}, encoded[:position]...), value), encoded[position+1:]...)
				altered = append(altered, make([]byte, 64)...)
				if byteCount := decodePlainRecord(altered, shard, target); byteCount > 0 {
					require.Equal(t, altered[:byteCount], encodeRecord(decoded))
				}
			}
		}
	})
}
