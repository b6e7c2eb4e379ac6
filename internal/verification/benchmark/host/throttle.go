package host

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

// ThrottleCommand is the subcommand of this program that must call RunThrottle.
const ThrottleCommand = "throttle"

// throttle limits the CPU share of one process through another, because the host's own is too busy to keep the timing.
type throttle struct {
	command  *exec.Cmd // Nil at full speed.
	cpuShare float64
}

// computeCPUShare returns the lowest cpu_share of the throttle faults that are active at offset, or 1.
func computeCPUShare(faults []*benchmark.Fault, offset time.Duration) float64 {
	cpuShare := 1.0
	for _, fault := range faults {
		if fault.Type == benchmark.FaultThrottle && fault.IsActive(offset) {
			cpuShare = min(cpuShare, fault.CPUShare)
		}
	}
	return cpuShare
}

// setShare starts the stopped throttle for the process pid, unless cpuShare is 1.
func (t *throttle) setShare(pid int, cpuShare float64) error {
	if cpuShare == 1 {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, ThrottleCommand, strconv.Itoa(pid), strconv.FormatFloat(cpuShare, 'f', -1, 64))
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return fmt.Errorf("throttle process %d: %w", pid, err)
	}
	t.command, t.cpuShare = command, cpuShare
	return nil
}

// stop reports whether the throttle was running. Its target then needs SIGCONT.
func (t *throttle) stop() (wasRunning bool) {
	if wasRunning = t.command != nil; wasRunning {
		_, _ = t.command.Process.Kill(), t.command.Wait() // The errors only say that it has exited.
		t.command = nil
	}
	return wasRunning
}

// endThrottle leaves the node running at full speed, and reports whether it was throttled.
func (n *nodeRunner) endThrottle() (wasThrottled bool) {
	if wasThrottled = n.throttle.stop(); wasThrottled {
		_ = n.running.Resume() // It fails only after a crash, which is reported.
	}
	return wasThrottled
}
