package node

import (
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync/atomic"
	"time"
)

var minHeapGoal atomic.Uint64

func reserveHeap() {
	megabytes, _ := strconv.Atoi(os.Getenv("NALORA_RESERVE_MB"))
	if megabytes == 0 {
		prefaultHeap(maxBaseHeadroomBytes)
		return
	}
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	minHeapGoal.Store(samples[0].Value.Uint64() + uint64(megabytes)<<20)
	runtime.GC()
	time.Sleep(50 * time.Millisecond)
	prefaultHeap(megabytes << 20)
	prefaultHeap(megabytes << 20)
}
