package check_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/check"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// rowLate is the second of the three rows that addFaultyLoads appends.
const rowLate = ideal.RowAfterRecovery + 2

// addFaultyLoads adds load-1, which is lost, and load-2, which is paused from 35.5 s to 42.5 s. It then pays account 6, whose final
// balance is from 40 s, and does not send its last row. The lost row pays 5 to account 6, and did not execute.
func addFaultyLoads(h *history.History) {
	const sentMicros, blockMicros = 42_500_000, 42_600_000
	h.Scenario.Network.Accounts, h.EndMicros = 12, 43*ideal.Second
	h.Loads = append(h.Loads, &history.Load{Load: record.Load{Index: 1}, IsLost: true},
		&history.Load{Load: record.Load{Index: 2, Pauses: []record.Pause{{BeginMicros: 35_500_000, EndMicros: sentMicros}}}})
	h.GetOwner = func(account uint32) int { return map[uint32]int{8: 1, 10: 2}[account] }
	h.LoadIndexes = append(make([]uint16, len(h.Rows)), 1, 2, 2)
	h.Rows = append(h.Rows,
		workload.Row{OffsetMicros: 35_100_000, Sender: 8, Recipient: 6, Amount: 5, Nonce: 1},
		workload.Row{OffsetMicros: 35_600_000, Sender: 10, Recipient: 6, Amount: 300, Nonce: 1},
		workload.Row{OffsetMicros: 35_700_000, Sender: 10, Recipient: 0, Amount: 300, Nonce: 2})
	unsent := record.NewOutcome()
	unsent.SendLagMicros = record.Never
	h.Outcomes = append(h.Outcomes, record.NewOutcome(), record.Outcome{
		Result:            record.ResultSettled,
		SendLagMicros:     sentMicros - 35_600_000,
		SourceBlockMicros: blockMicros,
		CreditBlockMicros: blockMicros,
		DebitedMicros:     blockMicros + 30_000,
		FinalMicros:       blockMicros + 30_000,
	}, unsent)
	h.AuditedAccounts = append(h.AuditedAccounts, 8)
	for _, node := range h.Nodes {
		commit := node.Commits[len(node.Commits)-1]
		commit.Height, commit.BlockMicros, commit.ObservedMicros = commit.Height+1, blockMicros, blockMicros+20_000
		node.Commits = append(node.Commits, commit)
	}
}

func checkWithFaultyLoads(t *testing.T, edit func(*history.History)) map[string]*check.Verdict {
	h := ideal.New(t)
	addFaultyLoads(h)
	edit(h)
	h.Analyze()
	return check.CheckPromises(h)
}

func TestFaultyLoadsLeaveOnlyTheirOwnRowsUndecided(t *testing.T) {
	causes := map[string]map[string]int64{}
	for tag, verdict := range checkWithFaultyLoads(t, func(*history.History) {}) {
		assert.True(t, verdict.Held, "%s: %v", tag, verdict.Examples)
		causes[tag] = verdict.UndecidedCauses
	}
	assert.Equal(t, map[string]map[string]int64{
		check.Finality: {}, check.Threshold: {}, check.LightClient: {}, check.ExactlyOnce: {"load-1": 2},
		check.Liveness: {"load-1": 1, "load-2": 2}, check.Isolation: {"load-1": 1, "load-2": 2},
	}, causes)
}

func TestFaultyLoadsExcuseOnlyTheirOwnDelayAndAmounts(t *testing.T) {
	pauseOwnLoad := func(h *history.History, beginMicros, endMicros int64) {
		h.Loads[0].Pauses = []record.Pause{{BeginMicros: beginMicros, EndMicros: endMicros}}
	}
	for name, test := range map[string]struct {
		tag    string
		isHeld bool
		edit   func(*history.History)
	}{
		"the lost row executed":        {check.ExactlyOnce, true, func(h *history.History) { h.FinalBalances[5].BalanceChange += 5 }},
		"more than the lost row":       {check.ExactlyOnce, false, func(h *history.History) { h.FinalBalances[5].BalanceChange += 6 }},
		"a later payment in a balance": {check.ExactlyOnce, false, func(h *history.History) { h.FinalBalances[5].BalanceChange += 300 }},
		"the unsent row executed":      {check.ExactlyOnce, false, func(h *history.History) { h.FinalBalances[0].BalanceChange += 300 }},
		"slow after a late submission": {check.Liveness, false, func(h *history.History) { setDebitTime(h, rowLate, 45_600_000) }},
		"no result soon after a pause": {check.Liveness, true, func(h *history.History) {
			h.Scenario.DrainTimeout.Duration /= 10
			h.Outcomes[rowLate] = record.NewOutcome()
		}},
		"wait within a pause": {check.Liveness, true, func(h *history.History) {
			pauseOwnLoad(h, 1_050_000, 3*ideal.Second)
			setDebitTime(h, ideal.RowSameShard, 5_900_000)
		}},
		"wait beyond a pause": {check.Liveness, false, func(h *history.History) {
			pauseOwnLoad(h, 1_050_000, 3*ideal.Second)
			setDebitTime(h, ideal.RowSameShard, 6*ideal.Second)
		}},
		"pause before a wait": {check.Liveness, false, func(h *history.History) {
			pauseOwnLoad(h, -5*ideal.Second, ideal.Second)
			setDebitTime(h, ideal.RowSameShard, 4_100_000)
		}},
		"phone without a connection": {check.Liveness, true, func(h *history.History) {
			h.Loads[0].IsLimited = map[int]bool{ideal.RowSameShard: true}
			setDebitTime(h, ideal.RowSameShard, 9*ideal.Second)
		}},
		"balance recorded after a pause": {check.LightClient, true, func(h *history.History) {
			pauseOwnLoad(h, 2_020_000, 13*ideal.Second)
			h.Reads[0].VerifiedMicros += 11 * ideal.Second
		}},
		"stale balance of a read that began after a pause": {check.LightClient, false, func(h *history.History) {
			pauseOwnLoad(h, 2_020_000, 13*ideal.Second)
			h.Reads[0].ScheduledMicros, h.Reads[0].VerifiedMicros = 13*ideal.Second, 13_100_000
		}},
	} {
		verdict := checkWithFaultyLoads(t, test.edit)[test.tag]
		assert.Equal(t, test.isHeld, verdict.Held, "%s: %v", name, verdict.Examples)
		assert.True(t, !test.isHeld || verdict.Undecided > 0, name)
	}
}

func TestUnreadBalanceIsUndecided(t *testing.T) {
	h := ideal.New(t)
	h.FinalBalances = h.FinalBalances[1:]
	verdict := check.CheckPromises(h)[check.ExactlyOnce]
	require.True(t, verdict.Held)
	assert.Equal(t, "account 0 has no verified final balance", verdict.FirstUndecided)
	assert.Equal(t, []string{"unread balance"}, slices.Collect(maps.Keys(verdict.UndecidedCauses)))
}
