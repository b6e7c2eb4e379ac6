package keyindex

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// The default has a nonzero digit at every level, which is the worst case of its size.
var benchmarkKeyCount = flag.Uint64("keys", 10_100_000, "the number of keys in BenchmarkLargeIndex")

// generateKeys passes the first keyCount keys of a fixed history to visit, a page at a time.
func generateKeys(keyCount uint64, visit func([]protocol.PaymentKey)) {
	random, keys := rand.NewChaCha8([32]byte{}), make([]protocol.PaymentKey, 1<<16)
	for ; keyCount > 0; keyCount -= uint64(len(keys)) {
		keys = keys[:min(keyCount, uint64(len(keys)))]
		for index := range keys {
			_, _ = random.Read(keys[index][:])
		}
		visit(keys)
	}
}

// BenchmarkLargeIndex times the lookup of unused keys and the opening of a directory, without a network.
func BenchmarkLargeIndex(b *testing.B) {
	var chain protocol.KeyChain
	generateKeys(*benchmarkKeyCount, func(keys []protocol.PaymentKey) { chain = chain.Extend(keys...) })
	config := Config{Directory: b.TempDir()}
	index := New(config)
	source := Source{
		ReadChain: func() (protocol.KeyChain, error) { return chain, nil },
		FetchKeys: func(start, target protocol.KeyChain) (*Builder, error) {
			builder := index.NewBuilder(start, target)
			generateKeys(target.Count, func(keys []protocol.PaymentKey) { require.NoError(b, builder.AddKeys(keys)) })
			return builder, nil
		},
	}
	startedAt := time.Now()
	require.NoError(b, index.Update(source))
	untilReady := time.Since(startedAt)
	require.NoError(b, index.Close())
	untilStored := time.Since(startedAt)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)

	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			index = New(config)
			require.NoError(b, index.Update(source))
			require.NoError(b, index.Close())
		}
		b.ReportMetric(untilReady.Seconds(), "build-s")
		b.ReportMetric(untilStored.Seconds(), "build-and-store-s")
		b.ReportMetric(float64(memory.HeapSys>>20), "build-heap-MiB")
	})
	// A process is warm once its lookups have filled the pages' filters.
	for _, warmUpCount := range []uint64{0, min(*benchmarkKeyCount, maxFilteredKeys) / 8} {
		b.Run(fmt.Sprint("FindUnusedKey/after_", warmUpCount), func(b *testing.B) {
			index = New(config)
			require.NoError(b, index.Update(source))
			defer func() { require.NoError(b, index.Close()) }()
			random := rand.NewChaCha8([32]byte{1})
			findRandomKey := func() {
				var key protocol.PaymentKey
				_, _ = random.Read(key[:])
				if _, isUsed, err := index.FindKey(key); isUsed || err != nil {
					b.Fatalf("isUsed %t, error %v", isUsed, err)
				}
			}
			for range warmUpCount {
				findRandomKey()
			}
			for b.Loop() {
				findRandomKey()
			}
			b.ReportMetric(float64(len(index.listRuns())), "files")
		})
	}
}
