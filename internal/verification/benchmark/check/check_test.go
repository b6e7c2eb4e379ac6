package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/check"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

func TestEveryPromiseHoldsInTheIdealRun(t *testing.T) {
	verdicts := check.CheckPromises(ideal.New(t))
	require.Len(t, verdicts, 6)
	for tag, verdict := range verdicts {
		assert.True(t, verdict.Held, "%s: %v", tag, verdict.Examples)
		assert.Positive(t, verdict.Facts, tag)
		assert.Zero(t, verdict.Undecided, tag)
	}
}

func editShard(h *history.History, shard int, edit func(*record.Node)) {
	for _, node := range h.Shards[shard].Nodes {
		edit(node)
	}
}

func deleteBlocks(h *history.History, shard int, beginMicros, endMicros int64) {
	editShard(h, shard, func(node *record.Node) {
		node.Commits = slices.DeleteFunc(node.Commits, func(commit record.Commit) bool {
			return commit.BlockMicros > beginMicros && commit.BlockMicros < endMicros
		})
	})
}

func TestDoctoredHistoriesFail(t *testing.T) {
	backgrounds := map[string]func(*history.History){"alone": func(*history.History) {}, "beside faulty loads": addFaultyLoads}
	for _, test := range []struct {
		name, tag, expectedText string
		doctor                  func(h *history.History)
	}{
		{"two blocks at one height", check.Finality, "at height 8", func(h *history.History) { h.Nodes[1].Commits[7].HashPrefix++ }},
		{"redemption without a debit", check.ExactlyOnce, "holds 900 of issued money", func(h *history.History) {
			h.Supplies = []record.Supply{{Issues: []uint64{900}, Redemptions: []uint64{300}, FinalBalance: 900, IsRead: true}}
		}},
		{"another block after a restart", check.Finality, "at height 1", func(h *history.History) {
			h.Nodes[0].Commits = append(h.Nodes[0].Commits, record.Commit{Height: 1, ObservedMicros: ideal.End, HashPrefix: 7})
		}},
		{
			"debit in a reverted block", check.Finality, "its receipt", func(h *history.History) {
				h.Outcomes[ideal.RowSameShard].SourceBlockMicros++
			},
		},
		{
			"credit in a reverted block", check.Finality, "its credit", func(h *history.History) {
				h.Outcomes[ideal.RowIntoStall].CreditBlockMicros++
			},
		},
		{
			"retry with another result", check.Finality, "a retry", func(h *history.History) {
				h.Outcomes[ideal.RowRetry].Result = record.ResultNotExecuted
			},
		},
		{
			"result that changed later", check.Finality, "after the drain", func(h *history.History) {
				h.Rechecks[0].Outcome.Result = record.ResultRejected
			},
		},

		{"credit twice", check.ExactlyOnce, "account 1 changed", func(h *history.History) { h.FinalBalances[1].BalanceChange += 20 }},
		{"one unit lost", check.ExactlyOnce, "account 0 changed", func(h *history.History) { h.FinalBalances[0].BalanceChange-- }},
		{
			"debit reported as refused", check.ExactlyOnce, "was debited", func(h *history.History) {
				h.Outcomes[ideal.RowIntoStall].Result = record.ResultRefused
			},
		},
		{"debit without credit", check.ExactlyOnce, "account 1 lacks a credit", func(h *history.History) {
			h.Outcomes[ideal.RowCrossShard].Result, h.Outcomes[ideal.RowRetry].Result = record.ResultUnknown, record.ResultUnknown
			h.FinalBalances[1].BalanceChange -= 20
		}},
		{"last debit of a channel without a credit", check.ExactlyOnce, "lacks a credit", func(h *history.History) {
			row := &h.Rows[ideal.RowIntoStall]
			h.Outcomes[ideal.RowIntoStall].Result = record.ResultUnknown
			h.FinalBalances[row.Recipient].BalanceChange -= int64(row.Amount)
		}},
		{"last debit of a channel still in its outbox", check.ExactlyOnce, "1 were credited", func(h *history.History) {
			h.Outcomes[ideal.RowIntoStall].Result = record.ResultUnknown
			editShard(h, 1, func(node *record.Node) { node.Channels.InboxSizes[0]-- })
		}},
		{"settled transfer that no channel credited", check.ExactlyOnce, "1 were credited", func(h *history.History) {
			editShard(h, 1, func(node *record.Node) { node.Channels.InboxSizes[0]-- })
		}},
		{"settled transfer reported as refused", check.ExactlyOnce, "changed by", func(h *history.History) {
			h.Outcomes[ideal.RowDuringStall] = h.Outcomes[ideal.RowBadSignature]
		}},
		{
			"nonce used twice", check.ExactlyOnce, "2 transfers of account 0 executed", func(h *history.History) {
				h.Outcomes[ideal.RowConflict] = h.Outcomes[ideal.RowCrossShard]
			},
		},
		{
			"bad signature settled", check.ExactlyOnce, "invalid signature", func(h *history.History) {
				h.Outcomes[ideal.RowBadSignature] = h.Outcomes[ideal.RowSameShard]
			},
		},
		{
			"overdraft settled", check.ExactlyOnce, "overdrew", func(h *history.History) {
				h.Outcomes[ideal.RowOverdraft] = h.Outcomes[ideal.RowSameShard]
			},
		},
		{
			"affordable transfer rejected", check.ExactlyOnce, "was rejected", func(h *history.History) {
				h.Rows[ideal.RowOverdraft].Amount = 1008
			},
		},
		{"channel credited twice", check.ExactlyOnce, "3 were credited", func(h *history.History) {
			editShard(h, 1, func(node *record.Node) { node.Channels.InboxSizes[0]++ })
		}},

		{
			"gap with a quorum", check.Liveness, "from 7.02s to 10.12s", func(h *history.History) {
				deleteBlocks(h, 0, 7*ideal.Second, 10*ideal.Second+1)
			},
		},
		{"late resumption", check.Liveness, "from 20s", func(h *history.History) { deleteBlocks(h, 1, ideal.StallEnd, 23*ideal.Second) }},
		{
			"shard that never certifies again", check.Liveness, "certified nothing from 36.02s to 4", func(h *history.History) {
				deleteBlocks(h, 0, 36*ideal.Second, 2*ideal.End)
			},
		},
		{"stall with a quorum", check.Liveness, "shard 1", func(h *history.History) { h.Scenario.Network.Stakes = []uint64{1, 2, 2} }},
		{
			"submission without a result", check.Liveness, "no result", func(h *history.History) {
				h.Outcomes[ideal.RowSameShard] = record.NewOutcome()
			},
		},

		{
			"certificate of exactly two thirds", check.Threshold, "2 of 3", func(h *history.History) {
				h.Nodes[2].Commits[5].SignedStake = 2
			},
		},
		{
			"block without a running quorum", check.Threshold, "shard 0 certified", func(h *history.History) {
				h.Nodes[0].Events = h.Shards[1].Nodes[0].Events
			},
		},
		{"block during a partition", check.Threshold, "shard 0 certified", func(h *history.History) {
			h.Scenario.Faults[0].Type, h.Scenario.Faults[0].Shards = benchmark.FaultPartition, []int{0}
		}},
		{
			"credit during a stall", check.Threshold, "row 6", func(h *history.History) {
				h.Outcomes[ideal.RowIntoStall].FinalMicros = 15 * ideal.Second
			},
		},

		{"false balance", check.LightClient, "changed by -11", func(h *history.History) { h.Reads[0].BalanceChange++ }},
		{
			"balance of another block", check.LightClient, "adds up to -34", func(h *history.History) {
				h.Reads[1].BalanceChange = h.Reads[0].BalanceChange
			},
		},
		{"stale balance", check.LightClient, "old", func(h *history.History) { h.Reads[0].VerifiedMicros += 11 * ideal.Second }},
		{"header of a fork", check.LightClient, "not in the chain", func(h *history.History) { h.Reads[0].Height++ }},
		{"false balance of a waking wallet", check.LightClient, "account 7", func(h *history.History) {
			read := h.FinalBalances[1]
			read.Account = 7
			h.Wakes = []record.Wake{{Reads: []record.BalanceRead{read}}}
		}},

		{
			"shard that waits for a stalled one", check.Isolation, "row 7", func(h *history.History) {
				h.Outcomes[ideal.RowDuringStall].FinalMicros = ideal.StallEnd
			},
		},
		{"late transfer beside a timely one", check.Isolation, "row 0 from shard 0 to shard 0", func(h *history.History) {
			h.Rows[ideal.RowOverdraft].Amount, h.Outcomes[ideal.RowOverdraft].Result = 1, record.ResultSettled
			h.Outcomes[ideal.RowSameShard].FinalMicros = 7*ideal.Second + 1000
		}},
	} {
		for background, addLoads := range backgrounds {
			t.Run(test.name+" "+background, func(t *testing.T) {
				h := ideal.New(t)
				addLoads(h)
				test.doctor(h)
				h.Analyze()
				verdict := check.CheckPromises(h)[test.tag]
				require.False(t, verdict.Held)
				assert.Contains(t, verdict.Examples[0], test.expectedText)
			})
		}
	}
}

