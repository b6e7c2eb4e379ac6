package node

import (
	"os"
	"runtime"
	"runtime/metrics"
)

const prefaultedChunkBytes = 1 << 20

func countCollections() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// prefaultHeap maps the heap's headroom, which the first second of a load would otherwise do. In a virtual machine those page faults
// can take half of a core: see journal/leader-cost.md. It writes to garbage until a collection has ended, or for maxBytes, so it
// needs no more memory than other garbage. It returns the number of bytes.
func prefaultHeap(maxBytes int) (byteCount int) {
	for initialCount := countCollections(); byteCount < maxBytes && countCollections() == initialCount; byteCount += prefaultedChunkBytes {
		chunk := make([]byte, prefaultedChunkBytes)
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
		runtime.KeepAlive(chunk)
		runtime.Gosched()
	}
	return byteCount
}
