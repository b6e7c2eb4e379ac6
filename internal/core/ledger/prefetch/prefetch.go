// Package prefetch asks the processor to load memory into its cache. Unlike a read, the request does not wait for the data.
package prefetch

import "unsafe"

// BatchSize is the number of transactions, credits or keys whose cache misses overlap.
const BatchSize = 16

// Value prefetches all cache lines of the value at pointer.
func Value[T any](pointer *T) { prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// Slice prefetches all cache lines of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// Values is Value for each of pointers. The page walks of the requests overlap, because no other work separates them.
func Values[T any](pointers []*T) {
	for _, pointer := range pointers {
		Value(pointer)
	}
}
