package host

import (
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

// ThrottleCommand is the subcommand of this program that must call RunThrottle.
const ThrottleCommand = "throttle"

// throttle is a process that limits the CPU share of one node. The host's own process is too busy to keep its timing.
type throttle struct {
	command  *exec.Cmd
	cpuShare float64
}

// computeCPUShare returns the lowest cpu_share of the throttle faults that are active at offset, or 1.
func (n *nodeRunner) computeCPUShare(offset time.Duration) float64 {
	cpuShare := 1.0
	for _, fault := range n.listFaults(benchmark.FaultThrottle) {
		if fault.IsActive(offset) {
			cpuShare = min(cpuShare, fault.CPUShare)
		}
	}
	return cpuShare
}

// setCPUShare starts, replaces or, for a cpuShare of 1, ends the throttle of the node, which must be running and not paused.
func (n *nodeRunner) setCPUShare(cpuShare float64) error {
	if n.throttle != nil && n.throttle.cpuShare == cpuShare {
		return nil
	}
	n.endThrottle()
	if cpuShare == 1 {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, ThrottleCommand, strconv.Itoa(n.running.PID()), strconv.FormatFloat(cpuShare, 'f', -1, 64))
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return n.wrapError("throttle", err)
	}
	n.throttle = &throttle{command, cpuShare}
	return nil
}

// endThrottle leaves the node running at full speed.
func (n *nodeRunner) endThrottle() {
	if n.throttle != nil {
		// These fail only for a process that has exited.
		_, _, _ = n.throttle.command.Process.Kill(), n.throttle.command.Wait(), n.running.Resume()
		n.throttle = nil
	}
}
