package benchmark

import (
	"cmp"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// IsLight reports whether shard only stands in for a full one, with LightStakes and LightAccounts.
func (n *Network) IsLight(shard int) bool { return slices.Contains(n.LightShards, shard) }

// GetStakes returns the stakes of the validators of shard, by index.
func (n *Network) GetStakes(shard int) []uint64 {
	if n.IsLight(shard) {
		return n.LightStakes
	}
	return n.Stakes
}

// GetAccountLimit returns the index below which the accounts of shard are in the genesis.
func (n *Network) GetAccountLimit(shard int) int {
	if n.LightShards != nil && n.IsLight(shard) {
		return n.LightAccounts
	}
	return n.Accounts
}

// selectLightShards makes the shards outside load.party_shards light, if a key describes light shards. The faults then spare them.
func (s *Scenario) selectLightShards() {
	n := &s.Network
	if len(s.Load.PartyShards) == 0 || (n.LightAccounts == 0 && len(n.LightStakes) == 0) {
		return
	}
	if n.LightAccounts = cmp.Or(n.LightAccounts, n.Accounts); len(n.LightStakes) == 0 {
		n.LightStakes = n.Stakes
	}
	for shard := range min(n.Shards, protocol.MaxShards) {
		if !slices.Contains(s.Load.PartyShards, shard) {
			n.LightShards = append(n.LightShards, shard)
		}
	}
	for index := range s.Faults {
		s.Faults[index].Shards = slices.DeleteFunc(s.Faults[index].Shards, n.IsLight)
	}
}

func (s *Scenario) validateLightShards(checker *keyChecker) {
	n := &s.Network
	if len(n.LightShards) == 0 {
		return
	}
	requireRange(checker, "network.light_accounts", n.LightAccounts, max(n.Firms, n.Shards, s.Load.HotAccount+1), n.Accounts)
	requireRange(checker, "network.light_stakes: count", len(n.LightStakes), 1, len(n.Stakes))
	for _, stake := range n.LightStakes {
		requireRange(checker, "network.light_stakes", stake, 1, slices.Max(n.Stakes))
	}
	checker.require(s.Load.Trace == "" && s.CrashTrials == 0 && n.HistoryEpochs == 0, "network.light_stakes, network.light_accounts",
		"light shards exclude load.trace, crash_trials and network.history_epochs")
}
