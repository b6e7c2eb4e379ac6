package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nalora/nalora/internal/sdk/failover"
)

// In a virtual machine the page faults of a growing heap can take half of a core, just when a load begins. So an idle node maps a
// reserve, and does not collect before its heap has filled that. See journal/leader-cost.md.

const (
	// The reserve of one core is reservedBytesPerAccount for each account, up to maxReservedBytesPerCore.
	reservedBytesPerAccount = 1536
	maxReservedBytesPerCore = 256 << 20
	// A shard with fewer accounts has no load that needs a reserve, and often shares its machine.
	minReservingAccounts = 100_000
	// limitBytesPerReservedByte leaves a node of 1 GiB its ordinary headroom.
	limitBytesPerReservedByte = 16

	// A node is idle if it has not collected for initialIdleInterval, so a catch-up comes first. It maps the reserve again after
	// idleInterval, because Go would return it to the system with the collection that it forces after two minutes.
	initialIdleInterval = 3 * time.Second
	idleInterval        = 30 * time.Second

	prefaultedChunkBytes = 1 << 20
	// prefaultPauseFactor times the duration of a chunk, divided by the cores, is the pause after it.
	prefaultPauseFactor = 8
)

// minHeapGoalBytes is the live heap plus the reserve when that was last mapped, or 0.
var minHeapGoalBytes atomic.Uint64

func computeReservedBytes(accountCount uint64, coreCount int, limitBytes uint64) uint64 {
	if accountCount < minReservingAccounts {
		return 0
	}
	return min(min(accountCount*reservedBytesPerAccount, maxReservedBytesPerCore)*uint64(coreCount), limitBytes/limitBytesPerReservedByte)
}

// computeReserveGCPercent returns the GOGC under which a heap of liveBytes grows to goalBytes.
func computeReserveGCPercent(liveBytes, goalBytes uint64) int {
	return int(100 * (goalBytes - min(goalBytes, liveBytes)) / max(1<<20, liveBytes))
}

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func countCollections() uint64 { return readRuntimeMetric("/gc/cycles/total:gc-cycles") }

// hasSpareMemory reports whether half of the machine's memory is available. It is false on other systems than Linux.
func hasSpareMemory() bool {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	memory, err := fileSystem.Meminfo()
	return err == nil && memory.MemAvailable != nil && memory.MemTotal != nil && *memory.MemAvailable >= *memory.MemTotal/2
}

// maintainHeapReserve runs until ctx ends. A process that shares its cores or has its own GOGC gets no reserve.
func maintainHeapReserve(ctx context.Context, countAccounts func() uint64) {
	coreCount := configureRuntime()
	if coreCount != runtime.NumCPU() || os.Getenv("GOGC") != "" {
		return
	}
	interval := initialIdleInterval
	for collectionCount := countCollections(); failover.Sleep(ctx, interval); collectionCount = countCollections() {
		reservedBytes := computeReservedBytes(countAccounts(), coreCount, GetMemoryLimit())
		if reservedBytes > 0 && countCollections() == collectionCount {
			interval = idleInterval
			reserveHeap(ctx, reservedBytes, coreCount, hasSpareMemory)
		}
	}
}

// reserveHeap raises the heap's goal by reservedBytes, and writes to garbage until a collection has ended. Like other garbage, that
// stays within the memory limit. It gives up the reserve as soon as canContinue reports false.
func reserveHeap(ctx context.Context, reservedBytes uint64, coreCount int, canContinue func() bool) {
	liveBytes := readRuntimeMetric("/gc/heap/live:bytes")
	minHeapGoalBytes.Store(liveBytes + reservedBytes)
	previousPercent := debug.SetGCPercent(max(readGCPercent(), computeReserveGCPercent(liveBytes, liveBytes+reservedBytes)))
	for initialCount := countCollections(); countCollections() == initialCount; {
		startedAt := time.Now()
		if !canContinue() {
			minHeapGoalBytes.Store(0)
			debug.SetGCPercent(previousPercent)
			return
		}
		chunk := make([]byte, prefaultedChunkBytes)
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
		runtime.KeepAlive(chunk)
		if !failover.Sleep(ctx, time.Since(startedAt)*prefaultPauseFactor/time.Duration(coreCount)) {
			return
		}
	}
}
