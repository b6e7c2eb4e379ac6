package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/protocol"
)

const idealBlockMicros = 50_000

// writeIdealRecords writes the records of a run in which every row settles within a few blocks.
func writeIdealRecords(b *testing.B, directory string, s *benchmark.Scenario, schedule *workload.Schedule, inventory *benchmark.Inventory) {
	writeRecord := func(host *record.Host) {
		host.Fingerprint = inventory.ComputeFingerprint(s)
		require.NoError(b, record.WriteFile(filepath.Join(directory, host.Name+record.FileExtension), host))
	}
	partition, endMicros := schedule.NewPartition(inventory.CountProcesses(benchmark.RoleLoad)), s.Duration.Microseconds()+1e6
	loads, rows := make([]record.Load, inventory.CountProcesses(benchmark.RoleLoad)), map[int][]workload.Row{}
	changes := map[uint32]int64{}
	for _, account := range partition.ListAuditedAccounts() {
		changes[account] = 0
	}
	addChange := func(account uint32, change int64) {
		if _, isAudited := changes[account]; isAudited {
			changes[account] += change
		}
	}
	for row := range schedule.ListRows() {
		owner, debitMicros := partition.GetOwner(row.Sender), (row.OffsetMicros/idealBlockMicros+1)*idealBlockMicros
		creditMicros, delayMicros := debitMicros, 40_000+rand.Int64N(10_000)
		if s.Network.GetShard(row.Sender) != s.Network.GetShard(row.Recipient) {
			creditMicros += 3 * idealBlockMicros
		}
		rows[owner], loads[owner].KeyUses = append(rows[owner], row), append(loads[owner].KeyUses, record.KeyUse{Number: int64(row.Nonce)})
		loads[owner].Outcomes = append(loads[owner].Outcomes, record.Outcome{
			Result: record.ResultSettled, SendLagMicros: rand.Int64N(1000), SourceBlockMicros: debitMicros, CreditBlockMicros: creditMicros,
			DebitedMicros: debitMicros + delayMicros, FinalMicros: creditMicros + delayMicros,
		})
		addChange(row.Sender, -int64(row.Amount+s.Network.Fee))
		addChange(row.Recipient, int64(row.Amount))
	}
	for account, change := range changes {
		load := &loads[partition.GetOwner(account)]
		load.FinalBalances = append(load.FinalBalances, record.BalanceRead{
			Account: int64(
				account,
			),
			VerifiedMicros: endMicros,
			Height:         endMicros / idealBlockMicros,
			BlockMicros:    endMicros,
			BalanceChange:  change,
		})
	}
	for index := range loads {
		load, name := &loads[index], fmt.Sprint("load-", index)
		idsHash, err := record.WriteIDs(filepath.Join(directory, name+record.IDsExtension), make([]protocol.Hash, len(rows[index])))
		require.NoError(b, err)
		load.Index, load.DrainedMicros, load.RowsHash, load.IDsHash = index, endMicros, workload.HashRows(
			slices.Values(rows[index]),
		), idsHash
		writeRecord(&record.Host{Name: name, IsClient: true, Loads: []*record.Load{load}})
	}
	host := &record.Host{Name: inventory.Hosts[0].Name}
	for _, process := range s.ListNodes() {
		node := &record.Node{Process: process, Events: []record.Event{{Micros: -1, Kind: record.EventStarted}}}
		for height := int64(1); height*idealBlockMicros <= endMicros; height++ {
			blockMicros := height * idealBlockMicros
			node.Commits = append(
				node.Commits,
				record.Commit{Height: height, BlockMicros: blockMicros, ObservedMicros: blockMicros + 30_000},
			)
		}
		host.Nodes = append(host.Nodes, node)
	}
	writeRecord(host)
}

// BenchmarkMergeOfTheNationalPeak needs about 10 GiB of memory, and 6 GB in the temporary directory.
func BenchmarkMergeOfTheNationalPeak(b *testing.B) {
	const scenarioPath = "../../scenarios/national-full.toml"
	s, schedule, err := new(scenarioFlags).readScenario(scenarioPath)
	require.NoError(b, err)
	directory, inventory := b.TempDir(), benchmark.NewLocalInventory(s, schedule.CountLoadProcesses())
	inventory.Hosts[0].FirstPort, inventory.BalanceDuration = defaultFirstPort, s.Duration
	inventoryPath := filepath.Join(directory, "inventory.toml")
	require.NoError(b, configfile.EncodeFile(inventoryPath, inventory))
	writeIdealRecords(b, directory, s, schedule, inventory)
	for b.Loop() {
		merge := exec.Command(os.Args[0], "merge", scenarioPath, directory, "--inventory", inventoryPath, "--output", directory)
		merge.Stdout, merge.Stderr = io.Discard, b.Output()
		require.NoError(b, merge.Run())
		usage, _ := merge.ProcessState.SysUsage().(*syscall.Rusage)
		b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
		b.ReportMetric((merge.ProcessState.UserTime() + merge.ProcessState.SystemTime()).Seconds(), "cpu-s")
	}
}

func TestSampleOfFinalBalancesHasTheFirmsAndIsStated(t *testing.T) {
	t.Parallel()
	directory, err := tryScenario(t, "duration=2s", "load.balance_sample=30")
	require.NoError(t, err)
	result, balances := readReport(t, directory), readCSV(t, filepath.Join(directory, report.BalancesFile))
	assert.True(t, result.Passed && result.FinalBalances.IsSample)
	assert.Len(t, balances, result.FinalBalances.Selected)
	assert.InDelta(t, 30, len(balances), 15)
	for firm := range result.Scenario.Network.Firms {
		assert.Equal(t, strconv.Itoa(firm), balances[firm][0])
	}
}
