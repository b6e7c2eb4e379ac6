package httplimit

import (
	"time"

	"github.com/prometheus/procfs"
)

// cpuSample holds cumulative CPU times, in seconds.
type cpuSample struct {
	takenAt                           time.Time
	process, machineBusy, machineIdle float64
}

// takeCPUSample leaves the machine's times at zero on a system without /proc.
func takeCPUSample(now time.Time) cpuSample {
	sample := cpuSample{takenAt: now, process: readProcessCPUTime().Seconds()}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := proc.Stat()
		total := statistics.CPUTotal
		sample.machineBusy = total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ + total.Steal
		sample.machineIdle = total.Idle + total.Iowait
	}
	return sample
}

// cpuMeter measures the process against its cores, and the machine, because the kernel, a tunnel or a
// proxy can spend more time on a connection than the gateway does.
type cpuMeter struct {
	coreCount int
	previous  cpuSample
}

// measureUtilization returns the higher of the two busy fractions since the previous sample.
func (m *cpuMeter) measureUtilization(now time.Time) float64 {
	previous, current := m.previous, takeCPUSample(now)
	m.previous = current
	utilization := (current.process - previous.process) / now.Sub(previous.takenAt).Seconds() / float64(m.coreCount)
	if busy := current.machineBusy - previous.machineBusy; busy > 0 {
		utilization = max(utilization, busy/(busy+current.machineIdle-previous.machineIdle))
	}
	return min(utilization, 1)
}
