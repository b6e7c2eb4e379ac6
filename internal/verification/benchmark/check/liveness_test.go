package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/check"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// setDebitTime makes the client verify the debit of a same-shard row at micros.
func setDebitTime(h *history.History, row int, micros int64) {
	h.Outcomes[row].DebitedMicros, h.Outcomes[row].FinalMicros = micros, micros
}

// addFault adds fault on shard 0 for the first 8 s, in which RowSameShard is scheduled at 1 s.
func addFault(h *history.History, fault benchmark.Fault) {
	fault.Shards, fault.Duration.Duration = []int{0}, 8*time.Second
	h.Scenario.Faults = append(h.Scenario.Faults, fault)
}

// The certificates of the ideal run stay as they are, so only the wait of one transfer decides each case.
func TestLivenessBoundsTheWaitOfEachTransfer(t *testing.T) {
	delayDebit := func(wait time.Duration, faults ...benchmark.Fault) func(*history.History) {
		return func(h *history.History) {
			h.Scenario.Network.Stakes, h.Scenario.Network.GatewaysPerShard = []uint64{3, 3, 2}, 2
			setDebitTime(h, ideal.RowSameShard, ideal.Second+wait.Microseconds())
			for _, fault := range faults {
				addFault(h, fault)
			}
		}
	}
	newDelay := func(delay time.Duration, validators ...int) benchmark.Fault {
		return benchmark.Fault{Type: benchmark.FaultDelay, Delay: benchmark.Duration{Duration: delay}, Validators: validators}
	}
	delayPhone := func(wait time.Duration, isPhone bool) func(*history.History) {
		return func(h *history.History) {
			delayDebit(wait)(h)
			h.Scenario.Load.PhoneRoundTrip.Duration, h.Rows[ideal.RowSameShard].IsPhone = 300*time.Millisecond, isPhone
		}
	}
	const late = 3100 * time.Millisecond
	for name, test := range map[string]struct {
		edit   func(h *history.History)
		isHeld bool
	}{
		"debit within the bound":  {delayDebit(3 * time.Second), true},
		"late debit":              {delayDebit(late), false},
		"phone on a slow link":    {delayPhone(3900*time.Millisecond, true), true},
		"late phone":              {delayPhone(4*time.Second, true), false},
		"firm beside slow phones": {delayPhone(late, false), false},
		"Byzantine minority":      {delayDebit(late, benchmark.Fault{Type: benchmark.FaultByzantine, Validators: []int{2}}), false},
		"no honest quorum":        {delayDebit(late, benchmark.Fault{Type: benchmark.FaultByzantine, Validators: []int{0}}), true},
		"Byzantine gateway":       {delayDebit(late, benchmark.Fault{Type: benchmark.FaultByzantine, Gateways: []int{0}}), false},
		"failover from a gateway": {delayDebit(late, benchmark.Fault{Type: benchmark.FaultFalsify, Gateways: []int{0}}), true},
		"round trips of 50 ms":    {delayDebit(late, newDelay(25*time.Millisecond, 0, 1, 2)), false},
		"round trips of 400 ms":   {delayDebit(late, newDelay(200*time.Millisecond, 0, 1, 2)), true},
		"delayed minority":        {delayDebit(late, newDelay(time.Second, 2)), false},
		"soon after a stall":      {func(h *history.History) { setDebitTime(h, ideal.RowFromStall, ideal.StallEnd+3*ideal.Second) }, true},
		"late after a stall":      {func(h *history.History) { setDebitTime(h, ideal.RowFromStall, ideal.StallEnd+4*ideal.Second) }, false},
		"late credit":             {func(h *history.History) { h.Outcomes[ideal.RowCrossShard].FinalMicros += 4 * ideal.Second }, false},
		"credit from an isolated shard": {func(h *history.History) {
			h.Outcomes[ideal.RowCrossShard].FinalMicros += 7 * ideal.Second
			addFault(h, benchmark.Fault{Type: benchmark.FaultIsolate})
		}, true},
		"burst above the peak load": {func(h *history.History) {
			setDebitTime(h, ideal.RowSameShard, ideal.Second+late.Microseconds())
			burstRow := h.Rows[ideal.RowSameShard]
			burstRow.Nonce = 1000
			h.Rows = slices.Insert(h.Rows, 0, slices.Repeat(append(h.Rows[:0:0], burstRow), 5000)...)
			h.Outcomes = slices.Insert(h.Outcomes, 0, slices.Repeat(h.Outcomes[:1], 5000)...)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := ideal.New(t)
			test.edit(h)
			h.Analyze()
			verdict := check.CheckPromises(h)[check.Liveness]
			require.Equal(t, test.isHeld, verdict.Held, verdict.Examples)
			isUndecided := name == "failover from a gateway" || name == "burst above the peak load"
			require.Equal(t, isUndecided, verdict.Undecided > 0, verdict.FirstUndecided)
		})
	}
}

func TestValidatorWithALostVoteLogIsOnlineOnlyBesideAThirdWithCompleteLogs(t *testing.T) {
	for _, test := range []struct {
		validators []int
		isOnline   bool
	}{{[]int{0}, true}, {[]int{0, 1}, true}, {[]int{0, 1, 2}, false}} {
		h := ideal.New(t)
		h.Scenario.Faults[0].Disk, h.Scenario.Faults[0].Validators = benchmark.DiskEmpty, test.validators
		deleteBlocks(h, 1, ideal.StallEnd, 25*ideal.Second)
		h.Analyze()
		require.Equal(t, test.isOnline, !check.CheckPromises(h)[check.Liveness].Held, test.validators)
	}
}

// Account 3 has received 50 and 70 when it forwards the latter.
func TestForwardOfAVerifiedCreditMustNotLackFunds(t *testing.T) {
	for amount, isHeld := range map[uint64]bool{68: false, 69: true} {
		h := ideal.New(t)
		row, outcome := &h.Rows[ideal.RowAfterRecovery], &h.Outcomes[ideal.RowAfterRecovery]
		row.Kind, row.Amount, *outcome = workload.KindForward, amount, h.Outcomes[ideal.RowBadSignature]
		outcome.Reason = h.Outcomes[ideal.RowOverdraft].Reason
		h.Analyze()
		verdict := check.CheckPromises(h)[check.Liveness]
		require.Equal(t, isHeld, verdict.Held, amount)
		require.Equal(t, !isHeld, slices.Contains(verdict.Examples, "row 9 forwards a verified credit, and was refused"))
	}
}
