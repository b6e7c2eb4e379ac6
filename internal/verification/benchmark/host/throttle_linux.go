package host

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// throttleQuantum is the time for which a throttled process runs between two stops.
const throttleQuantum = time.Millisecond

// RunThrottle lets the process pid run for cpuShare of the time, with SIGSTOP and SIGCONT, until it exits. Each stop is
// proportional to the measured time of the quantum before it, so late timers do not change the share.
func RunThrottle(pid int, cpuShare float64) error {
	if pid <= 0 || !(cpuShare > 0 && cpuShare <= 1) {
		return fmt.Errorf("expected a positive pid and a cpu_share above 0 and up to 1, got %d and %v", pid, cpuShare)
	}
	target, err := os.FindProcess(pid) // It holds a pidfd, so no signal reaches a later process with this pid.
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	// Without the target's cores and a real-time priority, the stops are longer and less regular, and the share is the same.
	if cpuSet := new(unix.CPUSet); unix.SchedGetaffinity(pid, cpuSet) == nil {
		_ = unix.SchedSetaffinity(0, cpuSet)
	}
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
	var stopDebt time.Duration
	for target.Signal(unix.SIGCONT) == nil {
		resumedAt := time.Now()
		sleepInKernel(throttleQuantum)
		_ = target.Signal(unix.SIGSTOP) // The next SIGCONT detects an exit.
		stoppedAt := time.Now()
		runTime := min(stoppedAt.Sub(resumedAt), 2*throttleQuantum)
		stopDebt = max(stopDebt, -2*throttleQuantum) + time.Duration(float64(runTime)*(1-cpuShare)/cpuShare)
		sleepInKernel(stopDebt)
		stopDebt -= time.Since(stoppedAt)
	}
	return nil
}

// sleepInKernel bypasses the Go scheduler, whose other threads have no real-time priority.
func sleepInKernel(duration time.Duration) {
	remaining := unix.NsecToTimespec(max(0, duration.Nanoseconds()))
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		err = unix.Nanosleep(&remaining, &remaining)
	}
}
