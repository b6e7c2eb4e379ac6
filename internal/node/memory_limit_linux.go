package node

import "golang.org/x/sys/unix"

// readDataLimit returns RLIMIT_DATA, which on Linux covers the heap.
func readDataLimit() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_DATA, &limit)
	return limit.Cur, err
}
