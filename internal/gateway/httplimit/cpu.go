package httplimit

import (
	"time"

	"github.com/prometheus/procfs"
)

// cpuMeter measures busy fractions since its previous measurement.
type cpuMeter struct {
	coreCount                int
	measuredAt               time.Time
	processTime              time.Duration
	busySeconds, idleSeconds float64 // The machine's cumulative times. They stay 0 on a system without /proc.
}

func newCPUMeter(now time.Time, coreCount int) *cpuMeter {
	meter := &cpuMeter{coreCount: coreCount}
	meter.measureMachine(now)
	return meter
}

// measureProcess returns the busy fraction of the process's cores.
func (m *cpuMeter) measureProcess(now time.Time) float64 {
	processTime := readProcessCPUTime()
	utilization := (processTime - m.processTime).Seconds() / now.Sub(m.measuredAt).Seconds() / float64(m.coreCount)
	m.measuredAt, m.processTime = now, processTime
	return min(utilization, 1)
}

// measureMachine returns the higher of measureProcess and the machine's busy fraction, because the kernel, a tunnel
// or a proxy can spend more time on a connection than the gateway does.
func (m *cpuMeter) measureMachine(now time.Time) float64 {
	utilization := m.measureProcess(now)
	if proc, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := proc.Stat()
		total := statistics.CPUTotal
		busySeconds, idleSeconds := total.User+total.Nice+total.System+total.IRQ+total.SoftIRQ+total.Steal, total.Idle+total.Iowait
		if busy := busySeconds - m.busySeconds; busy > 0 {
			utilization = max(utilization, busy/(busy+idleSeconds-m.idleSeconds))
		}
		m.busySeconds, m.idleSeconds = busySeconds, idleSeconds
	}
	return min(utilization, 1)
}
