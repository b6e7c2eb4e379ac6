package benchmark_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/verification/benchmark"
)

const validText = `duration = "10s"
[network]
shards = 2
stakes = [1, 1, 1, 1]
accounts = 100
[load]
rate = 50
[[fault]]
at = "4s"
type = "kill"
shards = [1]
validators = [0]
`

func parseScenario(t *testing.T, overrides ...string) *benchmark.Scenario {
	s, err := benchmark.Parse([]byte(validText), overrides)
	require.NoError(t, err)
	return s
}

func TestCommittedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	require.NoError(t, err)
	targetPaths, err := filepath.Glob("../../../scenarios/targets/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, targetPaths)
	for _, path := range append(paths, targetPaths...) {
		_, err := benchmark.ReadFile(path, nil)
		assert.NoError(t, err)
	}
}

func TestDefaultsAndOverrides(t *testing.T) {
	s := parseScenario(t)
	assert.Equal(t, benchmark.DiskCurrent, s.Faults[0].Disk)
	assert.Equal(t, 10*time.Second, s.Faults[0].ComputeEnd())
	s = parseScenario(t, "load.rate=30000", "fault.0.disk=empty", "duration=1m", "network.stakes=[3, 2]")
	assert.InDelta(t, 30000, s.Load.Rate, 0)
	assert.Equal(t, benchmark.DiskEmpty, s.Faults[0].Disk)
	assert.Equal(t, time.Minute, s.Faults[0].ComputeEnd())
	assert.Equal(t, []uint64{3, 2}, s.Network.Stakes)
}

func TestDefaultWalletBalanceKeepsTheSupplyWithinItsLimit(t *testing.T) {
	assert.Equal(t, uint64(100_000_000_000), parseScenario(t, "network.accounts=12500000").Network.WalletBalance)
	assert.Equal(t, uint64(10_000_000_000), parseScenario(t, "network.accounts=200000000").Network.WalletBalance)
	assert.Zero(t, parseScenario(t, "network.wallet_balance=0").Network.WalletBalance)
}

func TestErrorsNameTheKey(t *testing.T) {
	for override, expectedText := range map[string]string{
		"network.shard=2":                           "unknown key network.shard",
		"network.shards=0":                          "network.shards: expected 1 to",
		"network.shards=many":                       "network.shards",
		"network.stakes=[1, 0]":                     "network.stakes",
		"network.stakes=[1, -1]":                    "network.stakes",
		"network.firms=101":                         "network.firms",
		"network.latency=moon":                      "network.latency",
		"network.epoch_duration=5":                  "network.epoch_duration",
		"network.wallet_balance=100000000000000000": "the supply",
		"load.rate=nan":                             "load.rate",
		"load.rate=1e12":                            "load.rate",
		"load.cross_shard_share=33":                 "load.cross_shard_share",
		"load.phone_share=2":                        "load.phone_share",
		"fault.0.type=explode":                      "fault.0.type",
		"fault.0.type=lie":                          "fault.0.gateways",
		"fault.0.type=delay":                        "fault.0.delay",
		"fault.0.type=throttle":                     "fault.0.cpu_share: expected 0.01 to 1",
		"fault.0.cpu_share=0.5":                     "only type",
		"fault.0.loads=[0]":                         "expected indexes below load.processes",
		"fault.0.stagger=7s":                        "fault.0.stagger: expected 0s to 6s",
		"fault.0.program=other":                     "fault.0.program",
		"load.hot_account=100":                      "load.hot_account",
		"load.hot_region=[{shard=2}]":               "load.hot_region.0.shard",
		`load.hot_region=[{at="2s"}, {at="1s"}]`:    "load.hot_region.1.at",
		"load.phone_browser_share=0.95":             "exceeds 1",
		"fault.0.validators=[4]":                    "fault.0.validators",
		"fault.0.validators=[1, 1]":                 "is repeated",
		"fault.0.shards=[]":                         "fault.0.shards",
		"fault.0.at=11s":                            "fault.0.at",
		"fault.0.disk=full":                         "fault.0.disk",
		"fault.1.disk=old":                          "not an index below 1",
		"duration.x=1":                              "not a key of a table",
		"duration":                                  "KEY=VALUE",
		"wake=[{wallets=1, max_sleep_epochs=1}]":    "wake.0.max_sleep_epochs",
	} {
		_, err := benchmark.Parse([]byte(validText), []string{override})
		assert.ErrorContains(t, err, expectedText, override)
	}
	_, err := benchmark.Parse([]byte("seed = 1\nduration = \"soon\""), nil)
	assert.ErrorContains(t, err, "duration")
}

func TestRepeatedReplacementsFormGenerations(t *testing.T) {
	s := parseScenario(t,
		`fault=[{at="6s", type="replace", shards=[0], validators=[1]}, {at="2s", type="replace", shards=[0], validators=[1]}]`)
	var steps []string
	for _, replacement := range s.ListReplacements() {
		steps = append(steps, replacement.Fault.At.String()+" "+replacement.Leaving.String()+" "+replacement.Candidate.String())
	}
	assert.Equal(t, []string{"2s validator-0-1 candidate-0-1-1", "6s candidate-0-1-1 candidate-0-1-2"}, steps)
}

