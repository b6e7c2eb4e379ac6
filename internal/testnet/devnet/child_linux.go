package devnet

import (
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack equals TimerSlackNSec in the systemd units. It keeps the Go runtime's monitor thread from waking every
// 70 us, and must be inherited because that thread starts before main.
const timerSlack = time.Millisecond

// prepareChild ties command to the calling thread, and sets that thread's timer slack and cpus. The child has
// its own process group, so that a terminal's SIGINT reaches only the supervisor.
func prepareChild(command *exec.Cmd, cpus []int) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack.Nanoseconds()), 0, 0, 0); err != nil {
		return fmt.Errorf("set the timer slack: %w", err)
	}
	if len(cpus) == 0 {
		return nil
	}
	var cpuSet unix.CPUSet
	for _, cpu := range cpus {
		cpuSet.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &cpuSet); err != nil {
		return fmt.Errorf("set the CPU affinity %v: %w", cpus, err)
	}
	return nil
}