func TestRejectionOfOneUnitTooMuchIsJustified(t *testing.T) {
	h := ideal.New(t)
	h.Rows[ideal.RowOverdraft].Amount = 1009 // The sender holds 1010, and the fee is 2.
	assert.True(t, check.CheckPromises(h)[check.ExactlyOnce].Held)
}

func TestUnknownResultLeavesOnlyItsOwnAmountUncertain(t *testing.T) {
	h := ideal.New(t)
	h.Outcomes[ideal.RowDuringStall] = record.NewOutcome()
	assert.True(t, check.CheckPromises(h)[check.ExactlyOnce].Held)
	h.FinalBalances[5].BalanceChange++
	assert.False(t, check.CheckPromises(h)[check.ExactlyOnce].Held)
}

func TestUnfinishedTransferIsUndecidedAndViolatesLiveness(t *testing.T) {
	h := ideal.New(t)
	h.Outcomes[ideal.RowIntoStall].Result = record.ResultUnknown
	verdicts := check.CheckPromises(h)
	assert.True(t, verdicts[check.ExactlyOnce].Held, verdicts[check.ExactlyOnce].Examples)
	assert.Contains(t, verdicts[check.ExactlyOnce].FirstUndecided, "row 6 is unfinished")
	assert.False(t, verdicts[check.Liveness].Held)
}

func TestLostCommitLogsAreNoFork(t *testing.T) {
	h := ideal.New(t)
	deleteBlocks(h, 0, ideal.Second/2, 3*ideal.Second)
	h.Analyze()
	assert.True(t, check.CheckPromises(h)[check.Finality].Held)
}
