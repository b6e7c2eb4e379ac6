package main

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark/check"
	"github.com/nalora/nalora/internal/verification/benchmark/report"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

// childVariable makes the test binary act as nalora-bench, because a run executes its own program.
const childVariable = "NALORA_BENCH_TEST_CHILD"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
	}
	if err := os.Setenv(childVariable, "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func executeCommand(t *testing.T, arguments ...string) error {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(t.Output())
	root.SilenceUsage = true
	defer func() { t.Log(output.String()) }()
	return root.ExecuteContext(t.Context())
}

func readCSV(t *testing.T, path string) [][]string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	require.NoError(t, err)
	return rows[1:]
}

// requireConsistentOutput checks the output files as an outside reader would, for accounts that start
// with 1,000,000 and a fee of 3.
func requireConsistentOutput(t *testing.T, directory string) *report.Report {
	const fundedCount, initialBalance, fee = 200, 1_000_000, 3
	changes, isCounted := map[string]int{}, map[string]bool{}
	for _, row := range readCSV(t, filepath.Join(directory, report.HistoryFile)) {
		sender, recipient, id, result := row[1], row[2], row[6], row[10]
		amount, err := strconv.Atoi(row[3])
		require.NoError(t, err)
		cost := fee
		if result != "settled" || isCounted[id] {
			amount = 0
		}
		if (result != "settled" && result != "rejected") || isCounted[id] {
			cost = 0
		}
		changes[sender] -= amount + cost
		changes[recipient] += amount
		isCounted[id] = true
	}
	balances := readCSV(t, filepath.Join(directory, report.BalancesFile))
	require.Len(t, balances, len(changes))
	for _, row := range balances {
		account, err := strconv.Atoi(row[0])
		require.NoError(t, err)
		if account < fundedCount {
			changes[row[0]] += initialBalance
		}
		require.Equal(t, strconv.Itoa(changes[row[0]]), row[1], "account %s", row[0])
	}
	result := readReport(t, directory)
	for _, tag := range check.Tags {
		assert.True(t, result.Promises[tag].Held && result.Promises[tag].Facts > 0, "%s: %+v", tag, result.Promises[tag])
	}
	return result
}

func readReport(t *testing.T, directory string) (result *report.Report) {
	text, err := os.ReadFile(filepath.Join(directory, report.JSONFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &result))
	return result
}

func runScenario(t *testing.T, overrides ...string) (*report.Report, string) {
	directory, err := tryScenario(t, overrides...)
	require.NoError(t, err)
	return requireConsistentOutput(t, directory), directory
}

func tryScenario(t *testing.T, overrides ...string) (directory string, err error) {
	directory, err = executeScenario(t, overrides...)
	return directory, ignoreFailovers(t, directory, err)
}

func executeScenario(t *testing.T, overrides ...string) (directory string, err error) {
	directory = t.TempDir()
	arguments := []string{"run", "testdata/small.toml", "--output", directory, "--pin=false"}
	for _, override := range overrides {
		arguments = append(arguments, "--set", override)
	}
	return directory, executeCommand(t, arguments...)
}

// ignoreFailovers accepts a run whose only undecided facts are waits for the failover from a gateway that it made faulty.
func ignoreFailovers(t *testing.T, directory string, err error) error {
	if !errors.Is(err, errUndecided) {
		return err
	}
	for tag, verdict := range readReport(t, directory).Promises {
		if verdict.Undecided != verdict.UndecidedCauses[check.CauseFailover] {
			return fmt.Errorf("%w: %s has the causes %v", err, tag, verdict.UndecidedCauses)
		}
	}
	return nil
}

func TestTraceWithEveryKind(t *testing.T) {
	t.Parallel()
	_, directory := runScenario(t, "load.trace=kinds.csv", "duration=2s", "network.client_tls=false")
	var results []string
	for _, row := range readCSV(t, filepath.Join(directory, report.HistoryFile)) {
		results = append(results, row[10])
	}
	// The first two rows are simultaneous and share a nonce, so either can win.
	assert.ElementsMatch(t, []string{"settled", "not_executed"}, results[:2])
	assert.Equal(t, []string{"settled", "settled", "settled", "rejected", "rejected", "refused", "refused", "settled"}, results[2:])
}

