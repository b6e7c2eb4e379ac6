package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// Between two collections a large heap may always grow by 1/liveBytesPerHeadroom, within these bounds.
const (
	liveBytesPerHeadroom = 4
	minBaseHeadroomBytes = 64 << 20
	maxBaseHeadroomBytes = 128 << 20
)

// An extended headroom is extendedHeadroomFactor times the scannable heap, from maxBaseHeadroomBytes to maxExtendedHeadroomBytes.
// Beside millions of accounts it can reach 1/liveBytesPerHeadroom of the heap, up to largeHeapHeadroomFactor times the scannable part.
const (
	extendedHeadroomFactor   = 4
	largeHeapHeadroomFactor  = 16
	maxExtendedHeadroomBytes = 384 << 20
)

var isHeadroomExtended atomic.Bool

// ExtendHeapHeadroom trades memory for fewer collections while the scannable heap is large, which it is only under load.
func ExtendHeapHeadroom() { isHeadroomExtended.Store(true) }

// computeExtendedGCPercent returns the GOGC of an extended headroom, scaled by configuredPercent.
func computeExtendedGCPercent(liveBytes, scannableBytes uint64, configuredPercent int) int {
	headroomBytes := max(min(extendedHeadroomFactor*scannableBytes, maxExtendedHeadroomBytes),
		min(largeHeapHeadroomFactor*scannableBytes, liveBytes/liveBytesPerHeadroom))
	return int(uint64(configuredPercent) * headroomBytes / max(1, liveBytes))
}

// computeGCPercent returns a GOGC of at most maxPercent under which only the scannable part of a large heap
// earns headroom. The accounts and their tree hold no pointers, so they add nothing to the cost of a collection,
// but the default would double their memory.
func computeGCPercent(liveBytes, scannableBytes, minHeadroomBytes uint64, maxPercent int) int {
	headroomBytes := max(minHeadroomBytes, min(liveBytes/liveBytesPerHeadroom, maxBaseHeadroomBytes), scannableBytes*uint64(maxPercent)/100)
	return int(min(uint64(maxPercent), 100*headroomBytes/max(1, liveBytes)+1))
}

// readGCPercent returns the current GOGC, which is negative if it is off.
func readGCPercent() int {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// PostponeCollection doubles the heap's headroom until the next collection. The memory limit still applies. It waits for a
// running collection.
func PostponeCollection() { debug.SetGCPercent(2 * readGCPercent()) }

// limitHeapGrowth applies computeGCPercent after every collection, unless GOGC is off.
func limitHeapGrowth() {
	if maxPercent := readGCPercent(); maxPercent > 0 {
		adjustGCPercent(maxPercent)
	}
}

// adjustGCPercent changes GOGC if need be, and schedules itself for after the next collection.
func adjustGCPercent(maxPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	liveBytes, scannableBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	percent := computeGCPercent(liveBytes, scannableBytes, minBaseHeadroomBytes, maxPercent)
	if isHeadroomExtended.Load() {
		percent = max(computeGCPercent(liveBytes, scannableBytes, maxBaseHeadroomBytes, maxPercent),
			computeExtendedGCPercent(liveBytes, min(scannableBytes, liveBytes), maxPercent))
	}
	if floor := minHeapGoal.Load(); floor > liveBytes && liveBytes > 0 {
		percent = max(percent, int(100*(floor-liveBytes)/liveBytes))
	}
	if percent != readGCPercent() {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), adjustGCPercent, maxPercent)
}
