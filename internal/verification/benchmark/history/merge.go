package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// maxConcurrentRecords bounds the decoded records, so that a merge never holds two copies of all rows.
const maxConcurrentRecords = 8

type merger struct {
	*History
	fingerprint string
	paths       map[string]string // Of the records and IDs, by file name.
	rowIndexes  [][]int32         // By load process.
	hasRecord   []atomic.Bool     // Likewise.
	firstName   string
	network     protocol.NetworkID
	usages      map[string]record.Usage // By host name.
	activities  map[benchmark.Process]record.Activity
}

// Merge combines the records of one run, which are the files at paths or under them. Of two files with one name it takes the later.
func Merge(s *benchmark.Scenario, schedule *workload.Schedule, inventory *benchmark.Inventory, paths []string) (*History, error) {
	m := &merger{
		History: &History{
			Scenario: s, Wakes: make([]record.Wake, len(s.Wakes)),
			FalsifiedCounts: map[benchmark.FalsifyMode]int64{}, ByzantineCounts: map[byzantine.Name]int64{},
		},
		fingerprint: inventory.ComputeFingerprint(s), paths: map[string]string{},
		usages: map[string]record.Usage{}, activities: map[benchmark.Process]record.Activity{},
	}
	for _, root := range paths {
		if err := filepath.WalkDir(root, m.addPath); err != nil {
			return nil, err
		}
	}
	m.addSchedule(schedule, inventory.CountProcesses(benchmark.RoleLoad))
	if err := m.addRecords(); err != nil {
		return nil, err
	}
	if m.firstName == "" {
		return nil, fmt.Errorf("no file under %q ends with %s", paths, record.FileExtension)
	}
	m.addHosts(inventory)
	slices.SortFunc(m.FinalBalances, func(a, b record.BalanceRead) int { return cmp.Compare(a.Account, b.Account) })
	m.EndMicros = max(m.EndMicros, s.Duration.Microseconds())
	m.Analyze()
	return m.History, nil
}

func (m *merger) addPath(path string, entry fs.DirEntry, err error) error {
	if extension := filepath.Ext(
		path,
	); err == nil && !entry.IsDir() &&
		(extension == record.FileExtension || extension == record.IDsExtension) {
		m.paths[entry.Name()] = path
	}
	return err
}

// addSchedule leaves every load process lost, and every result unknown.
func (m *merger) addSchedule(schedule *workload.Schedule, loadCount int) {
	partition := schedule.NewPartition(loadCount)
	m.GetOwner = partition.GetOwner
	m.AuditedAccounts, m.NamedAccountCount = partition.ListAuditedAccounts(), partition.NamedAccounts.Count()
	m.Rows = schedule.CollectRows()
	m.Outcomes = slices.Repeat([]record.Outcome{record.NewOutcome()}, len(m.Rows))
	m.LoadIndexes, m.rowIndexes = make([]uint16, len(m.Rows)), make([][]int32, loadCount)
	m.hasRecord = make([]atomic.Bool, loadCount)
	for index := range m.Rows {
		owner := partition.GetOwner(m.Rows[index].Sender)
		m.LoadIndexes[index], m.rowIndexes[owner] = uint16(owner), append(m.rowIndexes[owner], int32(index))
	}
	if m.Scenario.Load.KeyedShare > 0 {
		m.KeyUses = make([]record.KeyUse, len(m.Rows))
	}
	for index := range loadCount {
		m.Loads = append(m.Loads, &Load{Load: record.Load{Index: index}, IsLost: true})
	}
}

