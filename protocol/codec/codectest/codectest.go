// Package codectest checks the properties that every canonical encoding and every proof must have.
package codectest

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol/codec"
)

// Pointer constrains a type parameter to *T, where *T has a canonical encoding.
type Pointer[T any] interface {
	*T
	codec.Value
}

// CloneValue returns a copy of value that shares no memory with it, as a peer decodes it. It panics
// if the encoding of value is invalid.
func CloneValue[T any, P Pointer[T]](value P) P {
	clone := P(new(T))
	if err := codec.Decode(codec.Encode(value), clone); err != nil {
		panic(err)
	}
	return clone
}

// CheckCanonical decodes data into the zero value target. It requires either an error that wraps
// codec.ErrMalformed or a value whose encoding is data, and reports whether decoding succeeded.
func CheckCanonical(t testing.TB, data []byte, target codec.Value) bool {
	t.Helper()
	if err := codec.Decode(data, target); err != nil {
		require.ErrorIs(t, err, codec.ErrMalformed)
		return false
	}
	require.Equal(t, string(data), string(codec.Encode(target)), "%T has two encodings", target)
	return true
}

// Fuzz is the body of a fuzz target for the decoder of T, with samples as its seed corpus.
func Fuzz[T any, P Pointer[T]](f *testing.F, samples ...P) {
	for _, sample := range samples {
		f.Add(codec.Encode(sample))
	}
	f.Fuzz(func(t *testing.T, data []byte) { CheckCanonical(t, data, P(new(T))) })
}

// ListMutations yields a description and a copy of data for each single change: a flipped low or high
// bit, an inserted byte, a removed byte, or a truncation, at every offset.
func ListMutations(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for offset, value := range data {
			before, after := data[:offset], data[offset+1:]
			for kind, mutation := range [][]byte{
				slices.Concat(before, []byte{value ^ 0x01}, after),
				slices.Concat(before, []byte{value ^ 0x80}, after),
				slices.Concat(before, []byte{value, 0}, after),
				slices.Concat(before, after),
				slices.Clone(before),
			} {
				if !yield(fmt.Sprintf("mutation %d at offset %d of %d", kind, offset, len(data)), mutation) {
					return
				}
			}
		}
	}
}

// RequireTamperEvident requires that verify accepts proof after a round trip, and that every mutation
// of its encoding fails to decode or to verify.
func RequireTamperEvident[T any, P Pointer[T]](t testing.TB, proof P, verify func(P) error) {
	t.Helper()
	encoded, decoded := codec.Encode(proof), P(new(T))
	require.NoError(t, codec.Decode(encoded, decoded))
	require.NoError(t, verify(decoded))
	for description, mutation := range ListMutations(encoded) {
		if decoded := P(new(T)); CheckCanonical(t, mutation, decoded) {
			require.Error(t, verify(decoded), description)
		}
	}
}
