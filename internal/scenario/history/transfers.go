package history

import (
	"github.com/nalora/nalora/internal/scenario/record"
	"github.com/nalora/nalora/internal/scenario/workload"
	"github.com/nalora/nalora/protocol"
)

// rowRole says how a row relates to the other rows of its nonce.
type rowRole uint8

const (
	roleDistinct   rowRole = iota // It represents its signed transfer.
	roleDuplicate                 // Another row represents the same signed transfer.
	roleSuperseded                // It represents a transfer whose nonce another transfer used.
)

// groupNonces lets the first row of each signed transfer represent it, unless only a retry has its result.
func (h *History) groupNonces() {
	getKey := func(row *workload.Row) [2]uint32 { return [2]uint32{row.Sender, row.Nonce} }
	groupIndexes := map[[2]uint32]int{}
	for index := range h.Rows {
		if row := &h.Rows[index]; row.Kind == workload.KindRetry || row.Kind == workload.KindConflict {
			if _, isKnown := groupIndexes[getKey(row)]; !isKnown {
				groupIndexes[getKey(row)] = len(groupIndexes)
			}
		}
	}
	h.NonceGroups = make([][]int, len(groupIndexes))
	h.roles = make([]rowRole, len(h.Rows))
	for index := range h.Rows {
		if groupIndex, isShared := groupIndexes[getKey(&h.Rows[index])]; isShared {
			h.NonceGroups[groupIndex] = append(h.NonceGroups[groupIndex], index)
		}
	}
	for _, group := range h.NonceGroups {
		representatives, isUsed := map[uint16]int{}, false
		for _, index := range group {
			h.roles[index], isUsed = roleDuplicate, isUsed || h.IsExecuted(index)
			previous, isKnown := representatives[h.Rows[index].Variant]
			if !isKnown || (h.Outcomes[index].Result.IsVerified() && !h.Outcomes[previous].Result.IsVerified()) {
				representatives[h.Rows[index].Variant] = index
			}
		}
		for _, index := range representatives {
			h.roles[index] = roleDistinct
			if isUsed && !h.IsExecuted(index) {
				h.roles[index] = roleSuperseded
			}
		}
	}
}

// IsExecuted reports whether the client verified that the transfer of the row at index used its nonce.
func (h *History) IsExecuted(index int) bool {
	outcome := &h.Outcomes[index]
	return outcome.Result == record.ResultSettled || outcome.Result == record.ResultRejected || outcome.DebitedMicros != record.Never
}

// IsDistinct reports whether the row at index represents its signed transfer. Exactly one row of each does.
func (h *History) IsDistinct(index int) bool { return h.roles[index] != roleDuplicate }

// IsWellFormed reports whether the row at index has a valid signature and amount.
func (h *History) IsWellFormed(index int) bool {
	row := &h.Rows[index]
	return row.Kind != workload.KindBadSignature && row.Amount >= 1 && row.Amount <= protocol.MaxAmount
}

// IsValid reports whether the row at index represents a transfer that must settle: it is well formed,
// and neither lacks funds nor lost its nonce to a conflict.
func (h *History) IsValid(index int) bool {
	outcome := &h.Outcomes[index]
	lacksFunds := outcome.Reason == int64(protocol.ReasonInsufficientFunds) ||
		(outcome.Result != record.ResultSettled && h.Rows[index].Kind == workload.KindOverdraft)
	return h.roles[index] == roleDistinct && h.IsWellFormed(index) && !lacksFunds
}
