package report_test

import (
	"encoding/json"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
	"github.com/nalora/nalora/protocol"
)

func TestFiguresOfTheIdealRun(t *testing.T) {
	r := report.Build(ideal.New(t))
	assert.True(t, r.Passed)
	assert.InDelta(t, 6.0/36, float64(r.SettledPerSecond), 1e-9, "a retry is not a distinct transfer")
	assert.Equal(t, report.Distribution{P50: 130, P90: 6130, P99: 6130, Max: 6130, Count: 3}, r.SameShard)
	assert.Equal(t, report.Distribution{P50: 230, P90: 8130, P99: 8130, Max: 8130, Count: 3}, r.CrossShard)
	assert.Equal(t, report.Number(120), r.Shards[1].MaxCertificationGap, "the stall is no gap")
	assert.InDelta(t, 2*3.6e6/6, float64(r.ValidatorCPUPerTransfer), 1e-3)
	require.Len(t, r.Stalls, 1)
	stall := r.Stalls[0]
	assert.Equal(t, []report.Number{10, 20, 120, 20, 130}, []report.Number{
		stall.Begin, stall.End, stall.Resume, stall.Drain, stall.Verified,
	})
	assert.Equal(t, []int{1, 0, 1}, []int{stall.Shard, stall.BlocksCertified, stall.Backlog})
	assert.Equal(t, report.Number(1), stall.OtherShards.SameShardP99Ratio)
	assert.Equal(t, []report.Restart{
		{Node: benchmark.Process{Role: benchmark.RoleValidator, Shard: 1}, At: 20, CatchUp: 120, FirstVote: 120},
	}, r.Restarts)
	assert.Equal(t, []int{2, 1}, []int{r.Timeline[15].Pending, r.Timeline[15].HandoffBacklog})
	assert.Zero(t, r.Timeline[len(r.Timeline)-1].Pending)
}

func TestHandoffsUnderTheOldCommitteeAreCounted(t *testing.T) {
	h := ideal.New(t)
	for _, node := range h.Shards[0].Nodes {
		for position := 30; position < len(node.Commits); position++ {
			node.Commits[position].Epoch = 1
		}
	}
	h.Shards[1].Nodes[3].Credits = []record.Credit{{Height: 30, Count: 1}, {Height: 31, Count: 2}, {Height: 32, SourceEpoch: 1, Count: 4}}
	h.Analyze()
	r := report.Build(h)
	assert.Equal(t, report.Turnover{OldCommitteeHandoffs: 2}, r.Turnover)
	assert.Equal(t, 1, r.Shards[0].EpochChanges)
}

func TestByzantineShareCoversCommitteeWithoutHonestSuccessor(t *testing.T) {
	h := ideal.New(t)
	h.Scenario.Faults = append(h.Scenario.Faults, benchmark.Fault{
		Type: benchmark.FaultByzantine, Behavior: "censor", Shards: []int{0}, Validators: []int{0},
		Duration: benchmark.Duration{Duration: 10 * time.Second},
	})
	var members []record.Member
	for index, stake := range []uint64{31, 54, 15} {
		members = append(members, record.Member{Process: benchmark.Process{Role: benchmark.RoleValidator, Index: index}, Stake: stake})
	}
	for _, node := range h.Shards[0].Nodes {
		node.Committees = []record.Committee{{Members: members}, {Epoch: 1, Members: members[:2]}}
		for position := 30; position < len(node.Commits); position++ {
			node.Commits[position].Epoch = 1
		}
	}
	h.Analyze()
	r := report.Build(h)
	assert.InDelta(t, 31.0/85, float64(r.Shards[0].MaxByzantineShare), 1e-9)
	assert.Zero(t, r.Shards[1].MaxByzantineShare)
	var summary strings.Builder
	r.WriteSummary(&summary)
	assert.Contains(t, summary.String(), "shard 0: up to 36.47% of a committee's stake was Byzantine")

	h.Scenario.Faults[1].Duration.Duration = 2 * time.Second
	h.Analyze()
	assert.InDelta(t, 0.31, float64(report.Build(h).Shards[0].MaxByzantineShare), 1e-9, "the fault ends before the epoch")
}

func TestStartUpCPUIsNotCounted(t *testing.T) {
	h := ideal.New(t)
	for _, node := range h.Nodes {
		node.Samples = []record.Sample{
			{Micros: 100, CPUMicros: 5 * ideal.Second}, {Micros: ideal.End, CPUMicros: 5*ideal.Second + ideal.End/10},
		}
	}
	assert.InDelta(t, 0.1, float64(report.Build(h).ValidatorMaxCPUCores), 1e-3)
}

func TestRefusalForTheFeeHasNoLatency(t *testing.T) {
	h := ideal.New(t)
	h.Outcomes[ideal.RowDuringStall] = record.NewOutcome()
	h.Outcomes[ideal.RowDuringStall].Result = record.ResultRefused
	assert.Equal(t, 3, report.Build(h).SameShard.Count)
	h.Outcomes[ideal.RowDuringStall].Reason = int64(protocol.ReasonInsufficientFunds)
	assert.Equal(t, 2, report.Build(h).SameShard.Count)
}

