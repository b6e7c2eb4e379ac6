//go:build (amd64 || arm64) && !purego

package prefetch

import "unsafe"

// prefetchRange prefetches the 64-byte lines that hold the byteCount bytes from address on.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, byteCount uintptr)
