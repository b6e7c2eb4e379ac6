package host

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// listAllowedCPUs returns the cores on which this process may run.
func listAllowedCPUs() (cpus []int) {
	var cpuSet unix.CPUSet
	if unix.SchedGetaffinity(0, &cpuSet) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < cpuSet.Count(); cpu++ {
		if cpuSet.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// setProcessCPUs restricts every thread of the process pid to cpus. New threads inherit the restriction.
func setProcessCPUs(pid int, cpus []int) error {
	var cpuSet unix.CPUSet
	for _, cpu := range cpus {
		cpuSet.Set(cpu)
	}
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return err
	}
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, &cpuSet); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("set the CPU affinity %v: %w", cpus, err)
		}
	}
	return nil
}
