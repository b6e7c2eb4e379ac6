package report

import (
	"sort"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Resources holds the usage that the operating system reported. CPU figures cover the load period.
type Resources struct {
	// ValidatorCPUPerTransfer is what one validator spends per transfer of its shard.
	ValidatorCPUPerTransfer Number `json:"validator_cpu_us_per_transfer"`
	ValidatorMaxCPUCores    Number `json:"validator_max_cpu_cores"`
	ValidatorMaxRSSBytes    int64  `json:"validator_max_rss_bytes"`
	ValidatorsPinned        bool   `json:"validators_pinned"`
	// GatewayCPUPerTransfer is what all gateways together spend per transfer.
	GatewayCPUPerTransfer Number `json:"gateway_cpu_us_per_transfer"`
	GatewayMaxCPUCores    Number `json:"gateway_max_cpu_cores"`
	GatewayMaxRSSBytes    int64  `json:"gateway_max_rss_bytes"`
	LoadCPUPerTransfer    Number `json:"load_cpu_us_per_transfer"`
	LoadMaxSendLag        Number `json:"load_max_send_lag_ms"`
}

// Node is the usage of one node.
type Node struct {
	Name         benchmark.Process `json:"name"`
	CPUCores     Number            `json:"cpu_cores"`
	MaxRSSBytes  int64             `json:"max_rss_bytes"`
	DiskBytes    int64             `json:"disk_bytes"` // The size of its data directory at the end.
	MaxDiskBytes int64             `json:"max_disk_bytes"`
	Height       int64             `json:"height"` // Its highest committed block.
	// CommitLag is how long after the first node of its shard it committed the blocks of the load period.
	CommitLag Distribution `json:"commit_lag_ms"`
}

// measureCPU returns node's CPU time within interval, interpolated between samples.
func measureCPU(node *record.Node, interval history.Interval) Number {
	samples := node.Samples
	if len(samples) == 0 {
		return 0
	}
	interpolate := func(micros int64) Number {
		position := sort.Search(len(samples), func(position int) bool { return samples[position].Micros > micros })
		if position == 0 {
			return Number(samples[0].CPUMicros) // The first sample includes the node's start-up, which precedes the load.
		}
		before, after := samples[position-1], samples[min(position, len(samples)-1)]
		return Number(before.CPUMicros) + Number(after.CPUMicros-before.CPUMicros)*divide(micros-before.Micros, after.Micros-before.Micros)
	}
	return interpolate(interval.EndMicros) - interpolate(interval.BeginMicros)
}

// measureCores returns the mean number of cores that node used within interval.
func measureCores(node *record.Node, interval history.Interval) Number {
	return divide(measureCPU(node, interval), Number(interval.ComputeLength()))
}

// measureValidatorCores returns the mean number of cores that one committee position used within interval.
func measureValidatorCores(h *history.History, interval history.Interval) Number {
	var cpuMicros Number
	for _, node := range h.Nodes {
		if node.Process.IsValidator() {
			cpuMicros += measureCPU(node, interval)
		}
	}
	positionCount := 0
	for shard := range h.Shards {
		positionCount += len(h.Scenario.Network.GetStakes(shard))
	}
	return divide(cpuMicros, Number(interval.ComputeLength())*Number(positionCount))
}

func buildNodes(h *history.History) (nodes []Node) {
	loadPeriod := getLoadPeriod(h)
	for _, node := range h.Nodes {
		var lags []Number
		for _, commit := range node.Commits {
			if loadPeriod.Contains(commit.BlockMicros) {
				lags = append(lags, toMillis(commit.ObservedMicros-h.Shards[node.Process.Shard].FindBlock(commit.Height).ObservedMicros))
			}
		}
		nodes = append(nodes, Node{
			Name: node.Process, CPUCores: measureCores(node, loadPeriod), MaxRSSBytes: node.MaxRSSBytes, DiskBytes: node.DiskBytes,
			MaxDiskBytes: node.MaxDiskBytes, Height: node.Channels.Height, CommitLag: newDistribution(lags),
		})
	}
	return nodes
}

func buildResources(h *history.History, nodes []Node, settledCount int) Resources {
	loadPeriod := getLoadPeriod(h)
	microsPerTransfer := divide(loadPeriod.ComputeLength(), int64(settledCount))
	r := Resources{
		ValidatorsPinned:        true,
		ValidatorCPUPerTransfer: measureValidatorCores(h, loadPeriod) * Number(len(h.Shards)) * microsPerTransfer,
	}
	for index, node := range nodes {
		if node.Name.IsValidator() {
			r.ValidatorMaxCPUCores = max(r.ValidatorMaxCPUCores, node.CPUCores)
			r.ValidatorMaxRSSBytes = max(r.ValidatorMaxRSSBytes, node.MaxRSSBytes)
			r.ValidatorsPinned = r.ValidatorsPinned && h.Nodes[index].IsPinned
		} else {
			r.GatewayMaxCPUCores = max(r.GatewayMaxCPUCores, node.CPUCores)
			r.GatewayMaxRSSBytes = max(r.GatewayMaxRSSBytes, node.MaxRSSBytes)
			r.GatewayCPUPerTransfer += node.CPUCores * microsPerTransfer
		}
	}
	for _, load := range h.Loads {
		r.LoadCPUPerTransfer += divide(load.CPUMicros, int64(len(h.Rows)))
	}
	return r
}
