package paged

import "golang.org/x/sys/unix"

// adviseHugePages takes a large allocation, which starts at a page boundary.
func adviseHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without transparent huge pages refuses, which costs only time.
}
