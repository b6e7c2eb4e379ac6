//go:build !linux

package node

// lowerThreadPriority does nothing, because other systems apply a niceness to the whole process.
func lowerThreadPriority() {}
