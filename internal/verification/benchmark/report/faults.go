package report

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
)

// upgradeObservation extends the period of an upgrade, whose nodes return at once, over their restart.
const upgradeObservation = 3 * time.Second

// Fault describes the effect of one [[fault]] table.
type Fault struct {
	benchmark.Fault
	// MaxCertificationGap covers the fault's shards while it was in force and a quorum was connected.
	MaxCertificationGap Number `json:"max_certification_gap_ms"`
	// OwnShards covers the transfers from or to the fault's shards, and OtherShards all others.
	OwnShards   Comparison `json:"own_shards"`
	OtherShards Comparison `json:"other_shards"`
}

func buildFaults(h *history.History) []Fault {
	faults := []Fault{}
	for _, fault := range h.Scenario.Faults {
		interval := newInterval(fault.At.Duration, fault.ComputeEnd())
		if fault.Type == benchmark.FaultReplace {
			interval.EndMicros = getLoadPeriod(h).EndMicros
		}
		if fault.Type == benchmark.FaultUpgrade {
			interval.EndMicros += upgradeObservation.Microseconds()
		}
		isOwn := func(source, destination int) bool {
			return slices.Contains(fault.Shards, source) || slices.Contains(fault.Shards, destination)
		}
		result := Fault{
			Fault: fault, MaxCertificationGap: findLongestGap(h, fault.Shards, interval), OwnShards: compareLatencies(h, interval, isOwn),
			OtherShards: compareLatencies(h, interval, func(source, destination int) bool { return !isOwn(source, destination) }),
		}
		faults = append(faults, result)
	}
	return faults
}