func TestStallWithOldAndEmptyDisks(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=5s", `fault=[
		{at="2s", duration="2s", type="kill", shards=[1], validators=[0], disk="old"},
		{at="2s", duration="2s", type="kill", shards=[1], validators=[1], gateways=[0], disk="empty"}]`)
	require.Len(t, result.Stalls, 1)
	assert.Zero(t, result.Stalls[0].BlocksCertified)
	assert.Positive(t, result.Stalls[0].Backlog)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
}

func TestLinkFaultsAndPausesStallAShard(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=6s", `fault=[
		{at="1s", duration="1s", type="partition", shards=[1], validators=[0, 1]},
		{at="3s", duration="1s", type="pause", shards=[1], validators=[0]},
		{at="3s", duration="1s", type="drop_inbound", shards=[1], validators=[1]},
		{at="5s", duration="1s", type="isolate", shards=[1]}]`)
	require.Len(t, result.Stalls, 2)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
}

func TestPauseAndRestartOverrideAThrottle(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=4s", `fault=[
		{at="0s", type="throttle", cpu_share=0.5, shards=[1], validators=[0, 1]},
		{at="1s", duration="1.5s", type="pause", shards=[1], validators=[0]},
		{at="1s", duration="1.5s", type="kill", shards=[1], validators=[1]}]`)
	require.Len(t, result.Stalls, 1)
	assert.Zero(t, result.Stalls[0].BlocksCertified)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
}

func TestLeaderFaultKillsOneValidator(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=3s", "network.epoch_duration=1h", `fault=[{at="1s", type="kill", shards=[1], leader=true}]`)
	require.Len(t, result.Restarts, 1)
	assert.Equal(t, 1, result.Restarts[0].Node.Shard)
	assert.Empty(t, result.Stalls)
	assert.Positive(t, result.Time.Bottlenecks[0].LeaderCount)
}

func TestLeaderFaultPausesOneValidator(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=3s", "network.epoch_duration=1h", "require.same_shard_p99=1m",
		`fault=[{at="1s", type="pause", shards=[1], leader=true}]`)
	assert.Contains(t, result.Requirements, report.Requirement{Name: "faults that did not happen", IsMet: true})
	assert.Empty(t, result.Restarts)
}

func TestReplacementByStaking(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=7s", `fault=[{at="0s", type="replace", shards=[0], validators=[0, 1]}]`)
	assert.Equal(t, []int{2, 2}, []int{result.Turnover.ReplacementsCompleted, result.Turnover.RetiredStopped})
}

func TestByzantineProcessesActOnlyWithinTheirRoles(t *testing.T) {
	t.Parallel()
	result, _ := runScenario(t, "duration=4s", `fault=[
		{at="0s", duration="2s", type="byzantine", behavior="withhold_votes", shards=[0], validators=[0], gateways=[0]},
		{at="2s", duration="1s", type="byzantine", behavior="empty_batches", shards=[0], validators=[0], gateways=[0]},
		{at="3s", duration="1s", type="byzantine", behavior="silent_connections", shards=[1], gateways=[1]}]`)
	assert.ElementsMatch(t, []byzantine.Name{"withhold_votes", "empty_batches", "silent_connections"},
		slices.Collect(maps.Keys(result.ByzantineMessages)))
	assert.Len(t, result.ByzantineTurns, 3)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
}

// runWakeWithByzantineGateways wakes wallets after 70 epochs, while the named gateways of the last shard falsify their responses.
func runWakeWithByzantineGateways(t *testing.T, shardCount int, gateways, modes string, overrides ...string) (*report.Report, error) {
	directory, err := tryScenario(t, append([]string{
		fmt.Sprint("network.shards=", shardCount),
		"network.history_epochs=70", "network.history_turnover=0.25", "network.epoch_duration=24h",
		"network.gateways_per_shard=3", `wake=[{at="1s", wallets=30, min_sleep_epochs=60, max_sleep_epochs=70}]`,
		fmt.Sprintf(`fault=[{at="0s", type="lie", shards=[%d], gateways=%s, modes=%s}]`, shardCount-1, gateways, modes),
	}, overrides...)...)
	return readReport(t, directory), err
}

func TestWalletsOvercomeAByzantineGateway(t *testing.T) {
	t.Parallel()
	result, err := runWakeWithByzantineGateways(t, 2, "[0]", "[]")
	require.NoError(t, err)
	assert.Equal(t, 30, result.Wakes[0].Verified)
	assert.NotEmpty(t, result.FalsifiedCounts)
}

func TestOneHonestWitnessExposesARetiredQuorum(t *testing.T) {
	t.Parallel()
	result, err := runWakeWithByzantineGateways(t, 2, "[0, 1]", `["retired_fork"]`)
	require.NoError(t, err)
	assert.Equal(t, map[string]int64{"halted_with_evidence": int64(30 - result.Wakes[0].Verified)}, result.Wakes[0].Failures)
}

// A retired quorum whose fork every witness confirms is outside the trust assumption, so wallets accept it. The network has
// one shard, because a wallet whose witnesses are slow also asks the honest gateways of another shard, and then halts. The fault
// outlasts the load, because a slow wallet that also receives the true chain halts too.
func TestRunFailsWhenWalletsAcceptAFork(t *testing.T) {
	t.Parallel()
	result, err := runWakeWithByzantineGateways(t, 1, "[0, 1, 2]", `["retired_fork"]`, "load.cross_shard_share=0", "fault.0.duration=10s")
	require.Equal(t, 30, result.Wakes[0].Verified, "failures: %v", result.Wakes[0].Failures)
	require.ErrorContains(t, err, "the run failed")
	assert.False(t, result.Promises[check.LightClient].Held)
	assert.GreaterOrEqual(t, result.Promises[check.LightClient].Violations, int64(30), "each accepted balance is false")
}

func TestHostsRunSeparatelyAndMerge(t *testing.T) {
	t.Parallel()
	const portsPerHost = 32
	directory, ports := t.TempDir(), &devnet.Network{}
	defer ports.Close()
	inventory := "version = 1\nsetup_duration = \"30s\"\nbalance_duration = \"8s\"\n"
	for shard := range 2 {
		firstPort, err := ports.ReservePorts(portsPerHost)
		require.NoError(t, err)
		inventory += fmt.Sprintf(`[[host]]
