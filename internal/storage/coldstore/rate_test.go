package coldstore

import (
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/storage/objectstore"
)

// distantStore adds distantLatency to each request, and limits each to distantBytesPerSecond.
type distantStore struct{ *slowStore }

const distantLatency, distantBytesPerSecond = 30 * time.Millisecond, 60_000_000

func (s distantStore) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(time.Duration(len(data)) * time.Second / distantBytesPerSecond)
	return s.slowStore.Put(ctx, name, data)
}

func (s distantStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	time.Sleep(time.Duration(len(buffer)) * time.Second / distantBytesPerSecond)
	return s.slowStore.ReadAt(ctx, name, buffer, offset)
}

func BenchmarkArchiveRate(b *testing.B) {
	benchmarkArchiveRate(b, func() objectstore.Store { return objectstore.NewInterruptible(objectstore.Directory(b.TempDir())) })
}

// benchmarkArchiveRate reports the transfers per second that a gateway uploads to two distant stores and releases, from a backlog of
// about 16 full segments, and the peak of the live heap above that of its start.
func benchmarkArchiveRate(b *testing.B, createStore func() objectstore.Store) {
	description := traffic{blockCount: 16 * 16, blockTransfers: 4096, blockInterval: 41 * time.Millisecond, shardCount: 1, signerCount: 3}
	f := &fixture{Node: chaintest.NewNode(b, newTrafficBuilder(b, description).appendBlocks(b), chain.Config{})}
	for _, result := range f.Reference.Results[1:] {
		f.FinalizeThrough(result.Block.Header.Height)
		require.NoError(b, f.Sync())
	}
	releasedEnd := f.GetHeight() - 15 // The last segment is incomplete.
	for _, concurrentSegments := range []int{1, 2, 3, 4} {
		b.Run(fmt.Sprint(concurrentSegments, "-segments"), func(b *testing.B) {
			var peakBytes uint64
			var transferCount int
			for b.Loop() {
				b.StopTimer()
				runtime.GC()
				var config Config
				for range RequiredCopies {
					config.Copies = append(config.Copies, distantStore{newSlowStore(createStore(), distantLatency)})
				}
				ctx, cancel := context.WithCancel(b.Context())
				archive, initialBytes := New(ctx, config), readLiveHeapBytes()
				archiver := archive.NewArchiver(ArchiverConfig{Chain: f.Chain, Receipts: f, ConcurrentSegments: concurrentSegments})
				b.StartTimer()
				var task sync.WaitGroup
				task.Go(func() { archiver.Run(ctx) })
				for ; archive.GetReleasedHeight() < releasedEnd; time.Sleep(10 * time.Millisecond) {
					require.NoError(b, archiver.GetStatus().Err)
					peakBytes = max(peakBytes, max(initialBytes, readLiveHeapBytes())-initialBytes)
				}
				cancel()
				task.Wait()
				for _, result := range f.Reference.Results[1:archive.GetReleasedHeight()] {
					transferCount += len(result.Block.Body.Transactions)
				}
			}
			b.ReportMetric(float64(transferCount)/b.Elapsed().Seconds(), "transfers/s")
			b.ReportMetric(float64(peakBytes>>20), "live-MiB")
		})
	}
}

// readLiveHeapBytes returns the size of the objects that the last garbage collection has marked.
func readLiveHeapBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
