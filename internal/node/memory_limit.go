package node

import (
	"math"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// memoryLimitInterval is how often the limit is read, because a container can be resized while it runs.
	memoryLimitInterval = time.Second
	// softLimitPercent leaves the rest to fragmentation, thread stacks and allocations during a collection.
	softLimitPercent = 75
)

// memoryLimit holds the last result of readMemoryLimit.
var memoryLimit atomic.Uint64

// GetMemoryLimit returns the bytes that the process of an open Node may use.
func GetMemoryLimit() uint64 { return memoryLimit.Load() }

// readMemoryLimit returns the lowest of the machine's memory, the cgroup's limit and the limit of the data segment, in bytes.
func readMemoryLimit() uint64 {
	limitBytes := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, readDataLimit} {
		if byteCount, err := readLimit(); err == nil && byteCount > 0 {
			limitBytes = min(limitBytes, byteCount)
		}
	}
	return limitBytes
}

// followMemoryLimit keeps memoryLimit and Go's soft limit current. A lower GOMEMLIMIT stays in effect.
var followMemoryLimit = sync.OnceFunc(func() {
	configuredBytes := debug.SetMemoryLimit(-1)
	updateLimit := func() {
		if limitBytes := readMemoryLimit(); memoryLimit.Swap(limitBytes) != limitBytes {
			debug.SetMemoryLimit(min(configuredBytes, int64(limitBytes/100*softLimitPercent)))
		}
	}
	updateLimit()
	go func() {
		for range time.Tick(memoryLimitInterval) {
			updateLimit()
		}
	}()
})
