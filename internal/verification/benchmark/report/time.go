package report

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
)

// floorMicrosPerTransfer is the least CPU time in which a validator can verify, execute and store one transfer in the current
// formats, with a third of them across shards. It is computed for Zen 4 in journal/fleet-of-version-4.md.
const floorMicrosPerTransfer = 2.3

// Time says where the time of the load period went.
type Time struct {
	// LimitPerSecond is the network's rate at which the busiest shard's validators would spend all their cores at the floor.
	LimitPerSecond    Number         `json:"limit_per_second"`
	BusiestShardShare Number         `json:"busiest_shard_share"`
	Fsync             Number         `json:"fsync_ms"` // The median of the hosts.
	SameShard         TransferPhases `json:"same_shard"`
	CrossShard        TransferPhases `json:"cross_shard"`
	ValidatorCommits  CommitSpread   `json:"validator_commits"`
	GatewayCommits    CommitSpread   `json:"gateway_commits"`
	Machines          []Machine      `json:"machines"`
	Bottlenecks       []Bottleneck   `json:"bottlenecks"` // By shard.
	Roles             []RoleUsage    `json:"roles"`
	LastNodes         []LastNode     `json:"last_nodes"`
}

func buildTime(h *history.History, nodes []Node) (t Time) {
	rowCounts := make([]int, len(h.Shards))
	for index := range h.Rows {
		source, _ := h.GetRoute(index)
		rowCounts[source]++
	}
	t.BusiestShardShare = divide(slices.Max(rowCounts), len(h.Rows))
	var fsyncTimes []Number
	coreCount := h.Scenario.Network.ValidatorCores
	for _, host := range h.Hosts {
		fsyncTimes, coreCount = append(fsyncTimes, toMillis(host.FsyncMicros)), cmp.Or(coreCount, host.Machine.CoreCount)
	}
	t.LimitPerSecond = divide(Number(coreCount)*1e6/floorMicrosPerTransfer, t.BusiestShardShare)
	t.Fsync = newDistribution(fsyncTimes).P50
	clocks := newBlockClocks(h)
	var lastGateways []LastNode
	parallel.Run(runtime.GOMAXPROCS(0),
		func() { t.SameShard = clocks.measurePhases(false, t.Fsync) },
		func() { t.CrossShard = clocks.measurePhases(true, t.Fsync) },
		func() { t.ValidatorCommits, t.LastNodes = measureCommitSpread(h, nodes, true) },
		func() { t.GatewayCommits, lastGateways = measureCommitSpread(h, nodes, false) })
	t.Roles = buildRoles(h)
	t.Machines = buildMachines(h, t.Roles)
	t.LastNodes = append(t.LastNodes, lastGateways...)
	return t
}
