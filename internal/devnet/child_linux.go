package devnet

import (
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// prepareChild ties command to the calling thread, and restricts that thread to cpus. The child has
// its own process group, so that a terminal's SIGINT reaches only the supervisor.
func prepareChild(command *exec.Cmd, cpus []int) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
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
