package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// minHeadroomBytes is how far a large heap may always grow between two collections.
const minHeadroomBytes = 128 << 20

// computeGCPercent returns a GOGC of at most maxPercent under which only the scannable part of a large heap
// earns headroom. The accounts and their tree hold no pointers, so they add nothing to the cost of a collection,
// but the default would double their memory.
func computeGCPercent(liveBytes, scannableBytes uint64, maxPercent int) int {
	headroomBytes := max(minHeadroomBytes, scannableBytes*uint64(maxPercent)/100)
	return int(min(uint64(maxPercent), 100*headroomBytes/max(1, liveBytes)+1))
}

// limitHeapGrowth applies computeGCPercent after every collection, unless GOGC is off.
func limitHeapGrowth() {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	if maxPercent := int(samples[0].Value.Uint64()); maxPercent > 0 {
		adjustGCPercent(maxPercent, maxPercent)
	}
}

// adjustGCPercent replaces currentPercent if need be, and schedules itself for after the next collection.
func adjustGCPercent(currentPercent, maxPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), maxPercent)
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), func(percent int) { adjustGCPercent(percent, maxPercent) }, percent)
}
