// Package sampletest compares encodings with the sample files that a release has written.
package sampletest

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var shouldRecord = flag.Bool("record-encodings", false, "write the samples that testdata lacks")

// RequireEncoding requires the file name in testdata to be the encoding of expected, and to decode to it.
func RequireEncoding[T any, P codectest.Pointer[T]](t *testing.T, name string, expected P) {
	t.Helper()
	path, decoded := filepath.Join("testdata", name), P(new(T))
	if _, err := os.Stat(path); err != nil && *shouldRecord {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
		require.NoError(t, os.WriteFile(path, codec.Encode(expected), 0o600))
	}
	sample, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, codec.Decode(sample, decoded))
	require.Equal(t, expected, decoded)
	require.Equal(t, sample, codec.Encode(expected), "the format of %s has changed", path)
}