func TestAssignmentFollowsCoresAndRoles(t *testing.T) {
	s := parseScenario(t)
	machines, err := benchmark.ParseMachines([]byte("# name cores roles\r\nsmall 2\nlarge 6\n\nedge 4 gateway, load\n"))
	require.NoError(t, err)
	inventory, err := benchmark.AssignProcesses(s, machines, 1, 7400)
	require.NoError(t, err)
	for name, expectedCount := range map[string]int{"small": 2, "large": 6, "edge": 7} {
		assert.Len(t, inventory.FindHost(name).Processes, expectedCount, name)
	}
	assert.Equal(t, benchmark.Endpoint{Address: "edge", FirstPort: 7404},
		inventory.ListEndpoints()[benchmark.Process{Role: benchmark.RoleGateway}])

	path := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, configfile.EncodeFile(path, inventory))
	reread, err := benchmark.ReadInventory(path, s)
	require.NoError(t, err)
	assert.Equal(t, inventory.ComputeFingerprint(s), reread.ComputeFingerprint(s))
	assert.NotEqual(t, inventory.ComputeFingerprint(s), inventory.ComputeFingerprint(parseScenario(t, "seed=2")))
	_, err = benchmark.ReadInventory(path, parseScenario(t, "network.shards=3"))
	assert.ErrorContains(t, err, "no host runs validator-2-0")
}

func TestInvalidHostListsAreRefused(t *testing.T) {
	for text, expectedText := range map[string]string{
		"a":          "line 1",
		"a 1\nb two": "line 2",
		"a 1 pilot":  "unknown role",
		"a 1 load":   "no host takes",
		"a 1\na 1":   "repeated",
		"../a 1":     "not a host name",
	} {
		machines, err := benchmark.ParseMachines([]byte(text))
		if err == nil {
			_, err = benchmark.AssignProcesses(parseScenario(t), machines, 1, 7400)
		}
		assert.ErrorContains(t, err, expectedText, text)
	}
}

func TestCommittedInventorySampleLoads(t *testing.T) {
	inventory, err := benchmark.ReadInventory("testdata/inventory-v1.toml", parseScenario(t, "network.gateways_per_shard=1"))
	require.NoError(t, err)
	assert.Equal(t, benchmark.Endpoint{Address: "192.0.2.2", FirstPort: 7404},
		inventory.ListEndpoints()[benchmark.Process{Role: benchmark.RoleGateway, Shard: 1}])
}

func FuzzParse(f *testing.F) {
	text, err := os.ReadFile("../../../scenarios/turnover-small.toml")
	require.NoError(f, err)
	f.Add(text, "fault.0.type=twin")
	f.Fuzz(func(t *testing.T, text []byte, override string) {
		if s, err := benchmark.Parse(text, []string{override}); err == nil {
			assert.NotEmpty(t, s.ListNodes())
		}
	})
}

func TestByzantineFaultNeedsABehaviorOfItsNodesAndAnHonestGateway(t *testing.T) {
	parseFault := func(keys string) (*benchmark.Scenario, error) {
		return benchmark.Parse([]byte(validText), []string{`fault=[{type="byzantine", shards=[0], ` + keys + `}]`})
	}
	for keys, expectedText := range map[string]string{
		`validators=[0]`: "fault.0.behavior: expected one of",
		`validators=[0], behavior="bad_signatures"`: "fault.0.behavior: expected one of",
		`gateways=[0, 1, 2], behavior="all"`:        "no honest gateway on shard 0",
	} {
		_, err := parseFault(keys)
		assert.ErrorContains(t, err, expectedText, keys)
	}
	s, err := parseFault(`validators=[0], gateways=[1], behavior="censor"`)
	require.NoError(t, err)
	assert.Equal(t, [][]int{{0, 2}, {0, 1, 2}}, [][]int{s.ListLoadGateways(0), s.ListLoadGateways(1)})
}

func TestCrashTrialsStopJustUnderAThirdAndNeverOverlap(t *testing.T) {
	s, err := benchmark.ReadFile("../../../scenarios/crash-trials.toml", nil)
	require.NoError(t, err)
	require.Len(t, s.ListCrashTrials(), 200)
	for _, trial := range s.ListCrashTrials() {
		countStopped := func(offset time.Duration) (count int) {
			for _, fault := range s.Faults {
				if fault.Shards[0] == trial.Shard && fault.IsActive(offset) {
					count++
				}
			}
			return count
		}
		require.Zero(t, countStopped(trial.At.Duration-time.Second))
		require.Equal(t, 8, countStopped(trial.At.Duration+7*trial.Spacing.Duration+3*time.Second))
		require.LessOrEqual(t, trial.Spacing.Duration, time.Second)
		require.LessOrEqual(t, trial.End.Duration, s.Duration.Duration)
	}
}

func TestLightShardsShareAHostAndHaveNoFaults(t *testing.T) {
	s := parseScenario(t, "network.shards=3", "load.party_shards=[1]", "network.light_stakes=[1, 1]", "fault.0.shards=[0, 1, 2]")
	assert.Equal(t, []int{1}, s.Faults[0].Shards)
	machines, err := benchmark.ParseMachines([]byte("full 8\nfirst 2 light\nsecond 2 light\ndriver 2 load"))
	require.NoError(t, err)
	inventory, err := benchmark.AssignProcesses(s, machines, 1, 7400)
	require.NoError(t, err)
	for name, expected := range map[string][2]int{"full": {1, 4 + 3}, "first": {0, 2 + 3}, "second": {2, 2 + 3}} {
		processes := inventory.FindHost(name).Processes
		assert.Len(t, processes, expected[1], name)
		for _, process := range processes {
			assert.Equal(t, expected[0], process.Shard, name)
		}
	}
}