func TestWakeSeparatesWalletsFromGateways(t *testing.T) {
	const begin = 30 * ideal.Second
	h := ideal.New(t)
	h.Scenario.Wakes = []benchmark.Wake{{At: benchmark.Duration{Duration: 30 * time.Second}, Wallets: 2}}
	h.Wakes = []record.Wake{{
		Reads: []record.BalanceRead{
			{ScheduledMicros: begin, VerifiedMicros: begin + 2*ideal.Second}, {ScheduledMicros: begin, VerifiedMicros: record.Never},
		},
		Turns: []record.WalletTurn{{QueueMicros: 1_500_000}, {QueueMicros: 1_800_000}}, CPUMicros: 8000, CoreCount: 4,
	}}
	// One gateway uses 0.1 cores before the wake-up, and 0.6 during it.
	h.Shards[0].Nodes[3].Samples = []record.Sample{
		{}, {Micros: begin, CPUMicros: begin / 10}, {Micros: begin + 2*ideal.Second, CPUMicros: begin/10 + 1_200_000},
	}
	wake := report.Build(h).Wakes[0]
	assert.Equal(t, report.Distribution{P50: 1500, P90: 1800, P99: 1800, Max: 1800, Count: 2}, wake.QueueTime)
	assert.Equal(t, report.Distribution{P50: 500, P90: 500, P99: 500, Max: 500, Count: 1}, wake.ServiceTime)
	assert.InDeltaSlice(t, []float64{4, 2, 500, 0.6},
		[]float64{
			float64(wake.CPUPerWallet), float64(wake.CPUPerCore), float64(wake.GatewayCPUPerWallet), float64(wake.GatewayMaxCPUCores),
		}, 1e-6)
}

func TestOutputFiles(t *testing.T) {
	h, directory := ideal.New(t), t.TempDir()
	h.Outcomes[ideal.RowDuringStall] = record.NewOutcome()
	h.Errors, h.Loads[0].IDsPath = []string{"<script>"}, filepath.Join(directory, "load-0.ids")
	require.NoError(t, os.WriteFile(h.Loads[0].IDsPath, make([]byte, 32*len(h.Rows)), 0o600))
	r := report.Build(h)
	assert.True(t, math.IsInf(float64(r.SameShard.P99), 1), "a valid transfer that never settles is infinitely late")
	require.NoError(t, report.WriteFiles(directory, h, r))
	require.NoError(t, report.WriteRows(directory, h))
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return string(content)
	}
	lines := strings.Split(strings.ReplaceAll(readFile(report.HistoryFile), strings.Repeat("0", 64), "ID"), "\n")
	assert.Equal(t, []string{
		"row,sender,recipient,amount,kind,nonce,id,scheduled_us,debited_us,final_us,result",
		"0,0,2,10,transfer,1,ID,1000000,1130000,1130000,settled",
		"1,0,1,20,transfer,2,ID,2000000,2130000,2230000,settled",
		"2,0,1,20,retry,2,ID,3000000,3100000,3100000,settled",
		"3,0,3,30,conflict,2,ID,4000000,,4130000,not_executed",
		"4,2,0,5000,overdraft,1,ID,5000000,,5130000,rejected",
		"5,4,0,40,bad_signature,1,ID,6000000,,,refused",
	}, lines[:7])
	assert.Equal(t, "account,balance\n0,1046\n1,948\n2,956\n3,1038\n4,938\n6,1060\n", readFile(report.BalancesFile))
	var decoded map[string]json.RawMessage
	require.NoError(t, json.Unmarshal([]byte(readFile(report.JSONFile)), &decoded))
	for _, key := range []string{
		"settled_per_second", "cross_shard_ms", "shards", "wakes", "validator_cpu_us_per_transfer", "validator_max_rss_bytes", "promises",
	} {
		assert.Contains(t, decoded, key)
	}
	assert.Contains(t, string(decoded["same_shard_ms"]), `"p99": 1e999`)
	page := readFile(report.HTMLFile)
	for _, name := range []string{"throughput.svg", "latency.svg", "backlog.svg", "memory.svg"} {
		image := readFile(filepath.Join(report.PlotDirectory, name))
		require.NoError(t, xml.Unmarshal([]byte(image), new(struct{})), name)
		assert.Contains(t, image, "kill, shards [1]", "%s marks the fault", name)
		assert.Contains(t, page, image)
	}
	assert.NotContains(t, page, "<script>")
	assert.NotContains(t, page, "NaN")
}

func TestUndecidedRunDoesNotPass(t *testing.T) {
	h := ideal.New(t)
	h.Scenario.Load.PhoneLoss, h.Rows[ideal.RowIntoStall].IsPhone = 0.01, true
	h.Outcomes[ideal.RowIntoStall].FinalMicros += 4 * ideal.Second
	r := report.Build(h)
	assert.False(t, r.Passed)
	assert.True(t, r.IsUndecided(), "%+v", r.Promises)
	h.FinalBalances[0].BalanceChange--
	assert.False(t, report.Build(h).IsUndecided(), "a violation decides the run")
}
