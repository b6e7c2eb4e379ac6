// Package history merges the hosts' records of a run into one view: what clients saw, what each shard
// certified, and when each shard had a quorum.
package history

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// History is everything that was observed in a run.
type History struct {
	Scenario *benchmark.Scenario
	Start    protocol.Timestamp
	Releases []string // One per host that left a record.
	// Rows, Outcomes and IDs have one element per submission, in schedule order.
	Rows        []workload.Row
	Outcomes    []record.Outcome
	IDs         []protocol.Hash
	LoadIndexes []uint16        // Likewise. Nil means that load-0 sent every row.
	KeyUses     []record.KeyUse // Likewise, but empty in a run without payment keys.

	Rechecks        []record.Recheck // With indexes into Rows.
	Reads           []record.BalanceRead
	FinalBalances   []record.BalanceRead // By ascending account.
	Supplies        []record.Supply      // By shard.
	Loads           []*record.Load
	Wakes           []record.Wake // By wake-up, summed over the wallet processes.
	Nodes           []*record.Node
	Hosts           []*Host
	FalsifiedCounts map[benchmark.FalsifyMode]int64
	ByzantineCounts map[byzantine.Name]int64
	EndMicros       int64 // The end of the drain.
	Errors          []string
	MissingHosts    []string // Hosts of the inventory that have processes and no record.

	// Analyze sets the remaining fields.
	Shards []*Shard
	// NonceGroups lists the row indexes of each nonce that several rows share.
	NonceGroups [][]int
	roles       []rowRole
}

// Merge combines the records of all hosts of one run.
func Merge(s *benchmark.Scenario, schedule *workload.Schedule, inventory *benchmark.Inventory, hosts []*record.Host) (*History, error) {
	h := &History{
		Scenario:        s,
		Loads:           make([]*record.Load, inventory.CountProcesses(benchmark.RoleLoad)),
		Wakes:           make([]record.Wake, len(s.Wakes)),
		FalsifiedCounts: map[benchmark.FalsifyMode]int64{},
		ByzantineCounts: map[byzantine.Name]int64{},
	}
	for _, host := range hosts {
		if host.Fingerprint != hosts[0].Fingerprint || host.Start != hosts[0].Start || host.Network != hosts[0].Network {
			return nil, fmt.Errorf("hosts %s and %s recorded different runs", hosts[0].Name, host.Name)
		}
		h.addHost(host)
	}
	for _, expected := range inventory.Hosts {
		if index := slices.IndexFunc(hosts, func(host *record.Host) bool { return host.Name == expected.Name }); index >= 0 {
			h.Hosts = append(h.Hosts, &Host{Usage: hosts[index].Usage, Name: expected.Name, Processes: expected.Processes})
		} else if len(expected.Processes) > 0 {
			h.MissingHosts = append(h.MissingHosts, expected.Name)
		}
	}
	if index := slices.Index(h.Loads, nil); index >= 0 {
		return nil, fmt.Errorf("no host has the record of load-%d", index)
	}
	if err := h.mergeLoads(schedule, hosts[0]); err != nil {
		return nil, err
	}
	h.Analyze()
	return h, nil
}

func (h *History) addHost(host *record.Host) {
	h.Start = host.Start
	h.Releases = append(h.Releases, host.Release)
	h.Nodes = append(h.Nodes, host.Nodes...)
	h.Supplies = append(h.Supplies, host.Supplies...)
	for _, message := range host.Errors {
		h.Errors = append(h.Errors, host.Name+": "+message)
	}
	for _, load := range host.Loads {
		h.Loads[load.Index] = load
	}
	for mode, count := range host.LieCounts {
		h.FalsifiedCounts[mode] += count
	}
	for name, count := range host.ByzantineCounts {
		h.ByzantineCounts[name] += count
	}
	for _, share := range host.Wakes {
		wake := &h.Wakes[share.WakeIndex]
		wake.Reads = append(wake.Reads, share.Reads...)
		wake.Turns = append(wake.Turns, share.Turns...)
		wake.CoreCount += share.CoreCount
		wake.TransferBytes += share.TransferBytes
		wake.CPUMicros += share.CPUMicros
		if wake.FailureCounts == nil {
			wake.FailureCounts = map[string]int64{}
		}
		for cause, count := range share.FailureCounts {
			wake.FailureCounts[cause] += count
		}
	}
}

// mergeLoads interleaves the load processes' outcomes in schedule order.
func (h *History) mergeLoads(schedule *workload.Schedule, host *record.Host) error {
	partition := schedule.NewPartition(len(h.Loads))
	h.Rows = slices.Collect(schedule.ListRows())
	rowIndexes := make([][]int32, len(h.Loads))
	h.LoadIndexes = make([]uint16, len(h.Rows))
	for index, row := range h.Rows {
		owner := partition.GetOwner(row.Sender)
		h.LoadIndexes[index] = uint16(owner)
		rowIndexes[owner] = append(rowIndexes[owner], int32(index))
	}
	h.IDs = h.Loads[0].GetIDs()
	if len(h.IDs) != len(h.Rows) {
		accounts := workload.DeriveAccounts(h.Scenario, &workload.Share{Rows: h.Rows})
		h.IDs = workload.SignRows(h.Rows, accounts, host.Network, host.SetupTime).IDs
	}
	h.Outcomes = make([]record.Outcome, len(h.Rows))
	if h.Scenario.Load.KeyedShare > 0 {
		h.KeyUses = make([]record.KeyUse, len(h.Rows))
	}
	for _, load := range h.Loads {
		indexes := rowIndexes[load.Index]
		ids := make([]protocol.Hash, len(indexes))
		for position, index := range indexes {
			ids[position] = h.IDs[index]
		}
		if len(load.Outcomes) != len(indexes) || workload.HashIDs(ids) != load.IDsHash {
			return errors.New("the load processes submitted other transfers than this scenario and trace yield")
		}
		for position, index := range indexes {
			h.Outcomes[index] = load.Outcomes[position]
		}
		for position, use := range load.KeyUses {
			h.KeyUses[indexes[position]] = use
		}
		for position, id := range load.LaterIDs {
			h.IDs[indexes[position]] = id
		}
		for _, recheck := range load.Rechecks {
			h.Rechecks = append(h.Rechecks, record.Recheck{RowIndex: int(indexes[recheck.RowIndex]), Outcome: recheck.Outcome})
		}
		h.Reads = append(h.Reads, load.Reads...)
		h.FinalBalances = append(h.FinalBalances, load.FinalBalances...)
		h.EndMicros = max(h.EndMicros, load.DrainedMicros)
		load.Outcomes, load.KeyUses, load.Reads, load.FinalBalances = nil, nil, nil, nil
	}
	slices.SortFunc(h.FinalBalances, func(a, b record.BalanceRead) int { return int(a.Account - b.Account) })
	return nil
}

// Analyze derives Shards, NonceGroups and each row's role from the observations.
func (h *History) Analyze() {
	h.groupNonces()
	h.Shards = nil
	for index := range h.Scenario.Network.Shards {
		h.Shards = append(h.Shards, h.buildShard(index))
	}
}

// GetRoute returns the source and destination shard of the row at index.
func (h *History) GetRoute(index int) (source, destination int) {
	return h.Scenario.Network.GetShard(h.Rows[index].Sender), h.Scenario.Network.GetShard(h.Rows[index].Recipient)
}

// SearchRow returns the index of the first row that is scheduled at or after micros.
func (h *History) SearchRow(micros int64) int {
	return sort.Search(len(h.Rows), func(index int) bool { return h.Rows[index].OffsetMicros >= micros })
}