name = "host%[1]d"
address = "127.0.0.1"
first_port = %[2]d
processes = ["validator-%[1]d-0", "validator-%[1]d-1", "validator-%[1]d-2", "validator-%[1]d-3",
  "gateway-%[1]d-0", "gateway-%[1]d-1", "load-%[1]d"]
`, shard, firstPort)
	}
	// The scenario does not start this host's node, so its record can be missing without any other effect.
	inventory += "[[host]]\nname = \"lost\"\nfirst_port = 1\nprocesses = [\"gateway-0-2\"]\n"
	inventoryPath := filepath.Join(directory, "inventory.toml")
	require.NoError(t, os.WriteFile(inventoryPath, []byte(inventory), 0o600))
	execute := func(command string, arguments ...string) error {
		common := []string{
			command, "testdata/small.toml", "--inventory", inventoryPath, "--output", directory,
			"--set", "duration=2s", "--set", "drain_timeout=4s", "--set", "network.history_epochs=3",
			"--set", `fault=[{at="0s", type="byzantine", behavior="probe_flood", shards=[1], validators=[1]}]`,
		}
		return executeCommand(t, append(common, arguments...)...)
	}
	// Hosts cannot wait for each other, so the start leaves time for a setup on two cores that other tests also use.
	start := time.Now().Add(30 * time.Second).Format(time.RFC3339)
	historyPath := filepath.Join(directory, "history.bin")
	require.NoError(t, execute("history", "--start", start, "--output", historyPath))
	var hosts errgroup.Group
	for _, name := range []string{"host0", "host1"} {
		hosts.Go(func() error {
			return execute("host", "--name", name, "--start", start, "--history",
				historyPath, "--cache", filepath.Join(directory, "cache"), "--pin=false", "--data", filepath.Join(directory, name))
		})
	}
	require.NoError(t, hosts.Wait())
	require.NoError(t, ignoreFailovers(t, directory, execute("merge", directory)))
	result := requireConsistentOutput(t, directory)
	assert.Equal(t, map[string]int{"settled": result.Submissions}, result.Results)
	assert.Equal(t, []string{"lost"}, result.MissingHosts)
	assert.Equal(t, "testdata/small.toml", result.Run.ScenarioFile)
	assert.Contains(t, result.Run.Overrides, "duration=2s")
	assert.Equal(t, []string{node.GetRelease()}, result.Run.Releases)
	assert.Positive(t, result.Nodes[0].DiskBytes)
	require.Len(t, result.Time.Machines, 2)
	clock := result.Time.Machines[1].ClockOffset
	require.NotNil(t, clock)
	assert.InDelta(t, 0, float64(clock.Offset), float64(clock.Error)+0.01, "the hosts share a clock")
	assert.Positive(t, result.Time.Machines[1].ReceivedPacketsPerSecond)
	assert.Positive(t, result.Time.Roles[0].MessagesPerSecond["consensus"])
	assert.Positive(t, result.ByzantineMessages["probe_flood"])

	assert.ErrorContains(t, execute("merge", directory, "--set", "seed=2"), "another scenario")
	require.NoError(t, os.Remove(filepath.Join(directory, "load-1.record")))
	require.ErrorIs(t, execute("merge", directory), errUndecided)
	assert.True(t, readReport(t, directory).Loads[1].IsLost)
	lateHost := []string{"--name", "host0", "--start", "1900000000", "--data", t.TempDir()}
	assert.ErrorContains(t, execute("host", lateHost...), "--history")
	assert.ErrorContains(t, execute("host", append(lateHost, "--history", historyPath)...), "another scenario, inventory or start time")
}

func TestInvalidInputStartsNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "output")
	for expectedText, arguments := range map[string][]string{
		"load.trace":           {"--set", "load.trace=absent.csv"},
		"no header":            {"--set", "load.trace=small.toml"},
		"scenario's program":   {"--set", "network.program=absent"},
		"has no process":       {"--profile", "validator-9-0"},
		"unknown key load.rat": {"--set", "load.rat=1"},
	} {
		assert.ErrorContains(t, executeCommand(t, append([]string{"run", "testdata/small.toml", "--output", directory}, arguments...)...),
			expectedText)
		assert.NoDirExists(t, directory)
	}
}
