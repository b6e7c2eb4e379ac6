package report

import (
	"maps"
	"slices"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

func nameClientKind(h *history.History, row *workload.Row) string {
	switch {
	case row.IsPhone:
		return row.PhoneKind.String()
	case int(row.Sender) < h.Scenario.Network.Firms:
		return "firm"
	}
	return "batched_wallet"
}

// measureClients returns the latencies by the kind of the sender's client. Forwards are also listed by themselves.
func measureClients(h *history.History) map[string]Latencies {
	samplesByKind := map[string]*latencySamples{}
	addRow := func(kind string, index int) {
		if samplesByKind[kind] == nil {
			samplesByKind[kind] = &latencySamples{}
		}
		samplesByKind[kind].addRow(h, index)
	}
	for index := range h.Rows {
		row := &h.Rows[index]
		if addRow(nameClientKind(h, row), index); row.Kind == workload.KindForward {
			addRow(row.Kind.String(), index)
		}
	}
	clients := map[string]Latencies{}
	for kind, samples := range samplesByKind {
		clients[kind] = samples.summarize()
	}
	return clients
}

func buildClientTable(r *Report) table {
	result := table{
		Title: "Clients", Note: "Milliseconds by the sender's client, with its handshakes: p50 / p99 / last.",
		Columns: []string{"Kind", "Transfers", "Same shard", "Across shards"},
	}
	format := func(latency Distribution) string {
		return formatIf(latency.Count > 0, latency.P50.String()+" / "+latency.P99.String()+" / "+latency.Max.String())
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Clients)) {
		latencies := r.Clients[kind]
		result.addRow(kind, latencies.SameShard.Count+latencies.CrossShard.Count, format(latencies.SameShard), format(latencies.CrossShard))
	}
	return result
}
