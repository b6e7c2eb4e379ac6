package benchmark

import (
	"fmt"
	"math"
	"time"

	"github.com/nalora/nalora/protocol"
)

// Duration is a time.Duration whose text form is Go's, such as "1m30s".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf("expected a duration such as \"30s\", got %.40q", text)
	}
	return nil
}

// Values of Network.Latency.
const (
	LatencyRegions = "regions"
	LatencyNone    = "none"
)

// Scenario is the content of a scenario file.
type Scenario struct {
	Seed     int64    `toml:"seed" json:"seed"`
	Duration Duration `toml:"duration" json:"duration"`
	// DrainTimeout bounds the wait for final results after the last submission and the last fault.
	DrainTimeout Duration `toml:"drain_timeout" json:"drain_timeout"`
	Network      Network  `toml:"network" json:"network"`
	Load         Load     `toml:"load" json:"load"`
	Faults       []Fault  `toml:"fault" json:"faults"`
	Wakes        []Wake   `toml:"wake" json:"wakes"`
	// Require holds the limits of the run besides the promises.
	Require Requirements `toml:"require" json:"require,omitzero"`
	// CrashTrials is the number of trials whose faults Parse adds to Faults.
	CrashTrials int `toml:"crash_trials" json:"crash_trials,omitempty"`

	// Path and Overrides are the arguments of ReadFile. They are not encoded, because hosts of one run can differ in them.
	Path      string   `toml:"-" json:"-"`
	Overrides []string `toml:"-" json:"-"`
}

// Network describes the shards and their initial accounts.
type Network struct {
	Shards           int      `toml:"shards" json:"shards"`
	Stakes           []uint64 `toml:"stakes" json:"stakes"` // By validator index, the same in each shard.
	GatewaysPerShard int      `toml:"gateways_per_shard" json:"gateways_per_shard"`
	Accounts         int      `toml:"accounts" json:"accounts"`
	Firms            int      `toml:"firms" json:"firms"` // The accounts with the lowest indexes.
	FirmBalance      uint64   `toml:"firm_balance" json:"firm_balance"`
	WalletBalance    uint64   `toml:"wallet_balance" json:"wallet_balance"`
	Fee              uint64   `toml:"fee" json:"fee"`
	EpochDuration    Duration `toml:"epoch_duration" json:"epoch_duration"`
	HistoryEpochs    int      `toml:"history_epochs" json:"history_epochs"`
	HistoryTurnover  float64  `toml:"history_turnover" json:"history_turnover"`
	// HistoryTurnoverInterval is the number of epochs between two replacements of HistoryTurnover.
	HistoryTurnoverInterval int    `toml:"history_turnover_interval" json:"history_turnover_interval"`
	Latency                 string `toml:"latency" json:"latency"`
	ValidatorCores          int    `toml:"validator_cores" json:"validator_cores"`
	GatewayCores            int    `toml:"gateway_cores" json:"gateway_cores"`
	ClientTLS               bool   `toml:"client_tls" json:"client_tls"`
	// DiskBudgetMiB, unless 0, is the budget of each node. The nodes of each host then share an archive.
	DiskBudgetMiB int `toml:"disk_budget_mib" json:"disk_budget_mib,omitempty"`
	// Program is what the nodes run at the start, relative to the scenario file. The default is this program.
	Program string `toml:"program" json:"program,omitempty"`
	// LightStakes and LightAccounts replace Stakes and Accounts on LightShards, which are those outside a non-empty Load.PartyShards.
	// Those shards have no faults and no balance reads.
	LightStakes   []uint64 `toml:"light_stakes" json:"light_stakes,omitempty"`
	LightAccounts int      `toml:"light_accounts" json:"light_accounts,omitempty"`
	LightShards   []int    `toml:"-" json:"light_shards,omitempty"`
	// RecentKeys is protocol.Genesis.RecentKeys, the number of payment keys that a shard remembers.
	RecentKeys uint64 `toml:"recent_keys" json:"recent_keys,omitempty"`
}

// GetShard returns the shard of the account with the given index.
func (n *Network) GetShard(account uint32) int { return int(account % uint32(n.Shards)) }

// GetInitialBalance returns the genesis balance of the account with the given index.
func (n *Network) GetInitialBalance(account uint32) uint64 {
	switch {
	case int(account) < n.Firms:
		return n.FirmBalance
	case int(account) < n.Accounts:
		return n.WalletBalance
	}
	return 0
}