func (m *merger) addRecords() error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.paths)),
		func(name string) bool { return filepath.Ext(name) != record.FileExtension })
	hosts := make([]*record.Host, len(names))
	var readers errgroup.Group
	readers.SetLimit(maxConcurrentRecords)
	for position, name := range names {
		readers.Go(func() (err error) {
			hosts[position], err = m.readRecord(m.paths[name])
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	for _, host := range hosts {
		if err := m.addRecord(host); err != nil {
			return err
		}
	}
	return nil
}

// readRecord returns the record at path, after it has moved the outcomes of its load processes to their rows.
func (m *merger) readRecord(path string) (*record.Host, error) {
	host, err := record.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if host.Fingerprint != m.fingerprint {
		return nil, fmt.Errorf("record %s is from another scenario or inventory, or from other --set values", path)
	}
	for _, load := range host.Loads {
		err = errors.Join(err, m.moveOutcomes(load))
	}
	return host, err
}

func (m *merger) addRecord(host *record.Host) error {
	if m.firstName == "" {
		m.firstName, m.Start, m.network = host.Name, host.Start, host.Network
	} else if host.Start != m.Start || host.Network != m.network {
		return fmt.Errorf("%s and %s recorded different runs", m.firstName, host.Name)
	}
	if !host.IsClient {
		m.Releases, m.usages[host.Name] = append(m.Releases, host.Release), host.Usage
	}
	for _, activity := range host.Usage.Activities {
		m.activities[activity.Process] = activity
	}
	m.Nodes, m.Supplies = append(m.Nodes, host.Nodes...), append(m.Supplies, host.Supplies...)
	for _, message := range host.Errors {
		m.Errors = append(m.Errors, host.Name+": "+message)
	}
	for mode, count := range host.FalsifiedCounts {
		m.FalsifiedCounts[mode] += count
	}
	for name, count := range host.ByzantineCounts {
		m.ByzantineCounts[name] += count
	}
	for _, share := range host.Wakes {
		addWakeShare(&m.Wakes[share.WakeIndex], share)
	}
	for _, load := range host.Loads {
		m.addLoad(load)
	}
	return nil
}

func addWakeShare(wake, share *record.Wake) {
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

// moveOutcomes also checks the IDs of load. It is safe for concurrent use.
func (m *merger) moveOutcomes(load *record.Load) error {
	indexes, merged := m.rowIndexes[load.Index], m.Loads[load.Index]
	rowsHash := workload.HashRows(func(yield func(workload.Row) bool) {
		for _, index := range indexes {
			if !yield(m.Rows[index]) {
				return
			}
		}
	})
	if m.hasRecord[load.Index].Swap(true) || len(load.Outcomes) != len(indexes) || rowsHash != load.RowsHash {
		return fmt.Errorf("%s has two records, or submitted other transfers than this scenario and trace yield", merged.GetProcess())
	}
	for position, index := range indexes {
		m.Outcomes[index] = load.Outcomes[position]
	}
	for position, use := range load.KeyUses {
		m.KeyUses[indexes[position]] = use
	}
	load.Outcomes, load.KeyUses, merged.IDsPath = nil, nil, m.paths[merged.GetProcess().String()+record.IDsExtension]
	if merged.IDsPath == "" {
		return nil
	}
	idsHash, err := record.HashIDs(merged.IDsPath)
	if err == nil && idsHash != load.IDsHash {
		return fmt.Errorf("%s is damaged, or from another run", merged.IDsPath)
	}
	return err
}

func (m *merger) addLoad(load *record.Load) {
	indexes, merged := m.rowIndexes[load.Index], m.Loads[load.Index]
	for _, recheck := range load.Rechecks {
		m.Rechecks = append(m.Rechecks, record.Recheck{RowIndex: int(indexes[recheck.RowIndex]), Outcome: recheck.Outcome})
	}
	merged.IsLimited = map[int]bool{}
	for _, position := range load.LimitedRows {
		merged.IsLimited[int(indexes[position])] = true
	}
	m.Reads, m.FinalBalances = append(m.Reads, load.Reads...), append(m.FinalBalances, load.FinalBalances...)
	m.EndMicros = max(m.EndMicros, load.DrainedMicros)
	load.Reads, load.FinalBalances, m.rowIndexes[load.Index] = nil, nil, nil
	merged.Load, merged.IsLost = *load, false
}

func (m *merger) addHosts(inventory *benchmark.Inventory) {
	for _, expected := range inventory.Hosts {
		usage, hasRecord := m.usages[expected.Name]
		if !hasRecord {
			if len(expected.Processes) > 0 {
				m.MissingHosts = append(m.MissingHosts, expected.Name)
			}
			continue
		}
		usage.Activities = nil
		for _, process := range expected.Processes {
			if activity, exists := m.activities[process]; exists {
				usage.Activities = append(usage.Activities, activity)
			}
		}
		m.Hosts = append(m.Hosts, &Host{Usage: usage, Name: expected.Name, Processes: expected.Processes})
	}
}
