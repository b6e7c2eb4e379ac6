//go:build !purego

package digest

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// On a processor with AVX-512, the exported functions never reach these two.
func TestStreamsMatchTheStandardLibrary(t *testing.T) {
	if !hasSHA {
		t.Skip("the processor lacks the SHA extensions")
	}
	data := make([]byte, 2*maxStreamBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // Never fails.
	var messages [][]byte
	for length := maxStreamBytes + sha256.BlockSize; length >= 0; length-- {
		messages = append(messages, data[:length], data[1:][:length], data[2:][:length], data[3:][:length+1])
	}
	digests := make([][32]byte, len(messages))
	require.Equal(t, len(messages), sumMessagesInStreams(digests, messages))
	for index, message := range messages {
		require.Equal(t, sha256.Sum256(message), digests[index], "a message of %d bytes", len(message))
	}

	children := slices.Clone(digests)
	require.Equal(t, 6, sumPairsInStreams(digests[:7], digests))
	for index := range 6 {
		require.Equal(t, sha256.Sum256(slices.Concat(children[2*index][:], children[2*index+1][:])), digests[index])
	}
}
