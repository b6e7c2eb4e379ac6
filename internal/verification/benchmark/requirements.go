package benchmark

import "time"

// Requirements are the limits that a run must meet besides the promises. A zero value sets no limit.
type Requirements struct {
	// SameShardP99 and CrossShardP99 apply to the transfers from each shard.
	SameShardP99  Duration `toml:"same_shard_p99" json:"same_shard_p99,omitzero"`
	CrossShardP99 Duration `toml:"cross_shard_p99" json:"cross_shard_p99,omitzero"`
	// SameShardP50 and CrossShardP50 apply to the transfers that no phone sends.
	SameShardP50   Duration `toml:"same_shard_p50" json:"same_shard_p50,omitzero"`
	CrossShardP50  Duration `toml:"cross_shard_p50" json:"cross_shard_p50,omitzero"`
	BalanceReadP99 Duration `toml:"balance_read_p99" json:"balance_read_p99,omitzero"`
	// SettlementP9999 is the time within which 99.99% of the transfers between running shards settle.
	SettlementP9999 Duration `toml:"settlement_p9999" json:"settlement_p9999,omitzero"`
	// CertificationGap applies to the load period outside stalls.
	CertificationGap Duration `toml:"certification_gap" json:"certification_gap,omitzero"`
	// StallResume and StallDrain run from the end of each stall, to a certificate and to the last result that waited for it.
	StallResume Duration `toml:"stall_resume" json:"stall_resume,omitzero"`
	StallDrain  Duration `toml:"stall_drain" json:"stall_drain,omitzero"`
}

func (r *Requirements) validate(checker *keyChecker) {
	for key, limit := range map[string]Duration{
		"same_shard_p99": r.SameShardP99, "cross_shard_p99": r.CrossShardP99, "same_shard_p50": r.SameShardP50,
		"cross_shard_p50": r.CrossShardP50, "balance_read_p99": r.BalanceReadP99, "settlement_p9999": r.SettlementP9999,
		"certification_gap": r.CertificationGap, "stall_resume": r.StallResume, "stall_drain": r.StallDrain,
	} {
		requireRange(checker, "require."+key, limit.Duration, 0, time.Hour)
	}
}
