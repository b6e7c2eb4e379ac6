package history

import (
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Host is one machine that left a record.
type Host struct {
	record.Usage
	Name      string
	Processes []benchmark.Process
}

// GetClockOffset returns the measurement of the host's clock that has the smallest error, or zeros if there is none.
func (h *Host) GetClockOffset() record.ClockOffset {
	if len(h.ClockOffsets) == 0 {
		return record.ClockOffset{}
	}
	return slices.MinFunc(h.ClockOffsets, func(a, b record.ClockOffset) int { return int(a.RoundTripMicros - b.RoundTripMicros) })
}

// FindHost returns the host of process, or an empty one if that left no record.
func (h *History) FindHost(process benchmark.Process) *Host {
	for _, host := range h.Hosts {
		if slices.Contains(host.Processes, process) {
			return host
		}
	}
	return &Host{}
}

// FindActivity returns an empty activity if process did not run throughout the load period.
func (h *Host) FindActivity(process benchmark.Process) record.Activity {
	if index := slices.IndexFunc(h.Activities, func(activity record.Activity) bool { return activity.Process == process }); index >= 0 {
		return h.Activities[index]
	}
	return record.Activity{Process: process}
}
