package paged

import "unsafe"

const (
	maxSlabBytes = 16 << 20
	// liveValuesPerSlabValue bounds the unused part of the newest slab, and the freed part of the oldest.
	liveValuesPerSlabValue = 64
)

// Allocator hands out values without pointers from slabs, which large pages of virtual memory can back. The garbage collector frees
// a slab with its last value, so values should be dropped in the order of their allocation. The zero value is ready for use.
type Allocator[Value any] struct{ unused []Value }

// Allocate returns a zero value without touching its memory. liveCount is the number of values that are in use, or soon will be.
func (a *Allocator[Value]) Allocate(liveCount int) *Value {
	if len(a.unused) == 0 {
		a.unused = MakeSlice[Value](min(1+liveCount/liveValuesPerSlabValue, maxSlabBytes/int(unsafe.Sizeof(a.unused[0]))))
	}
	value := &a.unused[0]
	a.unused = a.unused[1:]
	return value
}

// MakeSlice is make for a slice that is accessed at random. Large pages spare those accesses most misses of the TLB.
func MakeSlice[Element any](length int) []Element {
	const minHugeBytes = 256 << 10 // Adjacent slices share a large page.
	elements := make([]Element, length)
	if byteCount := length * int(unsafe.Sizeof(elements[0])); byteCount >= minHugeBytes {
		adviseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), byteCount))
	}
	return elements
}
