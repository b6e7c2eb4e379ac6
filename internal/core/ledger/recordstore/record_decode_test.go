package recordstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestPlainDecoderAcceptsOnlyTheCanonicalEncodingOfARecord(t *testing.T) {
	const shard, index = 2, 1
	newStore := func() *Store {
		store := &Store{Shard: shard}
		store.GrowStore(2)
		return store
	}
	encodeRecord := func(store *Store) []byte {
		var c codec.Codec
		(&Coder{Store: store, HasBlinds: true}).CodeRecord(index, &c)
		stored := store.GetRecord(index)
		require.Equal(t, slices.Concat(stored.LinkHash[:], stored.Blind[:], codec.Encode(new(store.CopyAccount(index)))), c.Buffer())
		return c.Buffer()
	}
	rapid.Check(t, func(t *rapid.T) {
		source, decoded := newStore(), newStore()
		expected := source.GetRecord(index)
		*expected = Record{
			KeyHash: rapid.Make[[20]byte]().Draw(t, "keyHash"), Balance: rapid.Uint64().Draw(t, "balance"),
			HighestNonce: rapid.Uint64().Draw(t, "nonce"), EntryCount: rapid.Uint64().Draw(t, "entryCount"),
			EntryHash: rapid.Make[protocol.Hash]().Draw(t, "entryHash"), LinkHash: rapid.Make[protocol.Hash]().Draw(t, "linkHash"),
			Blind: rapid.Make[Blind]().Draw(t, "blind"),
		}
		if rapid.Bool().Draw(t, "hasKeys") {
			expected.PaymentKeys = protocol.KeyChain{Count: rapid.Uint64Min(1).Draw(t, "keyCount"), Hash: expected.LinkHash}
		}
		encoded, target := encodeRecord(source), decoded.GetRecord(index)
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
