package digest_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol/digest"
)

func makeBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // Never fails.
	return data
}

func requireDigests(t *testing.T, messages [][]byte) {
	digests := make([][32]byte, len(messages)+1)
	digest.SumMessages(digests, messages)
	for index, message := range messages {
		require.Equal(t, sha256.Sum256(message), digests[index], "message %d of %d has %d bytes", index, len(messages), len(message))
	}
	require.Zero(t, digests[len(messages)])
}

func TestSumMessagesMatchesTheStandardLibrary(t *testing.T) {
	data, random := makeBytes(2000), rand.New(rand.NewPCG(1, 2))
	for length := range 1100 {
		requireDigests(t, slices.Repeat([][]byte{data[length%7:][:length]}, 16))
		messages := make([][]byte, length%50)
		for index := range messages {
			messages[index] = data[random.IntN(900):][:random.IntN(length+1)]
		}
		requireDigests(t, messages)
	}
	requireDigests(t, make([][]byte, 20))
}

func TestSumPairsMatchesTheStandardLibraryInPlace(t *testing.T) {
	for _, count := range []int{0, 1, 3, 4, 15, 16, 17, 20, 47, 1024, 1100} {
		data := makeBytes(64*count + 32)
		var nodes [][32]byte
		for node := range slices.Chunk(data, 32) {
			nodes = append(nodes, [32]byte(node))
		}
		expected := slices.Clone(nodes)
		for index := range count {
			expected[index] = sha256.Sum256(data[64*index:][:64])
		}
		digest.SumPairs(nodes[:count], nodes)
		require.Equal(t, expected, nodes)
	}
}

func FuzzSumMessages(f *testing.F) {
	f.Add(makeBytes(600), []byte{0, 1, 55, 56, 63, 64, 119, 120, 255})
	f.Fuzz(func(t *testing.T, data, lengths []byte) {
		var messages [][]byte
		for index, length := range lengths {
			message := data[min(index, len(data)):]
			messages = append(messages, message[:min(int(length), len(message))])
		}
		requireDigests(t, messages)
	})
}

func BenchmarkSum(b *testing.B) {
	for _, count := range []int{1, 2, 4, 6, 128} {
		digests, children := make([][32]byte, count), make([][32]byte, 2*count)
		measure := func(name string, sum func()) {
			b.Run(fmt.Sprintf("%s/count=%d", name, count), func(b *testing.B) {
				for b.Loop() {
					sum()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/digest")
			})
		}
		measure("pairs", func() { digest.SumPairs(digests, children) })
		for _, length := range []int{36, 136, 186} {
			messages := slices.Collect(slices.Chunk(makeBytes(count*length), length))
			measure(fmt.Sprintf("bytes=%d", length), func() { digest.SumMessages(digests, messages) })
		}
	}
}
