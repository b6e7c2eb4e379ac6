package paged

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugePageBytes divides the units in which the runtime maps its heap.
const hugePageBytes = 2 << 20

// adviseHugePages covers the whole large pages that memory overlaps. The first access to a partly advised one would map a small page.
func adviseHugePages(memory []byte) {
	begin := uintptr(unsafe.Pointer(&memory[0]))
	length := (begin%hugePageBytes + uintptr(len(memory)) + hugePageBytes - 1) &^ (hugePageBytes - 1)
	// A kernel without transparent huge pages refuses, which costs only time.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, begin&^(hugePageBytes-1), length, unix.MADV_HUGEPAGE)
}
