package httplimit

import (
	"time"

	"github.com/prometheus/procfs"
)

// utilization holds the busy fractions of the process's cores and of the machine's. machine is 0 on a system without /proc.
type utilization struct{ process, machine float64 }

// cpuMeter measures the utilization since its previous measurement.
type cpuMeter struct {
	coreCount                int
	measuredAt               time.Time
	processTime              time.Duration
	busySeconds, idleSeconds float64 // The machine's cumulative times.
}

func newCPUMeter(now time.Time, coreCount int) *cpuMeter {
	meter := &cpuMeter{coreCount: coreCount}
	meter.measureCPU(now)
	return meter
}

func (m *cpuMeter) measureCPU(now time.Time) (result utilization) {
	processTime := readProcessCPUTime()
	result.process = min((processTime-m.processTime).Seconds()/now.Sub(m.measuredAt).Seconds()/float64(m.coreCount), 1)
	m.measuredAt, m.processTime = now, processTime
	if proc, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := proc.Stat()
		total := statistics.CPUTotal
		busySeconds, idleSeconds := total.User+total.Nice+total.System+total.IRQ+total.SoftIRQ+total.Steal, total.Idle+total.Iowait
		if busy := busySeconds - m.busySeconds; busy > 0 {
			result.machine = min(busy/(busy+idleSeconds-m.idleSeconds), 1)
		}
		m.busySeconds, m.idleSeconds = busySeconds, idleSeconds
	}
	return result
}
