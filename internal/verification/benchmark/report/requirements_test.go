package report

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
)

func measureRequirements(h *history.History) (figures map[string]Number, r *Report) {
	figures, r = map[string]Number{}, Build(h)
	for _, requirement := range r.Requirements {
		figures[requirement.Name] = requirement.Measured
	}
	return figures, r
}

func TestRequirementsDecideTheRun(t *testing.T) {
	h, second := ideal.New(t), benchmark.Duration{Duration: time.Second}
	h.Scenario.Require = benchmark.Requirements{SettlementP9999: second, CertificationGap: second, StallResume: second, StallDrain: second}
	figures, r := measureRequirements(h)
	assert.Equal(t, map[string]Number{
		"certification_gap, ms": 120, "settlement_p9999, ms": 230, "stall_resume, ms": 120, "stall_drain, ms": 130,
		"valid transfers that did not settle": 0, "faults that did not happen": 0,
	}, figures)
	assert.True(t, r.Passed)

	h.Scenario.Require.SameShardP99 = second
	figures, r = measureRequirements(h)
	assert.Equal(t, Number(6130), figures["same_shard_p99, ms"], "a stall excuses no shard's p99")
	assert.False(t, r.Passed || r.IsUndecided())
}

func TestUnplannedStallAndAbsentFaultsMissTheRequirements(t *testing.T) {
	h := ideal.New(t)
	h.Scenario.Require.SettlementP9999.Duration = 5 * time.Second
	h.Scenario.Faults = []benchmark.Fault{{Type: benchmark.FaultKill, Leader: true, Shards: []int{0}}}
	figures, _ := measureRequirements(h)
	assert.Equal(t, Number(8130), figures["settlement_p9999, ms"])
	assert.Equal(t, Number(1), figures["faults that did not happen"])
}

func TestSelectedRanksEqualThoseOfASort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{1, 2, 3, 100, 5000, 300_000} {
		values := make([]Number, length)
		for index := range values {
			values[index] = [...]Number{Number(random.NormFloat64()), Number(random.IntN(5)), 1e9 + Number(random.Float64()),
				Number(math.Inf(1))}[random.IntN(4)]
		}
		ranks := []int{0, length / 7, length / 2, length * 2 / 3, length - 1}
		selected := selectRanks(values, ranks...)
		slices.Sort(values)
		for position, rank := range ranks {
			require.Equal(t, values[rank], selected[position], "rank %d of %d", rank, length)
		}
	}
}

func TestBottleneckIsALateLoadOrTheBusiestProcess(t *testing.T) {
	for expectedCause, bottleneck := range map[string]Bottleneck{
		"none":             {Leader: Utilization{MachineShare: 0.7}},
		"leader":           {Leader: Utilization{MachineShare: 0.9}, Member: Utilization{MachineShare: 0.8}},
		"member":           {Leader: Utilization{OwnShare: 0.1, MachineShare: 0.9}, Member: Utilization{OwnShare: 0.2, MachineShare: 0.9}},
		"gateway":          {Gateway: Utilization{Lag: 900}},
		"load":             {Load: Utilization{Lag: 200}},
		"gateway and load": {Gateway: Utilization{Lag: 900}, Load: Utilization{Lag: 9000}},
	} {
		assert.Equal(t, expectedCause, bottleneck.nameCause())
	}
}
