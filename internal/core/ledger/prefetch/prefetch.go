// Package prefetch asks the processor to load memory into its cache. Unlike a read, the request does not wait for the data.
package prefetch

import "unsafe"

// BatchSize is the number of transactions, credits or keys whose cache misses overlap.
const BatchSize = 8

// Value prefetches all cache lines of the value at pointer.
func Value[T any](pointer *T) { prefetchRanges(unsafe.Pointer(&pointer), 1, unsafe.Sizeof(*pointer)) }

// Slice prefetches all cache lines of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		first := &elements[0]
		prefetchRanges(unsafe.Pointer(&first), 1, uintptr(len(elements))*unsafe.Sizeof(*first))
	}
}

// Values is Value for each of pointers. The page walks of the requests overlap, because no other work separates them.
func Values[T any](pointers []*T) {
	if len(pointers) > 0 {
		prefetchRanges(unsafe.Pointer(&pointers[0]), len(pointers), unsafe.Sizeof(*pointers[0]))
	}
}
