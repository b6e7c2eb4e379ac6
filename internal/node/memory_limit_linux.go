package node

import (
	"runtime/metrics"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readDataLimit returns what RLIMIT_DATA leaves to Go. That limit also counts memory that is mapped and never used: static buffers,
// and in a build with cgo the stack of each thread.
func readDataLimit() (uint64, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_DATA, &limit); err != nil || limit.Cur == unix.RLIM_INFINITY {
		return limit.Cur, err
	}
	var status procfs.ProcStatus
	if process, err := procfs.Self(); err == nil {
		status, _ = process.NewStatus() // Without it, the whole limit applies.
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(samples)
	foreignBytes := status.VmData - min(status.VmData, samples[0].Value.Uint64())
	return limit.Cur - min(limit.Cur/2, foreignBytes), nil
}
