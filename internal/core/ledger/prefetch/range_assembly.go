//go:build (amd64 || arm64) && !purego

package prefetch

import "unsafe"

// prefetchRanges prefetches the 64-byte lines that hold the byteCount bytes from each of count addresses on. count must be positive.
//
//go:noescape
func prefetchRanges(addresses unsafe.Pointer, count int, byteCount uintptr)
