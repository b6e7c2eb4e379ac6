package report_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
)

// addHosts gives each node of h a one-core machine that is busy for a fifth of the time, half of it in the node.
func addHosts(h *history.History) {
	const lengthMicros = 36 * ideal.Second
	for _, node := range h.Nodes {
		h.Hosts = append(h.Hosts, &history.Host{
			Name: "host-of-" + node.Process.String(), Processes: []benchmark.Process{node.Process},
			Usage: record.Usage{
				FsyncMicros: 500, ClockOffsets: []record.ClockOffset{{}},
				Machine: record.Machine{
					CoreCount: 1, LengthMicros: lengthMicros, BusyMicros: 20, IOWaitMicros: 5, IdleMicros: 75, ReceivedPacketCount: 3600,
				},
				Activities: []record.Activity{{
					Process: node.Process, LengthMicros: lengthMicros, CPUMicros: lengthMicros / 10,
					MessageCounts: map[string]int64{"relay": 72}, SampleCounts: map[string]int64{"sockets": 3, "files": 1, "signatures": 6},
				}},
			},
		})
	}
}

func listMedians(phases []report.Phase) (medians []report.Number) {
	for _, phase := range phases {
		medians = append(medians, phase.P50)
	}
	return medians
}

func TestTimeDividesTransfersAndMachines(t *testing.T) {
	h := ideal.New(t)
	addHosts(h)
	result := report.Build(h).Time
	assert.Equal(t, []report.Number{0, 100, 20, 10, 130}, listMedians(result.SameShard.Phases))
	assert.Equal(t, []report.Number{0, 100, 20, 80, 20, 10, 230}, listMedians(result.CrossShard.Phases))
	assert.Equal(t, report.Concentration{Value: 14, Share: 1}, result.SameShard.TailSecond, "the stall delays the row of second 14")
	assert.Equal(t, []report.Number{1, 2}, []report.Number{result.SameShard.Limit.P50, result.CrossShard.Limit.P50})
	assert.InDelta(t, 1e6/2.3/0.8, float64(result.LimitPerSecond), 1)
	machine := result.Machines[0]
	assert.InDeltaSlice(t, []float64{0.06, 0.03, 0.01, 0.05, 0.1, 0, 0.75, 2, 100}, []float64{
		float64(machine.Computing), float64(machine.Network), float64(machine.Disk), float64(machine.DiskWait), float64(machine.Outside),
		float64(machine.Stolen), float64(machine.Idle), float64(machine.MessagesPerSecond), float64(machine.ReceivedPacketsPerSecond),
	}, 1e-6)
}

func TestLastNodeIsTheSlowMachineAndNotTheFastClock(t *testing.T) {
	h := ideal.New(t)
	addHosts(h)
	for index, delayMicros := range map[int]int64{1: 40_000, 2: 90_000} {
		for position := range h.Nodes[index].Commits {
			h.Nodes[index].Commits[position].ObservedMicros += delayMicros
		}
	}
	h.Hosts[1].Machine.StolenMicros = 100
	h.Hosts[2].ClockOffsets = []record.ClockOffset{
		{OffsetMicros: 70_000, RoundTripMicros: 50_000},
		{OffsetMicros: 90_000, RoundTripMicros: 2000},
	}
	h.Analyze()
	result := report.Build(h)
	require.NotEmpty(t, result.Time.LastNodes)
	assert.Equal(t, report.Number(60), result.Time.ValidatorCommits.Last.Max)
	var text strings.Builder
	result.WriteTimeTables(&text)
	assert.Contains(t, text.String(), "| validator-0-1 | host-of-validator-0-1 | 40.00 / 40.00 / 40.00 | 0.10 | 0 | 50% | slower machine |")
	assert.Contains(t, text.String(), "| 90.00 ± 1.00 |")
	h.Hosts[3].ClockOffsets = []record.ClockOffset{{OffsetMicros: -300_000}}
	report.Build(h).WriteSummary(&text)
	assert.Contains(t, text.String(), "host-of-gateway-0-0 is off by -300")
}

func TestManyMachinesAreListedByRole(t *testing.T) {
	h := ideal.New(t)
	addHosts(h)
	h.Hosts = append(h.Hosts, &history.Host{Name: "driver", Processes: []benchmark.Process{{Role: benchmark.RoleLoad}}})
	h.Hosts[2].Machine.IdleMicros = 0
	var text strings.Builder
	report.Build(h).WriteTimeTables(&text)
	assert.Contains(t, text.String(), "| Mean of 6 (validator) | 1 |")
	assert.Contains(t, text.String(), "| The least idle: host-of-validator-0-2 |")
}
