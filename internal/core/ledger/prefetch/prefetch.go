// Package prefetch asks the processor to load memory into its cache. Unlike a read, the request does not wait for the data.
package prefetch

import "unsafe"

// Value prefetches all cache lines of the value at pointer.
func Value[T any](pointer *T) { prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// Bytes prefetches all cache lines of data.
func Bytes(data []byte) {
	if len(data) > 0 {
		prefetchRange(unsafe.Pointer(&data[0]), uintptr(len(data)))
	}
}