// Load describes the transfers and balance reads.
type Load struct {
	Rate            float64 `toml:"rate" json:"rate"`
	CrossShardShare float64 `toml:"cross_shard_share" json:"cross_shard_share"`
	FirmShare       float64 `toml:"firm_share" json:"firm_share"`
	// FirmSenderShare is the share of a firm's transfers that the firm sends rather than receives.
	FirmSenderShare float64 `toml:"firm_sender_share" json:"firm_sender_share"`
	ZipfExponent    float64 `toml:"zipf_exponent" json:"zipf_exponent"`
	BalanceReadRate float64 `toml:"balance_read_rate" json:"balance_read_rate"`
	KeyedShare      float64 `toml:"keyed_share" json:"keyed_share,omitempty"`
	ReferenceBytes  int     `toml:"reference_bytes" json:"reference_bytes,omitempty"`
	// BalanceSample, unless 0, is about how many of the final balances the run reads, besides those of the busiest accounts.
	BalanceSample int `toml:"balance_sample" json:"balance_sample,omitempty"`
	// Processes is the number of load processes. With 0, the rate and the waiting phones determine it.
	Processes int `toml:"processes" json:"processes,omitempty"`
	// FirmClients gives each firm its own SDK client and connections. Otherwise a region's firms share one with its wallets.
	FirmClients bool `toml:"firm_clients" json:"firm_clients"`
	// PhoneShare is the share of wallets' transfers that are each sent by a new client, over new connections.
	PhoneShare float64 `toml:"phone_share" json:"phone_share,omitempty"`
	// PhoneRoundTrip is added to each round trip of a phone, its handshakes included.
	PhoneRoundTrip Duration `toml:"phone_round_trip" json:"phone_round_trip,omitzero"`
	// The next three are the shares of the phones of each PhoneKind but PhoneReturning.
	PhoneBrowserShare      float64 `toml:"phone_browser_share" json:"phone_browser_share"`
	PhoneFirstContactShare float64 `toml:"phone_first_contact_share" json:"phone_first_contact_share"`
	PhoneBlockedShare      float64 `toml:"phone_blocked_share" json:"phone_blocked_share"`
	// PhoneLoss is the share of a phone's datagrams and TCP segments that are lost, in each direction.
	PhoneLoss float64 `toml:"phone_loss" json:"phone_loss,omitempty"`
	// NewAccountShare is the share of generated transfers whose recipient has an unused index from Network.Accounts on.
	NewAccountShare float64 `toml:"new_account_share" json:"new_account_share,omitempty"`
	Gateways        []int   `toml:"gateways" json:"gateways,omitempty"` // The indexes that it uses in each shard; by default all.
	// ForwardHops is how often the credit of a new account is forwarded, through further new accounts to a wallet, on top of Rate.
	ForwardHops int `toml:"forward_hops" json:"forward_hops,omitempty"`
	// RetryShare is the share of the generated submissions that repeat one of the last 262,144 transfers, on top of Rate.
	RetryShare float64     `toml:"retry_share" json:"retry_share,omitempty"`
	HotRegions []HotRegion `toml:"hot_region" json:"hot_regions,omitempty"`
	// HotAccountShare is the share of generated transfers whose recipient is replaced by HotAccount.
	HotAccountShare float64 `toml:"hot_account_share" json:"hot_account_share,omitempty"`
	HotAccount      int     `toml:"hot_account" json:"hot_account,omitempty"`
	// SupplyInterval, if not 0, is the period of one issue and one redemption on each shard.
	SupplyInterval Duration `toml:"supply_interval" json:"supply_interval,omitzero"`
	// PartyShards, if not empty, drops the generated transfers whose sender and recipient are both on other shards.
	PartyShards []int `toml:"party_shards" json:"party_shards,omitempty"`
	// SenderShards, if not empty, drops the generated transfers whose senders are on other shards.
	SenderShards []int  `toml:"sender_shards" json:"sender_shards,omitempty"`
	Trace        string `toml:"trace" json:"trace,omitempty"` // Relative to the scenario file.
}

// HotRegion makes Shard send Share of the generated transfers, from At until the next one. A Share of 0 restores the usual skew.
type HotRegion struct {
	At    Duration `toml:"at" json:"at"`
	Shard int      `toml:"shard" json:"shard"`
	Share float64  `toml:"share" json:"share"`
}

// Wake is a group of wallets that catch up and read their balance. They all start within one second.
type Wake struct {
	At             Duration `toml:"at" json:"at"`
	Wallets        int      `toml:"wallets" json:"wallets"`
	MinSleepEpochs int      `toml:"min_sleep_epochs" json:"min_sleep_epochs"`
	MaxSleepEpochs int      `toml:"max_sleep_epochs" json:"max_sleep_epochs"`
	Gateways       []int    `toml:"gateways" json:"gateways,omitempty"` // As in Load.
	Strict         bool     `toml:"strict" json:"strict"`               // Verify every link of the chain instead of hops.
}

const (
	// These stand for a key that the file lacks, and whose default depends on network.accounts.
	unsetBalance = math.MaxUint64
	unsetSample  = math.MinInt

	defaultWalletBalance = 100_000_000_000
	// From minSampledAccounts on, reading every final balance would take several times as long as the load.
	minSampledAccounts   = 4_000_000
	defaultBalanceSample = 100_000
)

func (s *Scenario) applyDefaults() {
	if network := &s.Network; network.WalletBalance == unsetBalance {
		network.WalletBalance = defaultWalletBalance
		for network.WalletBalance > protocol.MaxAmount/2/uint64(max(1, network.Accounts)) { // The supply must stay within its limit.
			network.WalletBalance /= 10
		}
	}
	if s.Load.BalanceSample == unsetSample {
		s.Load.BalanceSample = 0
		if s.Network.Accounts >= minSampledAccounts {
			s.Load.BalanceSample = defaultBalanceSample
		}
	}
	s.selectLightShards()
	for index := range s.Faults {
		s.Faults[index].applyDefaults(s)
	}
}

func newDefaultScenario() *Scenario {
	return &Scenario{
		Seed:         1,
		DrainTimeout: Duration{time.Minute},
		Network: Network{
			GatewaysPerShard: 3, FirmBalance: 100_000_000_000_000, WalletBalance: unsetBalance,
			EpochDuration: Duration{24 * time.Hour}, HistoryTurnoverInterval: 30,
			Latency: LatencyNone, ValidatorCores: 1, GatewayCores: 4, ClientTLS: true,
		},
		Load: Load{
			FirmSenderShare: 0.5, ZipfExponent: 1, FirmClients: true, BalanceSample: unsetSample,
			PhoneBrowserShare: 0.1, PhoneBlockedShare: 0.05, PhoneFirstContactShare: 0.05,
		},
	}
}
