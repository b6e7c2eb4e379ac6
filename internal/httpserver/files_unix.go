//go:build unix

package httpserver

import "syscall"

// getOpenFileLimit returns the soft limit, which the Go runtime has raised to the hard limit.
func getOpenFileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return limit.Cur
}
