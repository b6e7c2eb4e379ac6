package history

import (
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// findFundingRows also finds the accounts that can be short of funds although each credit has arrived before it is forwarded: their
// forwards exceed the credit, or their other transfers exceed their initial balance.
func (h *History) findFundingRows() {
	h.fundingRows, h.isOverspent = workload.FindFundingRows(h.Rows), map[uint32]bool{}
	if h.fundingRows == nil {
		return
	}
	forwarders, forwardedSums, otherSums := workload.FindForwarders(h.Rows), map[int]float64{}, map[uint32]float64{}
	for index := range h.Rows {
		row := &h.Rows[index]
		if !forwarders.Contains(row.Sender) {
			continue
		}
		cost, isOverspent := float64(row.Amount)+float64(h.Scenario.Network.Fee), false
		if funding, isForward := h.fundingRows[index]; isForward {
			forwardedSums[funding] += cost
			isOverspent = forwardedSums[funding] > float64(h.Rows[funding].Amount) || h.Outcomes[funding].Result != record.ResultSettled
		} else if row.Kind != workload.KindRetry {
			otherSums[row.Sender] += cost
			isOverspent = otherSums[row.Sender] > float64(h.Scenario.Network.GetInitialBalance(row.Sender))
		}
		if isOverspent {
			h.isOverspent[row.Sender] = true
		}
	}
}

// IsFundedForward reports whether the row at index spends a credit that a client had verified, and that covers it.
func (h *History) IsFundedForward(index int) bool {
	return h.Rows[index].Kind == workload.KindForward && !h.isOverspent[h.Rows[index].Sender]
}

// GetScheduledMicros returns the time from which the latency of the row at index counts. A forward is due only once its
// funding row has a verified result.
func (h *History) GetScheduledMicros(index int) int64 {
	row := &h.Rows[index]
	if row.Kind != workload.KindForward {
		return row.OffsetMicros
	}
	return max(row.OffsetMicros, h.Outcomes[h.fundingRows[index]].FinalMicros)
}
